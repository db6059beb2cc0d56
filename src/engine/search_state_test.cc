#include "engine/search_state.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "engine/round_summary.h"
#include "puzzle/canonical_form.h"
#include "puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(SearchStateTest, RoundMustReadTheExpectedKeysOfEveryRole) {
  wire::Invite invite;
  invite.set_canonical_puzzle(serialize_puzzle(generate_random_puzzle(1)));
  const AttemptContext context({}, "job", invite);
  for (const RunRole role : kRunRoles) {
    SCOPED_TRACE(testing::Message() << "role=" << static_cast<int>(role));
    const KeyDigest digest{.count = 2, .checksum = 7};
    wire::SearchState state;
    add_digest(*state.mutable_expected_digests(), role, digest);
    wire::RoundSummary summary;
    add_sum(*summary.mutable_counters(), kExpandedCounter, role == kAcceptedRole ? 2 : 0);

    wire::SearchState failed_state = state;
    EXPECT_THROW(advance_state(failed_state, summary, 1, context), CorruptDataError);
    add_digest(*summary.mutable_read_digests(), role, digest);
    EXPECT_NO_THROW(advance_state(state, summary, 1, context));
  }
}

}  // namespace
}  // namespace neroli

#include "engine/log/entry_listing.h"

#include <gtest/gtest.h>

#include "engine/protocol/search_history.h"

namespace neroli {
namespace {

constexpr std::size_t kIntervalCount = 10'000;

// Eight snapshots follow one continuation.
class EntryListingTest : public ::testing::Test {
 protected:
  EntryListingTest() {
    IntervalSet intervals;
    for (KeyWord index = 0; index < kIntervalCount; ++index)
      intervals.push_back({4 * index, (4 * index) + 1});
    wire::SearchState state;
    record_step(state);
    state.set_step(1);
    record_continuation(state, intervals, /*max_bytes=*/0);
    continuation_id = get_history_id(state, 1);
    while (entries.size() < 8) {
      state.set_step(state.step() + 1);
      record_step(state);
      entries.insert(entries.begin(),
                     std::make_shared<LogEntry>(LogEntry{create_entry_header(
                         wire::ENTRY_KIND_SNAPSHOT, state, 0, 0, IntervalSet(1))}));
    }
  }

  EntryList entries;
  std::uint64_t continuation_id = 0;
  wire::InviteReply reply;
};

TEST_F(EntryListingTest, ListsAnUnknownContinuationOnce) {
  encode_listing(entries, /*job_digest=*/0, reply);
  EXPECT_EQ(list_omitted_continuation_ids(reply), std::set{continuation_id});
  encode_continuations(entries, /*known_ids=*/{}, reply);
  ASSERT_EQ(reply.continuations_size(), 1);
  EXPECT_EQ(reply.continuations(0).continued_intervals_size(), 2 * kIntervalCount);
  EXPECT_LT(reply.ByteSizeLong(), reply.continuations(0).ByteSizeLong() + kIntervalCount);
}

TEST_F(EntryListingTest, OmitsAContinuationThatTheDriverKnows) {
  encode_listing(entries, /*job_digest=*/0, reply);
  encode_continuations(entries, std::span(&continuation_id, 1), reply);
  EXPECT_LT(reply.ByteSizeLong(), kIntervalCount);
  const wire::SearchState& listed_state = reply.entries(0).state();
  EXPECT_FALSE(restore_listed_state(listed_state, {}));
  EXPECT_EQ(restore_listed_state(listed_state, collect_continuations(entries))
                .value()
                .SerializeAsString(),
            entries.front()->header.state().SerializeAsString());
}

}  // namespace
}  // namespace neroli

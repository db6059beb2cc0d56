#include "engine/log/trace_lookup.h"

#include <gtest/gtest.h>

#include "puzzle/canonical_form.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(TraceLookupTest, LimitOfTheRepresentationIsReportedAndRemovesNoEntry) {
  // No plan of matrices fits in this memory.
  PreparedPuzzle puzzle(serialize_puzzle(generate_random_puzzle(1)), MemoryAccountant(1),
                        MemoryAccountant(1));
  wire::TraceLayer layer;
  layer.set_representation_id(RepresentationChoice{RepresentationKind::kMatrices}.encode_id());
  LogEntry entry;
  *entry.header.mutable_covered() = encode_intervals(IntervalSet(1));
  wire::FindKeysReply reply;
  EXPECT_TRUE(find_trace_keys({std::make_shared<LogEntry>(entry)},
                              {layer, 0, puzzle.space->get_start_key()}, puzzle, reply)
                  .empty());
  EXPECT_FALSE(is_lookup_complete(reply));
  EXPECT_TRUE(reply.has_representation_error());
}

TEST(TraceLookupTest, LookupIsCompleteOnlyIfEveryPrefixWasSearched) {
  wire::FindKeysReply reply;
  for (const PrefixInterval interval : {PrefixInterval{0, 9}, {20, kMaxPrefix}, {10, 19}}) {
    EXPECT_FALSE(is_lookup_complete(reply));
    *reply.add_searched()->mutable_boundaries() = IntervalDeltaCoder().encode_next({interval});
  }
  EXPECT_TRUE(is_lookup_complete(reply));
}

}  // namespace
}  // namespace neroli

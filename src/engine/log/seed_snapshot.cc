#include "engine/log/seed_snapshot.h"

#include <utility>

#include "base/probe.h"
#include "engine/protocol/run_checksum.h"
#include "engine/protocol/search_history.h"
#include "search/representation_catalog.h"

namespace neroli {
namespace {

bool is_matrix_step(const wire::SearchState& state) {
  return state.action() == wire::ROUND_ACTION_STEP &&
         RepresentationChoice::decode_id(state.representation_id()).kind ==
             RepresentationKind::kMatrices;
}

bool allows_seed(const wire::SearchState& state) {
  const bool follows_equal_step = find_step_span(state, state.step()).first_step() < state.step();
  // The repeated step would collect its goal positions twice.
  if (!is_matrix_step(state) || !follows_equal_step || state.phase().collects_goals()) return false;
  // The seeds in an input lack its older depth.
  if (state.has_seeds()) return false;
  // A handover repeats nothing, and between frequent failures no further step may fit.
  return state.suspension() == wire::SUSPENSION_NONE &&
         state.step() >= state.frequent_checkpoint_end();
}

}  // namespace

void convert_to_seed(LogEntry& snapshot) {
  if (!allows_seed(snapshot.header.state())) return;
  record_probe("engine.seed_snapshot");
  RunTable input = std::exchange(snapshot.content.runs, {});
  snapshot.content.runs[kCandidateRole] = std::move(input[kPreviousRole]);
  snapshot.content.runs[kPrivateRole] = std::move(input[kOlderRole]);
  snapshot.header.set_is_seed(true);
  snapshot.header.set_content_checksum(sum_run_checksums(sum_run_digests(snapshot.content.runs)));
}

std::uint64_t get_input_step(const wire::EntryHeader& header) {
  return header.step() - (header.is_seed() ? 1 : 0);
}

RunList list_previous_runs(const wire::SearchState& state, const RunTable& input) {
  RunList runs = input[kPreviousRole];
  if (is_matrix_step(state))
    runs.insert(runs.end(), input[kPrivateRole].begin(), input[kPrivateRole].end());
  return runs;
}

}  // namespace neroli

#include "engine/protocol/search_history.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>
#include <string>

#include "base/check.h"

namespace neroli {
namespace {

std::uint64_t hash_boundaries(const BoundaryList& boundaries) {
  return XXH3_64bits(boundaries.data(), boundaries.size() * sizeof(std::uint64_t));
}

std::uint64_t count_interval_bytes(const wire::StepSpan& span) {
  return span.continued_intervals().size() * sizeof(std::uint64_t);
}

bool lacks_intervals(const wire::SearchState& state, std::uint64_t step) {
  return is_continuation(state, step) && find_step_span(state, step).continued_intervals().empty();
}

void begin_step_span(wire::SearchState& state, std::uint64_t branch_id) {
  auto& spans = *state.mutable_step_spans();
  const std::string phase = state.phase().SerializeAsString();
  const std::array<std::uint64_t, 6> fields{spans.empty() ? 0 : spans.rbegin()->history_id(),
                                            branch_id,
                                            state.step(),
                                            XXH3_64bits(phase.data(), phase.size()),
                                            static_cast<std::uint64_t>(state.action()),
                                            state.representation_id()};
  if (spans.empty() || spans.rbegin()->first_step() < state.step()) spans.Add();
  wire::StepSpan& span = *spans.rbegin();
  span.set_first_step(state.step());
  span.set_first_depth(state.depth());
  span.set_action(state.action());
  span.set_representation_id(state.representation_id());
  *span.mutable_phase() = state.phase();
  span.set_history_id(XXH3_64bits(fields.data(), sizeof(fields)));
}

}  // namespace

const wire::StepSpan& find_step_span(const wire::SearchState& state, std::uint64_t step) {
  return *std::prev(
      std::ranges::upper_bound(state.step_spans(), step, {}, &wire::StepSpan::first_step));
}

std::uint64_t get_step_depth(const wire::SearchState& state, std::uint64_t step) {
  const wire::StepSpan& span = find_step_span(state, step);
  return span.first_depth() + step - span.first_step();
}

std::uint64_t get_history_id(const wire::SearchState& state, std::uint64_t step) {
  return find_step_span(state, step).history_id();
}

std::uint64_t get_entry_history_id(const wire::SearchState& state, wire::EntryKind kind,
                                   std::uint64_t step) {
  const std::uint64_t history_id = get_history_id(state, step);
  if (kind == wire::ENTRY_KIND_OUTPUT &&
      find_step_span(state, step).action() == wire::ROUND_ACTION_START)
    return history_id ^ find_step_span(state, step + 1).representation_id();
  if (kind != wire::ENTRY_KIND_OUTPUT || !is_continuation(state, step + 1)) return history_id;
  return history_id ^ find_step_span(state, step + 1).intervals_digest();
}

bool is_continuation(const wire::SearchState& state, std::uint64_t step) {
  if (state.step_spans().empty()) return false;
  const wire::StepSpan& span = find_step_span(state, step);
  return span.first_step() == step && span.has_intervals_digest();
}

bool can_replay_step(const wire::SearchState& state, std::uint64_t step) {
  return !lacks_intervals(state, step) && !lacks_intervals(state, step + 1);
}

IntervalSet list_continued_intervals(const wire::SearchState& state, std::uint64_t step) {
  if (!is_continuation(state, step)) return {};
  CHECK(!lacks_intervals(state, step), "the continuation in step={} has lost its intervals", step);
  return decode_intervals(find_step_span(state, step).continued_intervals());
}

std::uint64_t count_continuation_bytes(const wire::SearchState& state, std::uint64_t first_step) {
  std::uint64_t byte_count = 0;
  for (const wire::StepSpan& span : state.step_spans()) {
    if (span.first_step() >= first_step) byte_count += count_interval_bytes(span);
  }
  return byte_count;
}

bool is_in_history(const wire::EntryHeader& header, const wire::SearchState& state) {
  return header.history_id() == get_entry_history_id(state, header.kind(), header.step());
}

// Only a change of the action can change the representation, or a phase that has any runs.
void record_step(wire::SearchState& state) {
  const auto& spans = state.step_spans();
  if (spans.empty() || spans.rbegin()->action() != state.action() ||
      (spans.rbegin()->first_step() < state.step() && spans.rbegin()->has_intervals_digest()))
    begin_step_span(state, 0);
}

void record_continuation(wire::SearchState& state, const IntervalSet& intervals,
                         std::uint64_t max_bytes) {
  constexpr int kMinKeptCount = 2;
  BoundaryList boundaries = encode_intervals(intervals);
  const std::uint64_t digest = hash_boundaries(boundaries);
  begin_step_span(state, digest);
  auto& spans = *state.mutable_step_spans();
  spans.rbegin()->set_intervals_digest(digest);
  *spans.rbegin()->mutable_continued_intervals() = std::move(boundaries);
  int count = 0;
  std::uint64_t byte_count = 0;
  for (wire::StepSpan& span : std::views::reverse(spans)) {
    byte_count += count_interval_bytes(span);
    if (span.has_intervals_digest() && ++count > kMinKeptCount && byte_count > max_bytes)
      BoundaryList().Swap(span.mutable_continued_intervals());
  }
}

void branch_history(wire::SearchState& state, std::uint64_t branch_id) {
  begin_step_span(state, branch_id);
}

std::uint64_t compute_job_digest(const wire::Invite& invite) {
  const stored::JobOptions& options = invite.options();
  const std::array<std::uint64_t, 7> fields{
      XXH3_64bits(invite.canonical_puzzle().data(), invite.canonical_puzzle().size()),
      options.max_positions(),
      options.representation(),
      options.find_hardest_start() ? 1U : 0U,
      options.solution_only() ? 1U : 0U,
      options.analyze() ? 1U : 0U,
      options.method()};
  return XXH3_64bits(fields.data(), sizeof(fields));
}

}  // namespace neroli

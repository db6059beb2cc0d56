#include "engine/replay/replay_plan.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_phase.h"
#include "engine/algorithm/search_state.h"
#include "engine/balance/load_profile.h"
#include "engine/balance/round_width.h"
#include "engine/log/entry_listing.h"
#include "engine/protocol/search_history.h"
#include "search/runs/record_run.h"

namespace neroli {
namespace {

using ListedEntries = std::vector<ListedEntry>;

void append_intervals(std::vector<PrefixInterval>& intervals, const IntervalSet& added) {
  intervals.insert(intervals.end(), added.begin(), added.end());
}

IntervalSet complement_intervals(std::vector<PrefixInterval> intervals) {
  return subtract_intervals(IntervalSet(1), merge_intervals(std::move(intervals)));
}

// Returns the entries of `kind` by attempt, the newest first. Those of one attempt are disjoint: of
// the holders of one entry, only one remains, if possible its author.
std::vector<std::vector<const ListedEntry*>> group_by_attempt(const ListedEntries& entries,
                                                              wire::EntryKind kind) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::map<Slot, const ListedEntry*>,
           std::greater<>>
      attempts;
  for (const ListedEntry& entry : entries) {
    if (entry.header->kind() != kind) continue;
    const ListedEntry*& chosen =
        attempts[{entry.header->epoch(), entry.attempt_id}][entry.header->slot()];
    if (chosen == nullptr || !entry.header->is_copy()) chosen = &entry;
  }
  std::vector<std::vector<const ListedEntry*>> groups;
  for (const auto& [attempt, slots] : attempts) {
    groups.emplace_back();
    for (const auto& [slot, entry] : slots) groups.back().push_back(entry);
  }
  return groups;
}

// Counts only the entries of the first `holder_count` slots.
IntervalSet find_untraced_intervals(const ListedEntries& entries, std::size_t holder_count) {
  std::vector<PrefixInterval> traced;
  for (const ListedEntry& entry : entries) {
    if (entry.header->kind() == wire::ENTRY_KIND_TRACE && entry.holder < holder_count)
      append_intervals(traced, entry.covered);
  }
  return complement_intervals(std::move(traced));
}

bool has_whole_checkpoint(const ListedEntries& entries, const ListedEntries& seeds) {
  std::vector<PrefixInterval> covered;
  for (const ListedEntries* list : {&entries, &seeds}) {
    for (const ListedEntry& entry : *list) {
      if (entry.header->is_checkpoint()) append_intervals(covered, entry.covered);
    }
  }
  return complement_intervals(std::move(covered)).empty();
}

// Returns the mean size of the depths that `step` reads, or 0 if `state` has no count of them.
double find_depth_size(const wire::SearchState& state, std::uint64_t step) {
  const wire::StepSpan& span = find_step_span(state, step);
  const auto& histogram = span.phase().kind() == wire::PHASE_KIND_GOAL_DISTANCE
                              ? state.distance_histogram()
                              : state.depth_histogram();
  const auto depth = static_cast<int>(get_step_depth(state, step));
  return (static_cast<double>(get_sum(histogram, std::max(depth - 1, 0))) +
          static_cast<double>(
              get_sum(histogram, std::min(depth, std::max(histogram.size(), 1) - 1)))) /
         2;
}

class ReplayPlanner {
 public:
  ReplayPlanner(const wire::SearchState& state,
                const std::vector<const wire::InviteReply*>& listings, std::size_t member_count)
      : state_(state),
        step_load_(compute_total_load(state.expected_digests())),
        depth_size_(find_depth_size(state, state.step())) {
    result_.plan.set_member_count(member_count);
    for (Slot slot = 0; slot < listings.size(); ++slot)
      readers_.emplace_back(*listings[slot], slot);
  }

  std::optional<PlannedReplay> plan_steps(const std::set<std::uint64_t>& trace_steps) && {
    for (std::uint64_t step = state_.step() + 1; step-- > 0;) {
      read_entries(step);
      wire::ReplayStep planned;
      planned.set_step(step);
      const std::uint64_t later_load = result_.replayed_load;
      IntervalSet intervals(is_search_ended(state_) ? 0 : 1);
      if (step < state_.step()) {
        intervals = trace_steps.contains(step) ? find_untraced_intervals(entries_, readers_.size())
                                               : IntervalSet();
        if (!missing_input_.empty()) intervals = choose_outputs(intervals, planned);
        if (step + 1 == state_.step() && missing_input_ == IntervalSet(1) &&
            intervals == missing_input_ && later_seeds_.empty())
          return std::nullopt;
        result_.total_load += step_load_;
        result_.step_loads.push_back(step_load_);
        if (result_.checkpoint_step == 0) result_.unprotected_load += step_load_;
      }
      if (result_.checkpoint_step == 0 && has_whole_checkpoint(entries_, seeds_))
        result_.checkpoint_step = step;
      if (step == state_.checkpoint_step())
        result_.has_confirmed_checkpoint = has_whole_checkpoint(entries_, seeds_);
      if (trace_steps.contains(step)) plan_trace_handover(step, intervals);
      missing_input_ =
          choose_snapshots(later_seeds_, choose_snapshots(entries_, intervals, planned), planned);
      if (!reads_input(find_step_span(state_, step).action())) missing_input_.clear();
      if (intervals.empty() && planned.outputs().empty() && step < state_.step()) continue;
      *planned.mutable_intervals() = coder_.encode_next(intervals);
      *result_.plan.add_steps() = std::move(planned);
      result_.replayed_loads.push_back(result_.replayed_load - later_load);
    }
    return std::move(result_);
  }

 private:
  void read_entries(std::uint64_t step) {
    entries_.clear();
    for (ListingReader& reader : readers_) reader.read_step(state_, step, entries_);
    std::uint64_t load = 0;
    for (const ListedEntry& entry : entries_) load = std::max(load, entry.header->total_load());
    const double later_size = std::exchange(depth_size_, find_depth_size(state_, step));
    step_load_ = load > 0 ? load : estimate_step_load(step, later_size);
    const auto is_seed = [](const ListedEntry& entry) { return entry.header->is_seed(); };
    later_seeds_ = std::exchange(seeds_, {});
    std::ranges::copy_if(entries_, std::back_inserter(seeds_), is_seed);
    std::erase_if(entries_, is_seed);
  }

  // No entry has the load of `step`. The step after it has step_load_, and depths of `later_size`.
  [[nodiscard]] std::uint64_t estimate_step_load(std::uint64_t step, double later_size) const {
    if (depth_size_ == 0 || later_size == 0) return step_load_ / 8 * 7;
    const bool precedes_conversion =
        get_input_representation_id(state_, step) == 0 &&
        get_input_representation_id(state_, std::min(step + 1, state_.step())) != 0;
    const double load_per_position =
        precedes_conversion ? kLoadPerPosition : static_cast<double>(step_load_) / later_size;
    constexpr double kMaxLoad = 1e15;  // A count of labels can be close to 2^64.
    return static_cast<std::uint64_t>(std::min(load_per_position * depth_size_, kMaxLoad));
  }

  // The `executed` intervals get new trace entries, on members that stay.
  void plan_trace_handover(std::uint64_t step, const IntervalSet& executed) {
    if (result_.plan.member_count() == readers_.size()) return;
    const IntervalSet intervals = subtract_intervals(
        find_untraced_intervals(entries_, result_.plan.member_count()), executed);
    if (intervals.empty()) return;
    wire::TraceHandover& handover = *result_.plan.add_trace_handovers();
    handover.set_step(step);
    *handover.mutable_intervals() = IntervalDeltaCoder().encode_next(intervals);
  }

  // Returns the intervals that run again, which include `required`.
  IntervalSet choose_outputs(const IntervalSet& required, wire::ReplayStep& planned) {
    IntervalSet covered;
    std::uint64_t covered_load = 0;
    std::map<std::pair<std::uint64_t, Slot>, int> holder_counts;
    for (const ListedEntry& entry : entries_) {
      if (entry.header->kind() == wire::ENTRY_KIND_OUTPUT)
        ++holder_counts[{entry.attempt_id, entry.header->slot()}];
    }
    for (const auto& group : group_by_attempt(entries_, wire::ENTRY_KIND_OUTPUT)) {
      std::vector<PrefixInterval> extended = covered;
      wire::OutputSources sources;
      for (const ListedEntry* entry : group) {
        if (have_overlap(entry->kept, missing_input_) || have_overlap(entry->covered, covered) ||
            have_overlap(entry->covered, required)) {
          record_probe("engine.unusable_output_entry");
          continue;
        }
        append_intervals(extended, entry->covered);
        covered_load += entry->header->load();
        add_source(*entry, sources);
        if (holder_counts[{entry->attempt_id, entry->header->slot()}] > 1)
          (*sources.mutable_holders())[entry->header->slot()] = entry->holder;
      }
      covered = merge_intervals(std::move(extended));
      if (!sources.slot_bitmap().empty()) *planned.add_outputs() = std::move(sources);
    }
    result_.replayed_load += step_load_ - std::min(step_load_, covered_load);
    return complement_intervals(std::move(covered));
  }

  void add_source(const ListedEntry& entry, wire::OutputSources& sources) {
    const Slot slot = entry.header->slot();
    sources.set_attempt_id(entry.attempt_id);
    std::string& bitmap = *sources.mutable_slot_bitmap();
    bitmap.resize(slot / 8 + 1);
    bitmap.back() = static_cast<char>(bitmap.back() | 1 << slot % 8);
    result_.plan.set_source_count(result_.plan.source_count() + 1);
  }

  // Spreads the reading of copies over their holders.
  Slot choose_copy_holder(const ListedEntries& entries, const ListedEntry& copy) {
    Slot holder = copy.holder;
    for (const ListedEntry& entry : entries) {
      if (entry.header->kind() == wire::ENTRY_KIND_SNAPSHOT &&
          entry.attempt_id == copy.attempt_id && entry.header->slot() == copy.header->slot() &&
          copy_counts_[entry.holder] < copy_counts_[holder])
        holder = entry.holder;
    }
    ++copy_counts_[holder];
    return holder;
  }

  // Returns the part of `missing` that no snapshot among `entries` has.
  IntervalSet choose_snapshots(const ListedEntries& entries, IntervalSet missing,
                               wire::ReplayStep& planned) {
    for (const auto& group : group_by_attempt(entries, wire::ENTRY_KIND_SNAPSHOT)) {
      std::vector<PrefixInterval> provided;
      for (const ListedEntry* entry : group) {
        const IntervalSet used = intersect_intervals(entry->covered, missing);
        if (used.empty()) continue;
        append_intervals(provided, used);
        wire::SnapshotSource& source = *planned.add_snapshots();
        source.set_attempt_id(entry->attempt_id);
        source.set_slot(entry->header->slot());
        source.set_holder(entry->header->is_copy() ? choose_copy_holder(entries, *entry)
                                                   : entry->holder);
        source.set_is_copy(entry->header->is_copy());
        source.set_is_seed(entry->header->is_seed());
        *source.mutable_intervals() = IntervalDeltaCoder().encode_next(used);
        result_.plan.set_source_count(result_.plan.source_count() + 1);
      }
      missing = subtract_intervals(missing, merge_intervals(std::move(provided)));
    }
    return missing;
  }

  const wire::SearchState& state_;
  std::vector<ListingReader> readers_;
  ListedEntries entries_;  // Of the current step, without its seeds.
  ListedEntries seeds_;
  ListedEntries later_seeds_;  // Those of the step after it, which are input of the current step.
  std::uint64_t step_load_;
  double depth_size_;                // Of the current step, from find_depth_size.
  IntervalSet missing_input_;        // Of the step after it.
  std::map<Slot, int> copy_counts_;  // By holder: those that it reads.
  IntervalDeltaCoder coder_;
  PlannedReplay result_;
};

}  // namespace

std::optional<PlannedReplay> plan_replay(const wire::SearchState& state,
                                         const std::vector<const wire::InviteReply*>& listings,
                                         std::size_t member_count, bool needs_trace) {
  std::set<std::uint64_t> trace_steps;
  for (const wire::TraceLayer& layer : state.trace_layers()) {
    if (needs_trace) trace_steps.insert(layer.step());
  }
  return ReplayPlanner(state, listings, member_count).plan_steps(trace_steps);
}

void partition_sourceless_steps(const wire::SearchState& state,
                                std::optional<std::uint64_t> unit_representation_id,
                                const std::function<std::uint32_t(std::uint64_t)>& find_width,
                                PlannedReplay& replay) {
  // The samples of a partition's first step describe the later ones less and less.
  constexpr std::uint64_t kMaxLoadFactor = 4;
  constexpr std::uint64_t kMaxStepCount = 16;
  const std::uint32_t min_width = find_width(0);
  auto& steps = *replay.plan.mutable_steps();
  const std::vector<IntervalSet> intervals = list_step_intervals(replay.plan);
  const wire::ReplayStep* first = nullptr;  // Of the current partition.
  std::uint64_t first_load = 0;
  for (int index = steps.size() - 1; index > 0; --index) {
    wire::ReplayStep& step = steps[index];
    const bool is_oldest = index == steps.size() - 1;
    const std::uint64_t representation_id = get_input_representation_id(state, step.step());
    if (intervals[index].empty() || !step.snapshots().empty() ||
        (!is_oldest && !steps[index + 1].outputs().empty()) ||
        representation_id == unit_representation_id) {
      first = nullptr;
      continue;
    }
    const std::uint64_t load = replay.step_loads[state.step() - 1 - step.step()];
    const std::uint32_t width = find_width(2 * load);
    // With output entries, only a part of the step runs.
    const bool differs = first == nullptr || !step.outputs().empty() ||
                         load > kMaxLoadFactor * first_load || kMaxLoadFactor * load < first_load ||
                         step.step() >= first->step() + kMaxStepCount ||
                         representation_id != get_input_representation_id(state, first->step());
    const bool stays_narrow = first != nullptr && std::max(width, first->width()) == min_width;
    if (differs && !stays_narrow) {
      first = &step;
      first_load = load;
      // The oldest step has no input to sample.
      step.set_width(is_oldest ? min_width : width);
      step.set_begins_partition(!is_oldest);
    }
    step.set_width(first->width());
  }
}

void divide_into_batches(std::uint64_t max_byte_count, PlannedReplay& replay) {
  // Most of the sources are candidates, and no representation has more bytes per key.
  const std::uint64_t max_load = max_byte_count / kRecordBytesPerKey * kRoleLoads[kCandidateRole];
  const std::vector<std::uint64_t>& loads = replay.replayed_loads;
  std::uint64_t batch_load = 0;
  for (int index = replay.plan.steps_size() - 1; index >= 0; --index) {
    // The open step lacks about as much input as the step before it has read.
    const std::uint64_t load = loads[index == 0 && loads.size() > 1 ? 1 : index];
    wire::ReplayStep& step = *replay.plan.mutable_steps(index);
    const std::uint64_t source_load = step.width() > 0 ? 0 : load;
    step.set_begins_batch(step.begins_partition() ||
                          (batch_load > 0 && batch_load + source_load > max_load));
    batch_load = source_load + (step.begins_batch() ? 0 : batch_load);
  }
}

ReplayDurations estimate_durations(const PlannedReplay& replay, const SearchTuning& tuning) {
  ReplayDurations durations;
  for (int index = 0; index < replay.plan.steps_size(); ++index) {
    const wire::ReplayStep& step = replay.plan.steps(index);
    const double width = step.width() > 0 ? step.width() : replay.plan.replay_width();
    // At the width of find_fastest_width, a round's exchange takes twice as long as its search.
    const double exchange_load = 2.0 * kLoadPerPosition *
                                 static_cast<double>(tuning.positions_per_thread) *
                                 std::sqrt(width) / kReferenceWidthRoot;
    durations[step.step()] =
        exchange_load + (static_cast<double>(replay.replayed_loads[index]) / width);
  }
  return durations;
}

std::vector<IntervalSet> list_step_intervals(const wire::ReplayPlan& plan) {
  std::vector<IntervalSet> intervals;
  IntervalDeltaCoder coder;
  for (const wire::ReplayStep& step : plan.steps())
    intervals.push_back(coder.decode_next(step.intervals()));
  return intervals;
}

bool stays_with_holder(const wire::ReplayPlan& plan, const wire::ReplayStep& step,
                       const wire::SnapshotSource& source) {
  return step.step() + 1 >= plan.steps(0).step() && !source.is_copy() &&
         source.holder() >= get_first_working_slot(plan) && source.holder() < plan.resume_width();
}

IntervalSet list_source_intervals(const wire::SnapshotSource& source) {
  return IntervalDeltaCoder().decode_next(source.intervals());
}

bool contains_slot(const wire::OutputSources& sources, Slot slot) {
  const std::string& bitmap = sources.slot_bitmap();
  return slot / 8 < bitmap.size() && (bitmap[slot / 8] >> slot % 8 & 1) != 0;
}

}  // namespace neroli

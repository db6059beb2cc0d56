#include "engine/replay/replay_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/protocol/run_checksum.h"
#include "engine/protocol/search_history.h"
#include "engine/replay/replay_plan.h"

namespace neroli {
namespace {

void move_runs(RunTable source, RunTable& destination) {
  for (const RunRole role : kRunRoles)
    std::ranges::move(source[role], std::back_inserter(destination[role]));
}

// Precondition: width > 1.
void reassign_driver_pieces(std::uint32_t width, PartitionMap& pieces) {
  std::uint32_t piece_count = 0;
  for (Slot& owner : pieces.owners) {
    if (owner == 0) owner = 1 + (piece_count++ % (width - 1));
  }
}

constexpr int kSumsPerStep = 2 * kRunRoles.size();

}  // namespace

ReplayTable::ReplayTable(std::shared_ptr<const AttemptContext> context, Slot slot,
                         const wire::Join& join, EntryList entries, bool can_spill)
    : context_(std::move(context)),
      slot_(slot),
      state_(join.state()),
      plan_(join.replay()),
      samples_sources_(can_spill ||
                       (slot >= get_first_working_slot(plan_) && slot < plan_.member_count())),
      entries_(std::move(entries)),
      intervals_(list_step_intervals(plan_)),
      grid_(choose_exchange_grid(state_.members_size(), 0, context_->node.node_count,
                                 context_->node.tuning)),
      loaded_runs_(plan_.steps_size()),
      input_runs_(plan_.steps_size()),
      step_table_(
          std::make_shared<MemberTable>(context_, slot, wire::SearchState(), PartitionPlan())) {
  std::ranges::reverse(intervals_);
  if (!plan_.unit_owners().empty()) {
    unit_pieces_.replayed = {{plan_.unit_prefixes().begin(), plan_.unit_prefixes().end()},
                             {plan_.unit_owners().begin(), plan_.unit_owners().end()}};
  }
}

const wire::ReplayStep& ReplayTable::get_step(std::size_t index) const {
  return plan_.steps(static_cast<int>(get_open_index() - index));
}

std::uint64_t ReplayTable::get_representation_id(std::size_t index) const {
  return get_input_representation_id(state_, get_step(index).step());
}

bool ReplayTable::has_units(std::size_t index) const {
  return !plan_.unit_owners().empty() && get_representation_id(index) == unit_representation_id_;
}

const ReplayTable::Pieces& ReplayTable::get_pieces(std::size_t index) const {
  if (get_step(index).width() > 0) return sourceless_pieces_;
  return has_units(index) ? unit_pieces_ : sampled_pieces_;
}

std::uint32_t ReplayTable::get_input_width(std::size_t index) const {
  return get_step(index).width() > 0 ? get_step(index).width() : plan_.replay_width();
}

std::size_t ReplayTable::find_next_step(std::size_t index,
                                        bool (wire::ReplayStep::*boundary)() const) const {
  ++index;
  while (index < intervals_.size() && !(get_step(index).*boundary)()) ++index;
  return index;
}

// The few members that hold most of the sources would otherwise read while the others wait.
bool ReplayTable::is_pipelined() const {
  return std::cmp_equal(plan_.replay_width(), state_.members_size()) &&
         get_frontier_size(state_) >= context_->node.tuning.large_step_key_count;
}

std::shared_ptr<const PartitionMap> ReplayTable::build_map(std::size_t index,
                                                           IntervalSet intervals) const {
  OwnedIntervals assignments;
  const std::size_t min_index = std::max<std::size_t>(get_open_index(), 1) - 1;
  for (std::size_t earlier = index + 1; earlier-- > min_index;) {
    if (get_representation_id(earlier) != get_representation_id(index)) break;
    std::vector<PrefixInterval> held;
    for (const wire::SnapshotSource& source : get_step(earlier).snapshots()) {
      if (!stays_with_holder(plan_, get_step(earlier), source)) continue;
      const IntervalSet own = intersect_intervals(list_source_intervals(source), intervals);
      assign_intervals(own, source.holder(), assignments);
      held.insert(held.end(), own.begin(), own.end());
    }
    intervals = subtract_intervals(intervals, merge_intervals(std::move(held)));
  }
  const Pieces& pieces = get_pieces(index);
  assign_intervals(intervals, index == get_open_index() ? pieces.open : pieces.replayed,
                   assignments);
  return build_partition_map(std::move(assignments));
}

std::shared_ptr<const PartitionMap> ReplayTable::build_own_map(const IntervalSet& intervals) const {
  OwnedIntervals assignments;
  assign_intervals(intervals, slot_, assignments);
  return build_partition_map(std::move(assignments));
}

IntervalSet ReplayTable::list_missing_input(std::size_t index) const {
  if (!reads_input(find_step_span(state_, get_step(index).step()).action())) return {};
  std::vector<PrefixInterval> provided;
  for (const wire::SnapshotSource& source : get_step(index).snapshots()) {
    std::ranges::copy(list_source_intervals(source), std::back_inserter(provided));
  }
  return subtract_intervals(intervals_[index], merge_intervals(std::move(provided)));
}

wire::RoundSummary& ReplayTable::get_report() {
  return phase_ == Phase::kReplay ? step_table_->get_report() : report_;
}

std::optional<LogEntry> ReplayTable::create_snapshot() const {
  return phase_ == Phase::kReplay ? step_table_->create_snapshot() : std::nullopt;
}

RoundPlan ReplayTable::plan_round() {
  if (phase_ == Phase::kReplay) {
    RoundPlan plan = step_table_->plan_round();
    if (!is_pipelined()) return plan;
    record_probe("engine.pipeline_sources");
    // The transfers come first, so that their runs travel during the step.
    std::vector<RoundTask> step_tasks = std::exchange(plan.tasks, {});
    read_next_sources(plan, step_index_ + 1);
    std::ranges::move(step_tasks, std::back_inserter(plan.tasks));
    return plan;
  }
  report_.Clear();
  auto input = std::make_shared<RoundInput>();
  input->context = context_;
  input->slot = slot_;
  input->compresses_routed_runs = state_.table_load() > 0 && context_->node.shrinks_sent_records;
  RoundPlan plan;
  plan.input = std::move(input);
  if (phase_ == Phase::kLoad) plan_load(plan);
  if (phase_ == Phase::kCollect) plan_collection(plan);
  return plan;
}

// The first batch with sources has the oldest snapshots, and the last step has the newest load.
void ReplayTable::plan_load(RoundPlan& plan) {
  sources_ = find_replay_sources(plan_, slot_, std::exchange(entries_, {}));
  std::size_t first_index = 0;
  while (get_step(first_index).width() > 0) ++first_index;
  const std::size_t batch_end = find_next_step(first_index, &wire::ReplayStep::begins_batch);
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    report_.set_source_count(report_.source_count() + sources_[index].size());
    if (samples_sources_ && !has_units(index) &&
        (index < batch_end || index == get_open_index() || has_units(index + 1)))
      read_sources(plan, index);
  }
}

void ReplayTable::plan_collection(RoundPlan& plan) {
  if (step_index_ > 0) record_probe("engine.collect_later_batch");
  for (std::size_t index = 0; index < loaded_runs_.size(); ++index) {
    if (loaded_runs_[index] == RunTable()) continue;
    add_transfers(plan, index,
                  {.content = EntryContent{std::exchange(loaded_runs_[index], {})},
                   .owners = build_map(index, intervals_[index])});
  }
  if (is_pipelined()) return read_next_sources(plan, step_index_);
  const std::size_t batch_end = find_next_step(step_index_, &wire::ReplayStep::begins_batch);
  for (std::size_t index = step_index_; index < batch_end; ++index) read_sources(plan, index);
}

void ReplayTable::read_next_sources(RoundPlan& plan, std::size_t index) {
  for (; index < get_open_index() && intervals_[index].empty(); ++index) read_sources(plan, index);
  read_sources(plan, index);
}

void ReplayTable::read_sources(RoundPlan& plan, std::size_t index) {
  for (const ReplaySource& source : std::exchange(sources_[index], {})) {
    if (source.snapshot != nullptr) {
      read_snapshot(plan, index, *source.snapshot, source.entry);
    } else {
      read_output(plan, index, *source.outputs, source.entry);
    }
  }
}

void ReplayTable::read_snapshot(RoundPlan& plan, std::size_t index,
                                const wire::SnapshotSource& source, const EntryPointer& entry) {
  const IntervalSet intervals = list_source_intervals(source);
  const bool is_whole = intervals == decode_intervals(entry->header.covered());
  const bool stays = stays_with_holder(plan_, get_step(index), source);
  if (source.is_seed()) record_probe("engine.replay_seed");
  if (index == get_open_index() && entry->header.has_seeds()) get_report().set_has_seeds(true);
  const int digest_index = static_cast<int>(index) * kSumsPerStep;
  // No round has verified what the tasks of a cut have read, so even a part needs its checksum.
  const bool is_verified = is_whole || entry->header.has_seeds();
  std::uint64_t expected_checksum = entry->header.content_checksum();
  EntryContent content = entry->content;
  if (!content.file && is_whole && (stays || phase_ == Phase::kLoad)) {
    const SumList digests = sum_run_digests(content.runs);
    add_sums(*get_report().mutable_loaded_digests(), digests, digest_index);
    expected_checksum -= sum_run_checksums(digests);
    move_runs(std::exchange(content.runs, {}), (stays ? input_runs_ : loaded_runs_)[index]);
  } else {
    record_probe("engine.read_snapshot");
  }
  if (is_verified) expect_source_checksum(expected_checksum);
  std::erase_if(content.blocks, [&](const LogBlock& block) {
    return !is_verified && !have_overlap({&block.bounds, 1}, intervals);
  });
  read_content(plan, index,
               {.content = std::move(content),
                .entry = entry,
                .digest_index = digest_index,
                .is_verified = is_verified},
               intervals, stays);
}

void ReplayTable::expect_source_checksum(std::uint64_t checksum) {
  get_report().set_source_checksum_error(get_report().source_checksum_error() - checksum);
}

void ReplayTable::read_output(RoundPlan& plan, std::size_t index,
                              const wire::OutputSources& sources, const EntryPointer& entry) {
  // What was sent to another source lies in the intervals that it kept, which are not missing.
  EntryContent content = entry->content;
  std::erase_if(content.blocks,
                [&](const LogBlock& block) { return contains_slot(sources, block.destination); });
  const wire::EntryHeader& header = entry->header;
  std::uint64_t expected_checksum = header.content_checksum();
  // The blocks of a copy have no destinations, so it is read whole.
  for (int slot = 0; !header.is_copy() && slot < header.destination_checksums_size(); ++slot) {
    if (contains_slot(sources, slot)) expected_checksum -= header.destination_checksums(slot);
  }
  expect_source_checksum(expected_checksum);
  read_content(plan, index,
               {.content = std::move(content),
                .entry = entry,
                .digest_index = static_cast<int>(index) * kSumsPerStep,
                .is_verified = true},
               list_missing_input(index), /*stays=*/false);
}

void ReplayTable::read_content(RoundPlan& plan, std::size_t index, Transfer transfer,
                               const IntervalSet& intervals, bool stays) const {
  const bool knows_owners = phase_ != Phase::kLoad;
  transfer.owners = knows_owners ? build_map(index, intervals) : build_own_map(intervals);
  add_transfers(plan, index, std::move(transfer), /*is_routed_later=*/!knows_owners && !stays);
}

// The tags number the elements of input_runs_, and then those of loaded_runs_.
void ReplayTable::add_transfers(RoundPlan& plan, std::size_t index, Transfer transfer,
                                bool is_routed_later) const {
  transfer.tag = 1 + index + (is_routed_later ? input_runs_.size() : 0);
  transfer.representation_id = get_representation_id(index);
  add_transfer_tasks(std::move(transfer), context_->node.memory, plan.tasks);
}

void ReplayTable::add_run(RoutedRunTag tag, RunRole role, std::shared_ptr<StoredRun> run) {
  if (phase_ == Phase::kReplay && tag == kNextRoundTag)
    return step_table_->add_run(tag, role, std::move(run));
  const std::size_t step_count = input_runs_.size();
  if (tag == kNextRoundTag || tag > 2 * step_count) {
    throw CorruptDataError(
        fmt::format("a routed run has tag={} in a replay of {} steps", tag, step_count));
  }
  (tag <= step_count ? input_runs_ : loaded_runs_)[(tag - 1) % step_count][role].push_back(
      std::move(run));
}

void ReplayTable::add_result(TaskResult& result) {
  if (phase_ == Phase::kReplay && result.transferred_runs.empty())
    return step_table_->add_result(result);
  for (auto& [tag, runs] : result.transferred_runs) {
    for (const RunRole role : kRunRoles) {
      for (auto& run : runs[role]) add_run(tag, role, std::move(run));
    }
  }
  merge_summary(get_report(), result.summary);
}

void ReplayTable::complete_report(Duration /*busy_time*/, Duration /*lookahead_time*/,
                                  SpeedEstimate& /*speed*/) {
  if (phase_ == Phase::kLoad) sample_load(loaded_runs_, report_);
  if (phase_ == Phase::kSample) sample_load({&input_runs_[step_index_], 1}, report_);
  if (phase_ <= Phase::kCollect) return;
  for (int offset = 0; slot_ == 0 && offset < kSumsPerStep; ++offset) {
    get_report().add_expected_digests(
        get_sum(input_digests_, static_cast<int>(step_index_) * kSumsPerStep + offset));
  }
  if (phase_ != Phase::kResume) return;
  *report_.mutable_read_digests() = sum_run_digests(input_runs_.back());
  // Only the driver has the counters of all rounds.
  if (slot_ == 0) *report_.mutable_total_counters() = state_.counters();
}

void ReplayTable::end_round(const wire::RoundSummary& summary) {
  if (summary.has_representation_error()) {
    *state_.mutable_representation_error() = summary.representation_error();
    state_.set_action(wire::ROUND_ACTION_UNREPRESENTABLE);
    phase_ = Phase::kFinished;
    return;
  }
  verify_run_checksum("the sources of a replay, less their headers,", state_.step(),
                      summary.source_checksum_error(), 0);
  if (phase_ == Phase::kResume) *state_.mutable_counters() = summary.total_counters();
  add_sums(*state_.mutable_counters(), summary.counters());
  state_.set_round(state_.round() + 1);
  add_sums(input_digests_, summary.loaded_digests());
  has_seeds_ |= summary.has_seeds();
  if (phase_ == Phase::kLoad) {
    if (summary.source_count() != plan_.source_count()) throw TaskStoppedError();
    choose_pieces(summary);
    choose_sourceless_pieces({});
    phase_ = Phase::kCollect;
  } else if (phase_ == Phase::kSample) {
    record_probe("engine.partition_sourceless_steps");
    choose_sourceless_pieces(summary);
    loaded_runs_[step_index_] = std::exchange(input_runs_[step_index_], {});
    phase_ = Phase::kCollect;
  } else if (phase_ == Phase::kResume) {
    if (!is_search_ended(state_)) {
      if (has_seeds_) record_probe("engine.resume_from_seeds");
      verify_restored_input(state_, summary, has_original_input(), has_seeds_);
      state_.set_has_seeds(has_seeds_);
      *state_.mutable_expected_digests() = summary.read_digests();
    }
    state_.set_attempt_id(context_->invite.attempt_id());
    if (plan_.abandons_conversion()) abandon_conversion(state_, state_.attempt_id());
    phase_ = Phase::kFinished;
  } else {
    if (phase_ == Phase::kReplay) end_replayed_step(summary);
    if (phase_ == Phase::kCollect) {
      collected_step_count_ =
          find_next_step(step_index_, is_pipelined() ? &wire::ReplayStep::begins_partition
                                                     : &wire::ReplayStep::begins_batch);
    }
    begin_next_step();
  }
}

void ReplayTable::end_replayed_step(const wire::RoundSummary& summary) {
  step_table_->verify_held_runs();
  const SumList output_digests =
      verify_step_input(step_table_->get_state(), summary.expected_digests(), summary);
  move_runs(step_table_->take_runs(), input_runs_[++step_index_]);
  for (int offset = 0; offset < kSumsPerStep; ++offset) {
    add_sum(input_digests_, static_cast<int>(step_index_) * kSumsPerStep + offset,
            get_sum(output_digests, offset) - get_sum(summary.dropped_digests(), offset));
  }
}

void ReplayTable::choose_pieces(const wire::RoundSummary& summary) {
  sampled_pieces_.replayed =
      distribute_pieces(summary, plan_.replay_width(), context_->node.tuning);
  const std::vector<Slot> empty_slots = list_replacing_slots();
  for (Pieces* pieces : {&sampled_pieces_, &unit_pieces_}) {
    if (plan_.is_driver_idle()) reassign_driver_pieces(plan_.replay_width(), pieces->replayed);
    pieces->open = choose_open_pieces(pieces->replayed, empty_slots);
    if (plan_.is_driver_idle()) reassign_driver_pieces(plan_.resume_width(), pieces->open);
  }
  // The final owners build the tables in any case. They also run the steps, unless all members
  // together would be faster with both.
  if ((100 - plan_.table_percent()) * std::uint64_t{plan_.replay_width()} >=
          100 * empty_slots.size() ||
      plan_.unit_owners().empty())
    return;
  record_probe("engine.replay_on_final_owners");
  unit_pieces_.replayed = unit_pieces_.open;
  plan_.set_replay_width(plan_.resume_width());
}

void ReplayTable::choose_sourceless_pieces(const wire::RoundSummary& summary) {
  const std::uint32_t width = get_input_width(step_index_);
  sourceless_pieces_.replayed = distribute_pieces(summary, width, context_->node.tuning);
  if (plan_.is_driver_idle()) reassign_driver_pieces(width, sourceless_pieces_.replayed);
}

// Members without ranges replace the lost ones, if there are enough of them.
std::vector<Slot> ReplayTable::list_replacing_slots() const {
  if (plan_.resume_width() < plan_.previous_width()) return {};
  std::vector<Slot> empty_slots(plan_.resume_width() - get_first_working_slot(plan_));
  std::iota(empty_slots.begin(), empty_slots.end(), get_first_working_slot(plan_));
  for (std::size_t index = std::max<std::size_t>(get_open_index(), 1) - 1;
       index <= get_open_index(); ++index) {
    for (const wire::SnapshotSource& source : get_step(index).snapshots()) {
      if (stays_with_holder(plan_, get_step(index), source))
        std::erase(empty_slots, source.holder());
    }
  }
  return empty_slots;
}

PartitionMap ReplayTable::choose_open_pieces(PartitionMap pieces,
                                             const std::vector<Slot>& empty_slots) const {
  if (empty_slots.empty()) return pieces;
  record_probe("engine.replace_lost_members");
  for (std::size_t index = 0; index < pieces.owners.size(); ++index) {
    const bool is_spread = plan_.spreads_lost_ranges() && index % 2 == 1;
    const std::size_t turn = plan_.spreads_lost_ranges() ? index / 2 : index;
    pieces.owners[index] =
        is_spread ? turn % plan_.resume_width() : empty_slots[turn % empty_slots.size()];
  }
  return pieces;
}

// The input of a new partition stays with the current owners until it has been sampled.
PartitionPlan ReplayTable::plan_partition(std::uint32_t width) const {
  const std::size_t next_index = step_index_ + 1;
  const bool feeds_next_step = get_step(next_index).step() == get_current_step() + 1;
  const IntervalSet output = feeds_next_step ? list_missing_input(next_index) : IntervalSet();
  PartitionPlan plan =
      create_even_partition_plan(width, 0, context_->node.node_count, context_->node.tuning);
  plan.input_map = build_map(step_index_, intervals_[step_index_]);
  plan.output_map =
      build_map(get_step(next_index).begins_partition() ? step_index_ : next_index, output);
  return plan;
}

void ReplayTable::begin_next_step() {
  const NodeResources& node = context_->node;
  const Pieces& open_pieces = get_pieces(get_open_index());
  for (; step_index_ < std::min(collected_step_count_, get_open_index()); ++step_index_) {
    const std::uint64_t step = get_step(step_index_).step();
    const bool has_holders =
        step + 1 == state_.step() &&
        (!get_step(step_index_).snapshots().empty() || open_pieces.open != open_pieces.replayed);
    std::uint32_t width = get_input_width(step_index_);
    if (!get_step(step_index_ + 1).begins_partition())
      width =
          std::max(width, has_holders ? plan_.resume_width() : get_input_width(step_index_ + 1));
    if (intervals_[step_index_].empty() || slot_ >= width) continue;

    record_probe(has_holders ? "engine.replay_on_holders" : "engine.replay_step");
    PartitionPlan partition_plan = plan_partition(width);
    grid_ = partition_plan.grid;
    step_table_->reset_table(create_replay_state(state_, step), std::move(partition_plan),
                             std::exchange(input_runs_[step_index_], {}));
    break;
  }
  // The members skip different steps, so each step has rounds for its samples, for its batch, and
  // for itself.
  const bool is_collected = step_index_ < collected_step_count_;
  const bool needs_samples = !is_collected && get_step(step_index_).begins_partition();
  state_.set_round((3 * step_index_) + (is_collected ? 2 : 1) - (needs_samples ? 1 : 0));
  phase_ = step_index_ < get_open_index() ? Phase::kReplay : Phase::kResume;
  if (!is_collected) phase_ = needs_samples ? Phase::kSample : Phase::kCollect;
  if (phase_ != Phase::kReplay)
    grid_ = choose_exchange_grid(state_.members_size(), 0, node.node_count, node.tuning);
}

bool ReplayTable::has_original_input() const {
  const auto is_original = [this](const wire::SnapshotSource& source) {
    return source.attempt_id() == state_.attempt_id();
  };
  return list_missing_input(get_open_index()).empty() &&
         std::ranges::all_of(get_step(get_open_index()).snapshots(), is_original);
}

std::shared_ptr<MemberTable> ReplayTable::take_resumed_table() {
  const NodeResources& node = context_->node;
  PartitionPlan partition_plan = create_even_partition_plan(
      plan_.resume_width(), state_.bytes_per_member(), node.node_count, node.tuning);
  if (plan_.is_driver_idle()) {
    std::ranges::fill(partition_plan.target_shares, kWholeShare / (plan_.resume_width() - 1));
    partition_plan.target_shares[0] = 0;
  }
  partition_plan.input_map = build_map(get_open_index(), IntervalSet(1));
  partition_plan.output_map = partition_plan.input_map;
  auto& members = *state_.mutable_members();
  members.erase(members.begin() + plan_.member_count(), members.end());
  step_table_->reset_table(state_, std::move(partition_plan), std::move(input_runs_.back()));
  return std::move(step_table_);
}

}  // namespace neroli

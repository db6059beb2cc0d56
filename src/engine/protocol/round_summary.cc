#include "engine/protocol/round_summary.h"

#include <algorithm>

#include "puzzle/component_hash.h"

namespace neroli {

std::uint64_t get_sum(const SumList& sums, int index) {
  return index < sums.size() ? sums[index] : 0;
}

void add_sum(SumList& sums, int index, std::uint64_t value) {
  if (index >= sums.size()) sums.Resize(index + 1, 0);
  sums[index] += value;
}

void add_sums(SumList& sums, const SumList& addends, int first_index) {
  for (int index = addends.size() - 1; index >= 0; --index)
    add_sum(sums, first_index + index, addends[index]);
}

KeyDigest get_digest(const SumList& digests, RunRole role) {
  return {get_sum(digests, 2 * role), get_sum(digests, 2 * role + 1)};
}

void add_digest(SumList& digests, RunRole role, const KeyDigest& digest) {
  add_sum(digests, 2 * role + 1, digest.checksum);
  add_sum(digests, 2 * role, digest.count);
}

void clear_digest(SumList& digests, RunRole role) {
  const KeyDigest digest = get_digest(digests, role);
  add_digest(digests, role, {-digest.count, -digest.checksum});
}

std::uint64_t add_position_counts(std::uint64_t left, std::uint64_t right) {
  return std::max({left, right, left + right}) > kMaxPositionCount ? kMaxPositionCount + 1
                                                                   : left + right;
}

void add_depth_count(wire::RoundSummary& summary, std::uint64_t depth,
                     std::uint64_t position_count) {
  if (position_count == 0) return;
  auto& counts = *summary.mutable_depth_counts();
  const auto match = std::find_if(counts.begin(), counts.end(), [&](const wire::DepthCount& count) {
    return count.depth() == depth;
  });
  wire::DepthCount& count = match == counts.end() ? *counts.Add() : *match;
  count.set_depth(depth);
  count.set_position_count(add_position_counts(count.position_count(), position_count));
}

void add_component_sums(SumList& sums, std::span<const std::uint64_t> other_sums) {
  if (std::ssize(other_sums) > sums.size()) sums.Resize(static_cast<int>(other_sums.size()), 0);
  merge_component_sums({sums.mutable_data(), other_sums.size()}, other_sums);
}

std::span<const std::uint64_t> get_span(const SumList& sums) {
  return {sums.data(), static_cast<std::size_t>(sums.size())};
}

std::uint64_t merge_pruned_lengths(std::uint64_t left, std::uint64_t right) {
  return left == 0 || right == 0 ? left + right : std::min(left, right);
}

void append_interval(wire::IntervalList& list, const PrefixInterval& interval,
                     std::uint32_t value) {
  list.add_firsts(interval.first);
  list.add_lasts(interval.last);
  list.add_values(value);
}

std::uint64_t find_median(const google::protobuf::RepeatedField<std::uint32_t>& values) {
  std::vector<std::uint32_t> measured(values.begin(), values.end());
  std::erase(measured, 0);
  if (measured.empty()) return 1;
  const auto median = measured.begin() + std::ssize(measured) / 2;
  std::ranges::nth_element(measured, median);
  return *median;
}

void merge_summary(wire::RoundSummary& summary, const wire::RoundSummary& later) {
  add_sums(*summary.mutable_counters(), later.counters());
  add_sums(*summary.mutable_read_digests(), later.read_digests());
  add_sums(*summary.mutable_written_digests(), later.written_digests());
  add_sums(*summary.mutable_dropped_digests(), later.dropped_digests());
  add_sums(*summary.mutable_loaded_digests(), later.loaded_digests());
  add_sums(*summary.mutable_expected_digests(), later.expected_digests());
  summary.mutable_deliveries()->MergeFrom(later.deliveries());
  summary.set_source_checksum_error(summary.source_checksum_error() +
                                    later.source_checksum_error());
  summary.set_peak_memory_bytes(std::max(summary.peak_memory_bytes(), later.peak_memory_bytes()));
  for (const wire::DepthCount& count : later.depth_counts()) {
    add_depth_count(summary, count.depth(), count.position_count());
  }
  summary.set_unfinished_depth_count(
      std::max(summary.unfinished_depth_count(), later.unfinished_depth_count()));
  summary.set_uncounted_position_count(
      add_position_counts(summary.uncounted_position_count(), later.uncounted_position_count()));
  summary.set_representation_id(std::max(summary.representation_id(), later.representation_id()));
  summary.set_peak_frontier_size(
      std::max(summary.peak_frontier_size(), later.peak_frontier_size()));
  summary.set_table_load(std::max(summary.table_load(), later.table_load()));
  summary.set_min_capacity_bytes(
      std::max(summary.min_capacity_bytes(), later.min_capacity_bytes()));
  summary.set_thread_wait_microseconds(
      std::max(summary.thread_wait_microseconds(), later.thread_wait_microseconds()));
  summary.set_min_pruned_length(
      merge_pruned_lengths(summary.min_pruned_length(), later.min_pruned_length()));
  add_component_sums(*summary.mutable_component_sums(), get_span(later.component_sums()));
  if (later.has_optimal_solutions())
    *summary.mutable_optimal_solutions() = later.optimal_solutions();
  if (later.has_bound_plan()) *summary.mutable_bound_plan() = later.bound_plan();
  if (later.has_seeds()) summary.set_has_seeds(true);
  if (later.exceeds_position_limit()) summary.set_exceeds_position_limit(true);
  if (!summary.has_representation_error() && later.has_representation_error()) {
    *summary.mutable_representation_error() = later.representation_error();
  }
  summary.mutable_link_milliseconds()->MergeFrom(later.link_milliseconds());
  summary.mutable_disk_capacity_bytes()->MergeFrom(later.disk_capacity_bytes());
  summary.mutable_disk_used_bytes()->MergeFrom(later.disk_used_bytes());
  summary.mutable_storage_bytes()->MergeFrom(later.storage_bytes());
  summary.set_run_bytes(summary.run_bytes() + later.run_bytes());
  summary.mutable_retained_shares()->MergeFrom(later.retained_shares());
  summary.mutable_thread_speeds()->MergeFrom(later.thread_speeds());
  summary.mutable_processor_percents()->MergeFrom(later.processor_percents());
  summary.mutable_steal_percents()->MergeFrom(later.steal_percents());
  summary.mutable_thread_counts()->MergeFrom(later.thread_counts());
  summary.mutable_busy_microseconds()->MergeFrom(later.busy_microseconds());
  summary.mutable_expanded_counts()->MergeFrom(later.expanded_counts());
  summary.mutable_sealed_slots()->MergeFrom(later.sealed_slots());
  if (later.has_offers()) summary.mutable_offers()->MergeFrom(later.offers());
  if (later.has_unfinished_intervals())
    summary.mutable_unfinished_intervals()->MergeFrom(later.unfinished_intervals());
  summary.mutable_samples()->MergeFrom(later.samples());
  summary.mutable_reversion_samples()->MergeFrom(later.reversion_samples());
  summary.set_source_count(summary.source_count() + later.source_count());
  add_selected_keys(summary, get_span(later.selected_keys()), later.goal_delay());
  summary.mutable_added_members()->MergeFrom(later.added_members());
  summary.mutable_solution_keys()->MergeFrom(later.solution_keys());
  summary.mutable_retired_node_ids()->MergeFrom(later.retired_node_ids());
  summary.mutable_drained_slots()->MergeFrom(later.drained_slots());
  summary.mutable_draining_slots()->MergeFrom(later.draining_slots());
  summary.set_drain_round_count(std::max(summary.drain_round_count(), later.drain_round_count()));
  summary.mutable_total_counters()->MergeFrom(later.total_counters());
  summary.set_work_nanoseconds(summary.work_nanoseconds() + later.work_nanoseconds());
  summary.set_table_nanoseconds(summary.table_nanoseconds() + later.table_nanoseconds());
  summary.mutable_unit_prefixes()->MergeFrom(later.unit_prefixes());
  summary.mutable_unit_microseconds()->MergeFrom(later.unit_microseconds());
  summary.mutable_unit_record_bytes()->MergeFrom(later.unit_record_bytes());
  summary.mutable_unit_candidate_bytes()->MergeFrom(later.unit_candidate_bytes());
  summary.mutable_unit_neighbors()->MergeFrom(later.unit_neighbors());
  if (later.has_moves()) *summary.mutable_moves() = later.moves();
  summary.set_share_size(std::max(summary.share_size(), later.share_size()));
  summary.set_round_cost_percent(
      std::max(summary.round_cost_percent(), later.round_cost_percent()));
  summary.set_max_width(std::max(summary.max_width(), later.max_width()));
  summary.set_is_driver_idle(summary.is_driver_idle() || later.is_driver_idle());
  summary.set_copies_to_nodes(summary.copies_to_nodes() || later.copies_to_nodes());
  summary.set_keeps_third_copy(summary.keeps_third_copy() || later.keeps_third_copy());
  summary.set_requests_snapshot(summary.requests_snapshot() || later.requests_snapshot());
  summary.set_requests_suspension(summary.requests_suspension() || later.requests_suspension());
  summary.set_requests_checkpoint(summary.requests_checkpoint() || later.requests_checkpoint());
}

wire::RoundSummary take_driver_fields(wire::RoundSummary& summary) {
  wire::RoundSummary fields;
  fields.mutable_processor_percents()->Swap(summary.mutable_processor_percents());
  fields.mutable_steal_percents()->Swap(summary.mutable_steal_percents());
  fields.mutable_link_milliseconds()->Swap(summary.mutable_link_milliseconds());
  fields.mutable_disk_capacity_bytes()->Swap(summary.mutable_disk_capacity_bytes());
  fields.mutable_disk_used_bytes()->Swap(summary.mutable_disk_used_bytes());
  fields.mutable_unit_prefixes()->Swap(summary.mutable_unit_prefixes());
  fields.mutable_unit_microseconds()->Swap(summary.mutable_unit_microseconds());
  fields.mutable_unit_record_bytes()->Swap(summary.mutable_unit_record_bytes());
  fields.mutable_unit_candidate_bytes()->Swap(summary.mutable_unit_candidate_bytes());
  fields.mutable_unit_neighbors()->Swap(summary.mutable_unit_neighbors());
  return fields;
}

wire::RoundSummary extract_step_results(const wire::RoundSummary& summary) {
  wire::RoundSummary results;
  *results.mutable_counters() = summary.counters();
  *results.mutable_depth_counts() = summary.depth_counts();
  *results.mutable_component_sums() = summary.component_sums();
  *results.mutable_selected_keys() = summary.selected_keys();
  results.set_goal_delay(summary.goal_delay());
  results.set_unfinished_depth_count(summary.unfinished_depth_count());
  results.set_uncounted_position_count(summary.uncounted_position_count());
  results.set_min_pruned_length(summary.min_pruned_length());
  results.set_work_nanoseconds(summary.work_nanoseconds());
  return results;
}

void add_selected_keys(wire::RoundSummary& summary, std::span<const std::uint64_t> keys,
                       std::uint32_t goal_delay) {
  if (keys.empty()) return;
  if (summary.selected_keys().empty() || goal_delay < summary.goal_delay()) {
    summary.clear_selected_keys();
    summary.set_goal_delay(goal_delay);
  }
  if (goal_delay == summary.goal_delay())
    summary.mutable_selected_keys()->Add(keys.begin(), keys.end());
}

}  // namespace neroli

#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <utility>
#include <vector>

#include "search/labels/label_codec.h"
#include "search/runs/record_run.h"

namespace neroli::labels {

// Groups labels of any buckets by their prefixes, and encodes them. Not thread-safe.
template <typename Label>
class CandidateWriter {
 public:
  explicit CandidateWriter(const ColumnAutomaton& automaton)
      : layout_(automaton.get_layout()), encoder_(automaton) {}

  // Moves `labels` to new runs of `runs`, with one record per bucket.
  void write_labels(Buffer<Label>& labels, const PartitionMap& partition_map,
                    std::vector<OwnedRun>& runs) {
    group_labels(get_span(labels));
    RecordWriter writer(partition_map, runs);
    for (std::size_t index = 0; const auto& [prefix, group] : prefixes_) {
      group_.clear();
      encoder_.reset_dictionary();
      for (; index < offsets_[group]; ++index) {
        encoder_.add_states(group_.emplace_back(labels[sorted_indices_[index]]).states);
      }
      encoder_.write_labels(prefix, get_span(group_), writer);
    }
    writer.finish_runs();
    labels.clear();
  }

 private:
  // A counting sort, which leaves the end of each group in offsets_.
  void group_labels(std::span<const Label> labels) {
    groups_by_prefix_.clear();
    offsets_.clear();
    resize_buffer(label_groups_, labels.size());
    for (std::size_t index = 0; index < labels.size(); ++index) {
      const auto [entry, is_new] =
          groups_by_prefix_.try_emplace(layout_.compute_prefix(labels[index].key), offsets_.size());
      if (is_new) offsets_.push_back(0);
      ++offsets_[label_groups_[index] = entry->second];
    }
    prefixes_.assign(groups_by_prefix_.begin(), groups_by_prefix_.end());
    std::ranges::sort(prefixes_);
    for (std::uint32_t offset = 0; const auto& [prefix, group] : prefixes_) {
      offset += std::exchange(offsets_[group], offset);
    }
    resize_buffer(sorted_indices_, labels.size());
    for (std::size_t index = 0; index < labels.size(); ++index) {
      sorted_indices_[offsets_[label_groups_[index]]++] = index;
    }
  }

  const LabelLayout& layout_;
  LabelEncoder encoder_;
  boost::unordered_flat_map<KeyWord, std::uint32_t> groups_by_prefix_;
  std::vector<std::pair<KeyWord, std::uint32_t>> prefixes_;  // The same entries, ascending.
  std::vector<std::uint32_t> offsets_;                       // By group.
  Buffer<std::uint32_t> label_groups_;
  Buffer<std::uint32_t> sorted_indices_;
  Buffer<Label> group_;
};

}  // namespace neroli::labels

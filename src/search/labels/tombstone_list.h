#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "search/labels/label_table.h"
#include "search/labels/payload_bytes.h"
#include "search/runs/record_run.h"

namespace neroli::labels {

// The keys of one bucket's retired records, for as long as a candidate can arrive for them. The
// payload is a sequence of groups, the oldest first: the last step that needs the group (8 bytes),
// the number of keys (4 bytes) and the keys. Not thread-safe.
template <typename Label>
class TombstoneList {
 public:
  using Key = typename Label::Key;

  // `payload` must stay valid until encode_keys returns.
  void load_keys(std::string_view payload) {
    payload_ = payload;
    added_keys_.clear();
    max_added_depth_ = -1;
  }
  // One label of the record gives no position more than `max_depth`, relative to the step.
  void add_key(Key key, int max_depth) {
    added_keys_.push_back(key);
    max_added_depth_ = std::max(max_added_depth_, max_depth);
  }

  // Removes the labels of `table` that have a loaded key. Precondition: `indices` includes them.
  void remove_labels(LabelTable<Label>& table, std::span<const LabelIndex> indices) {
    if (indices.empty() || payload_.empty()) return;
    constexpr std::size_t kFilterSlotsPerLabel = 64;
    const std::size_t slot_count = std::bit_ceil(kFilterSlotsPerLabel * indices.size());
    const int shift = std::countl_zero(slot_count) + 1;
    resize_buffer(filter_, slot_count);
    bool* const filter = filter_.data();
    std::fill_n(filter, slot_count, false);
    for (const LabelIndex index : indices)
      filter[hash_key(table.labels[index].key) >> shift] = true;
    for (std::string_view groups = payload_; !groups.empty();) {
      const std::string_view keys = take_group(groups).keys;

      for (std::size_t index = 0; index < keys.size() / sizeof(Key); ++index) {
        const Key key = load_value<Key>(keys, index);
        if (!filter[hash_key(key) >> shift]) [[likely]]
          continue;
        table.visit_record(key, [&](LabelIndex label) { table.is_removed[label] = true; });
      }
    }
  }

  // Appends the record for the steps after `step` to `writer`, unless it is empty.
  void write_keys(KeyWord prefix, std::uint64_t step, int max_freed_diameter,
                  RecordWriter& writer) {
    for (std::string_view groups = payload_;
         !groups.empty() && take_group(groups).last_step <= step;) {
      payload_ = groups;
    }
    added_group_.clear();
    if (!added_keys_.empty()) {
      // docs/lane-labels.md derives the last step in which a candidate can arrive.
      append_value(added_group_, step + (max_added_depth_ + 1) + std::max(1, max_freed_diameter));
      append_value(added_group_, static_cast<std::uint32_t>(added_keys_.size()));
      append_values(added_group_, get_span(added_keys_));
    }
    if (!payload_.empty() || !added_group_.empty())
      writer.append_record(prefix, payload_, added_group_);
  }

 private:
  struct Group {
    std::uint64_t last_step;
    std::string_view keys;
  };

  static Group take_group(std::string_view& groups) {
    const auto last_step = take_value<std::uint64_t>(groups);
    const std::size_t key_count = take_value<std::uint32_t>(groups);
    return {last_step, take_bytes(groups, key_count * sizeof(Key))};
  }

  std::string_view payload_;
  Buffer<Key> added_keys_;
  int max_added_depth_ = -1;
  Buffer<bool> filter_;
  std::string added_group_;
};

}  // namespace neroli::labels

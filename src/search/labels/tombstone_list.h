#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "search/labels/label_table.h"
#include "search/labels/payload_bytes.h"

namespace neroli::labels {

// The keys of one bucket's retired records, for as long as a candidate can arrive for them. The
// payload is a sequence of groups in ascending order of their last steps: the last step that needs
// the group (8 bytes), the number of keys (4 bytes) and the keys. Not thread-safe.
template <typename Label>
class TombstoneList {
 public:
  using Key = typename Label::Key;

  // `payload` must stay valid until encode_keys returns.
  void load_keys(std::string_view payload) {
    payload_ = payload;
    added_keys_.clear();
  }
  void add_key(Key key) { added_keys_.push_back(key); }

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

  // Returns the payload for the steps after `step`, in which the added keys last for `lifetime`
  // steps. The result is valid until the next call.
  std::string_view encode_keys(std::uint64_t step, std::uint64_t lifetime) {
    for (std::string_view groups = payload_;
         !groups.empty() && take_group(groups).last_step <= step;) {
      payload_ = groups;
    }
    if (added_keys_.empty()) return payload_;
    output_ = payload_;
    append_value(output_, step + lifetime);
    append_value(output_, static_cast<std::uint32_t>(added_keys_.size()));
    append_values(output_, get_span(added_keys_));
    return output_;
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
  Buffer<bool> filter_;
  std::string output_;
};

}  // namespace neroli::labels

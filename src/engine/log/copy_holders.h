#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

// The other machines that are known to hold one log entry. The confirmed ones come first. The rest
// may have lost it since.
class CopyHolders {
 public:
  // Makes `holder_id` the first, and keeps at most `max_count`. Precondition: max_count > 0.
  void confirm_holder(NodeId holder_id, std::size_t max_count) {
    invalidate_holder(holder_id);
    std::erase(ids_, holder_id);
    ids_.insert(ids_.begin(), holder_id);
    ids_.resize(std::min(ids_.size(), max_count));
    confirmed_count_ = std::min(confirmed_count_ + 1, max_count);
  }
  // Returns false unless `holder_id` is a holder.
  bool invalidate_holder(NodeId holder_id) {
    const auto holder = std::ranges::find(ids_, holder_id);
    if (holder == ids_.end()) return false;
    if (holder - ids_.begin() < std::ssize(get_confirmed_ids())) --confirmed_count_;
    std::rotate(holder, holder + 1, ids_.end());
    return true;
  }
  void invalidate_all() { confirmed_count_ = 0; }

  [[nodiscard]] const std::vector<NodeId>& get_ids() const { return ids_; }
  [[nodiscard]] std::span<const NodeId> get_confirmed_ids() const {
    return std::span(ids_).first(confirmed_count_);
  }

 private:
  std::vector<NodeId> ids_;
  std::size_t confirmed_count_ = 0;
};

}  // namespace neroli

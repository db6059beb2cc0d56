#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <span>
#include <vector>

namespace neroli {

// Row-major cell index: row * column_count + column.
using CellIndex = std::uint16_t;

// An immutable list of cells that stores a single one without an allocation. The goals of a puzzle
// can have 255,000 such lists, which would take 56 bytes each as vectors.
class AnchorList {
 public:
  using value_type = CellIndex;
  using const_iterator = const CellIndex*;

  AnchorList() = default;
  AnchorList(std::initializer_list<CellIndex> cells) : AnchorList(std::span(cells)) {}
  explicit AnchorList(std::span<const CellIndex> cells) : has_one_cell_(cells.size() == 1) {
    if (has_one_cell_) only_cell_ = cells[0];
    if (cells.size() > 1)
      cells_ = std::make_unique<std::vector<CellIndex>>(cells.begin(), cells.end());
  }
  AnchorList(const AnchorList& other) : AnchorList(std::span(other.begin(), other.size())) {}
  AnchorList(AnchorList&& other) noexcept = default;
  AnchorList& operator=(const AnchorList& other) {
    if (this != &other) *this = AnchorList(other);
    return *this;
  }
  AnchorList& operator=(AnchorList&& other) noexcept = default;
  ~AnchorList() = default;

  [[nodiscard]] std::size_t size() const {
    return cells_ ? cells_->size() : static_cast<std::size_t>(has_one_cell_);
  }
  [[nodiscard]] const_iterator begin() const { return cells_ ? cells_->data() : &only_cell_; }
  [[nodiscard]] const_iterator end() const { return begin() + size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] CellIndex front() const { return *begin(); }
  CellIndex operator[](std::size_t index) const { return begin()[index]; }

  bool operator==(const AnchorList& other) const { return std::ranges::equal(*this, other); }
  bool operator<(const AnchorList& other) const {
    return std::ranges::lexicographical_compare(*this, other);
  }

 private:
  std::unique_ptr<std::vector<CellIndex>> cells_;  // Null unless there are several.
  bool has_one_cell_ = false;
  CellIndex only_cell_ = 0;
};

}  // namespace neroli

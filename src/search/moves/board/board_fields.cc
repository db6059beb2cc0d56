// Chooses the code of each class of a BoardLayout.

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "search/moves/board/board_layout.h"

namespace neroli {
namespace {

// A bitmap with more free cells than the first is split into fields with as many cells as the
// second.
constexpr int kMaxBitmapWidth = 48;
constexpr std::size_t kSplitBitmapWidth = 21;

// The bitmaps of a bit-sliced layout have a bit for every anchor, whatever the free cell count.
constexpr int kUnboundedCellCount = 1 << 20;

// Above this many pieces, a sorted list costs more per successor than a bitmap.
constexpr std::size_t kMaxFastListLength = 4;

int get_rank_width(std::size_t value_count) {
  return static_cast<int>(std::bit_width(value_count - 1));
}

// Sets the cells of the class's bitmap fields and returns their widths.
std::vector<int> plan_bitmap(BoardClass& board_class, int free_cell_count) {
  // The other cells of a piece follow its anchor, so the last free cells are never anchors.
  const int max_width = free_cell_count + 1 - static_cast<int>(board_class.shape.offsets.size());
  const std::span<const int> bits = board_class.anchor_bits;
  const std::size_t field_cell_count =
      free_cell_count <= kMaxBitmapWidth ? bits.size() : kSplitBitmapWidth;
  std::vector<int> widths;
  for (std::size_t first = 0; first < bits.size(); first += field_cell_count) {
    const auto field_bits = bits.subspan(first, std::min(field_cell_count, bits.size() - first));
    BitmapField& bitmap = board_class.bitmap_fields.emplace_back();
    for (const int bit : field_bits) bitmap.cells.set_bit(bit);
    widths.push_back(std::min(max_width, static_cast<int>(field_bits.size())));
  }
  return widths;
}

std::vector<int> plan_rank_list(const BoardClass& board_class) {
  std::vector<int> widths(board_class.piece_indices.size(),
                          get_rank_width(board_class.anchor_bits.size()));
  return widths;
}

// Returns the width of as many last classes as have at most 2^kMinUnhashedBitCount arrangements
// while the others stay. The order of the pieces and the empty cells determines an arrangement.
int count_unhashed_bits(const BoardLayout& layout,
                        const std::vector<std::vector<int>>& class_widths) {
  std::uint64_t symbol_count = layout.count_empty_cells();
  std::uint64_t order_count = 1;
  int bit_count = 0;
  for (std::size_t index = class_widths.size(); index-- > 0;) {
    for (std::size_t count = 1; count <= layout.classes[index].piece_indices.size(); ++count) {
      order_count = order_count * ++symbol_count / count;
      if (order_count >> kMinUnhashedBitCount != 0)
        return std::max(bit_count, kMinUnhashedBitCount);
    }
    bit_count += std::reduce(class_widths[index].begin(), class_widths[index].end());
  }
  return bit_count;
}

KeyPacking pack_classes(const BoardLayout& layout,
                        const std::vector<std::vector<int>>& class_widths, int word_bit_limit) {
  std::vector<int> widths;
  for (const std::vector<int>& field_widths : class_widths) {
    widths.insert(widths.end(), field_widths.begin(), field_widths.end());
  }
  return layout.is_bit_sliced
             ? pack_rotated_fields(widths, word_bit_limit)
             : pack_fields(widths, word_bit_limit, count_unhashed_bits(layout, class_widths));
}

// Chooses the shorter of a rank list and a bitmap for each class, and returns its field widths.
std::vector<std::vector<int>> choose_short_codes(BoardLayout& layout) {
  auto free_cell_count = static_cast<int>(layout.floor.count_bits());
  std::vector<std::vector<int>> widths;
  for (BoardClass& board_class : layout.classes) {
    widths.push_back(plan_rank_list(board_class));
    if (board_class.piece_indices.size() > 1) {
      const std::vector<int> bitmap_widths =
          plan_bitmap(board_class, layout.is_bit_sliced ? kUnboundedCellCount : free_cell_count);
      if (std::reduce(bitmap_widths.begin(), bitmap_widths.end()) <
          std::reduce(widths.back().begin(), widths.back().end())) {
        widths.back() = bitmap_widths;
      } else {
        board_class.bitmap_fields.clear();
      }
    }
    free_cell_count -=
        static_cast<int>(board_class.piece_indices.size() * board_class.shape.offsets.size());
  }
  return widths;
}

// Replaces bitmaps by the faster rank lists where the key has spare bits.
void prefer_rank_lists(BoardLayout& layout, std::vector<std::vector<int>>& widths,
                       int word_bit_limit) {
  // The last class keeps its shorter code, because dense low bits make the gaps in a run small.
  const std::size_t word_count = pack_classes(layout, widths, word_bit_limit).word_count;
  for (std::size_t index = 0; index + 1 < widths.size(); ++index) {
    BoardClass& board_class = layout.classes[index];
    if (board_class.bitmap_fields.empty() ||
        board_class.piece_indices.size() > kMaxFastListLength) {
      continue;
    }
    std::vector<int> bitmap_widths = std::exchange(widths[index], plan_rank_list(board_class));
    if (pack_classes(layout, widths, word_bit_limit).word_count == word_count) {
      board_class.bitmap_fields.clear();
    } else {
      widths[index] = std::move(bitmap_widths);
    }
  }
}

// Gives the last class an empty-cell list if it can have one, and the key then has fewer words.
void prefer_empty_cell_list(BoardLayout& layout, std::vector<std::vector<int>>& widths,
                            int word_bit_limit) {
  BoardClass& board_class = layout.classes.back();
  const std::size_t empty_cell_count = layout.count_empty_cells();
  if (board_class.piece_indices.size() == 1 || board_class.shape.offsets.size() > 1 ||
      board_class.anchors != layout.floor || empty_cell_count == 0)
    return;
  std::vector<std::vector<int>> new_widths = widths;
  new_widths.back().assign(empty_cell_count, get_rank_width(board_class.anchor_bits.size()));
  if (pack_classes(layout, new_widths, word_bit_limit).word_count <
      pack_classes(layout, widths, word_bit_limit).word_count) {
    widths = std::move(new_widths);
    board_class.bitmap_fields.clear();
    board_class.empty_cell_fields.resize(empty_cell_count);
  }
}

// Adds the cells between the anchors if that takes no more bits: a shift then decodes a rank.
void fill_anchor_gaps(BoardClass& board_class) {
  std::vector<int>& bits = board_class.anchor_bits;
  const std::size_t bit_count = bits.back() - bits.front() + 1;
  if (get_rank_width(bit_count) > get_rank_width(bits.size())) return;
  bits.resize(bit_count);
  std::iota(bits.begin(), bits.end(), int{bits.front()});
  for (const int bit : bits) board_class.anchors.set_bit(bit);
}

}  // namespace

void assign_key_fields(BoardLayout& layout, int word_bit_limit) {
  std::vector<std::vector<int>> widths = choose_short_codes(layout);
  if (!layout.has_groups) prefer_empty_cell_list(layout, widths, word_bit_limit);
  if (!layout.is_bit_sliced) prefer_rank_lists(layout, widths, word_bit_limit);
  const KeyPacking packing = pack_classes(layout, widths, word_bit_limit);
  layout.key_word_count = packing.word_count;
  layout.prefix_hash = packing.prefix_hash;
  auto field = packing.fields.begin();
  for (BoardClass& board_class : layout.classes) {
    for (BitmapField& bitmap : board_class.bitmap_fields) bitmap.field = *field++;
    for (KeyField& empty_cell_field : board_class.empty_cell_fields) empty_cell_field = *field++;
    if (!board_class.bitmap_fields.empty() || !board_class.empty_cell_fields.empty()) continue;
    if (!layout.is_bit_sliced) fill_anchor_gaps(board_class);
    while (board_class.rank_fields.size() < board_class.piece_indices.size()) {
      board_class.rank_fields.push_back(*field++);
    }
  }
}

}  // namespace neroli

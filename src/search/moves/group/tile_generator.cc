// A key has one field per tile, with the rank of its cell. The generator does not decode it: it
// finds the empty cell, and the tile on a cell, with arithmetic on all fields at once.

#include "search/moves/group/tile_generator.h"

#include <algorithm>
#include <bit>

#include "search/keys/duplicate_filter.h"
#include "search/keys/key_buffer.h"

namespace neroli {
namespace {

// More tiles have fields of five bits, which exceed one word.
constexpr std::size_t kMaxTileCellCount = 16;

class TileGenerator final : public MoveGenerator {
 public:
  TileGenerator(const BoardLayout& layout, const GroupTables& tables)
      : field_mask_(layout.classes.front().rank_fields.front().value_mask),
        field_width_(std::popcount(field_mask_)) {
    for (const BoardClass& board_class : layout.classes)
      low_bits_ |= KeyWord{1} << board_class.rank_fields.front().shift;
    const GroupTables::Class& tile = tables.classes.front();
    for (std::size_t rank = 0; rank < tile.cell_by_rank.size(); ++rank) {
      all_ranks_ ^= rank;
      lines_[0][rank] = create_line(tables, rank, {kLeft, kRight});
      lines_[1][rank] = create_line(tables, rank, {kDown, kUp});
    }
    for (const GroupTables::GoalTest& goal : tables.goals) add_goal(layout, tables, goal);
    // An empty result must be followed by padding too.
    goal_keys_.reserve_words(0);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  [[nodiscard]] bool can_omit_successors() const override { return true; }
  void set_previous_depth(const DuplicateFilter* filter) override { previous_depth_ = filter; }

  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      KeyWord ranks = keys[index];
      for (int shift = 8 * field_width_; shift >= field_width_; shift /= 2) ranks ^= ranks >> shift;
      empty_ranks_[index] = (ranks & field_mask_) ^ all_ranks_;
    }
    goal_keys_.clear();
    for (std::size_t index = 0; !goals_.empty() && index < keys.size(); ++index) {
      if (is_goal(keys[index], empty_ranks_[index]))
        goal_keys_.append_words(keys.subspan(index, 1));
    }
    return goal_keys_.get_words();
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    find_goal_keys(keys);
    successors_.clear();
    for (const Lines& lines : lines_) {
      KeyWord* const first = successors_.reserve_words(keys.size() * kMaxTileCellCount);
      std::size_t count = write_successors(keys, lines, first);
      if (previous_depth_ != nullptr) count = remove_known_lines({first, count}, keys.size());
      successors_.commit_words(count);
    }
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  static constexpr std::size_t kMaxBatchSize = 512;

  // The step of one tile toward the empty cell.
  struct Step {
    KeyWord source_ranks = 0;  // Its rank, in every field.
    KeyWord rank_change = 0;
    KeyWord chain_mask = 0;  // All bits if the tile of the previous step moves too, or else 0.
  };
  // The moves along one axis, for one empty cell.
  using Line = std::vector<Step>;
  using Lines = std::array<Line, kMaxTileCellCount>;  // By the rank of the empty cell.

  // Bit r of a set stands for rank r.
  struct TileGoal {
    std::uint32_t empty_ranks = 0;
    std::vector<std::pair<int, std::uint32_t>> ranks_by_shift;
  };

  [[nodiscard]] Line create_line(const GroupTables& tables, std::size_t empty_rank,
                                 std::array<Direction, 2> directions) const {
    const GroupTables::Class& tile = tables.classes.front();
    Line line;
    for (const Direction direction : directions) {
      const GroupTables::Anchor* target = &tile.anchors[tile.cell_by_rank[empty_rank]];
      for (KeyWord chain_mask = 0; ((target->steps >> direction) & 1) != 0;
           chain_mask = ~KeyWord{0}) {
        const GroupTables::Anchor* source = target + tables.step_distances[direction];
        line.push_back({source->rank * low_bits_, static_cast<KeyWord>(source->rank ^ target->rank),
                        chain_mask});
        target = source;
      }
    }
    return line;
  }

  void add_goal(const BoardLayout& layout, const GroupTables& tables,
                const GroupTables::GoalTest& test) {
    const std::vector<CellIndex>& cells = tables.classes.front().cell_by_rank;
    TileGoal& goal = goals_.emplace_back();
    for (std::size_t rank = 0; rank < cells.size(); ++rank) {
      std::array<std::uint64_t, 1> zones{};
      tables.zones.add_cell(cells[rank], zones);
      if ((test.empty_zones[0] & ~zones[0]) == 0) goal.empty_ranks |= 1U << rank;
    }
    for (const auto& [pieces, anchors, field, class_index] : test.placements) {
      auto& [shift, ranks] = goal.ranks_by_shift.emplace_back();
      shift = layout.classes[class_index].rank_fields.front().shift;
      for (std::size_t rank = 0; rank < cells.size(); ++rank) {
        if (anchors[cells[rank]]) ranks |= 1U << rank;
      }
    }
  }

  [[nodiscard]] bool is_goal(KeyWord key, KeyWord empty_rank) const {
    const auto is_placed = [&](const auto& placement) {
      return ((placement.second >> ((key >> placement.first) & field_mask_)) & 1) != 0;
    };
    return std::ranges::any_of(goals_, [&](const TileGoal& goal) {
      return std::ranges::all_of(goal.ranks_by_shift, is_placed) &&
             ((goal.empty_ranks >> empty_rank) & 1) != 0;
    });
  }

  // Returns the number of successors. Sets their parent_indices_.
  std::size_t write_successors(std::span<const KeyWord> keys, const Lines& lines, KeyWord* output) {
    const KeyWord low_bits = low_bits_;
    const int high_shift = field_width_ - 1;
    std::size_t count = 0;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const KeyWord key = keys[index];
      KeyWord change = 0;
      for (const Step& step : lines[empty_ranks_[index]]) {
        // The tile's field is the lowest that borrows, because only it is 0.
        const KeyWord difference = key ^ step.source_ranks;
        const KeyWord borrows = (((difference - low_bits) & ~difference) >> high_shift) & low_bits;
        change = (change & step.chain_mask) ^ ((borrows & -borrows) * step.rank_change);
        parent_indices_[count] = static_cast<std::uint16_t>(index);
        output[count++] = key ^ change;
      }
    }
    return count;
  }

  // The positions that differ only in the empty cell's offset on one line are mutual neighbors. So
  // if one has the previous depth, none has the next one. Returns the number of other successors.
  std::size_t remove_known_lines(std::span<KeyWord> successors, std::size_t key_count) {
    tested_keys_.clear();
    tested_keys_.append_words(successors);
    KeyWord* const known_indices = known_indices_.reserve_words(successors.size());
    const std::size_t known_count =
        previous_depth_->remove_known_keys(tested_keys_.get_words(), known_indices);
    std::fill_n(is_kept_.begin(), key_count, 1);
    for (const KeyWord index : std::span(known_indices, known_count))
      is_kept_[parent_indices_[index]] = 0;
    std::size_t count = 0;
    for (std::size_t index = 0; index < successors.size(); ++index) {
      successors[count] = successors[index];
      count += is_kept_[parent_indices_[index]];
    }
    return count;
  }

  KeyWord field_mask_;
  int field_width_;
  KeyWord low_bits_ = 0;   // Of all fields.
  KeyWord all_ranks_ = 0;  // Their XOR.
  std::array<Lines, 2> lines_;
  std::vector<TileGoal> goals_;
  const DuplicateFilter* previous_depth_ = nullptr;

  std::array<std::uint16_t, kMaxBatchSize> empty_ranks_{};
  std::array<std::uint16_t, kMaxBatchSize> is_kept_{};
  std::array<std::uint16_t, kMaxBatchSize * kMaxTileCellCount> parent_indices_{};
  KeyBuffer tested_keys_;
  KeyBuffer known_indices_;
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_tile_generator(const BoardLayout& layout,
                                                     const GroupTables& tables) {
  const auto is_numbered_tile = [&](const BoardClass& board_class) {
    const BoardClass& first = layout.classes.front();
    return board_class.identical_pieces.count == 1 && board_class.shape.offsets.size() == 1 &&
           board_class.anchors == layout.floor && !board_class.has_non_stop_anchors &&
           board_class.horizontal.edges == first.horizontal.edges &&
           board_class.vertical.edges == first.vertical.edges;
  };
  if (!tables.is_push || layout.key_word_count > 1 || layout.count_empty_cells() != 1 ||
      !std::ranges::all_of(layout.classes, is_numbered_tile))
    return nullptr;
  return std::make_unique<TileGenerator>(layout, tables);
}

}  // namespace neroli

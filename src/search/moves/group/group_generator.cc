#include "search/moves/group/group_generator.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>
#include <utility>

#include "puzzle/definition.h"
#include "puzzle/rule_keys.h"
#include "search/keys/key_buffer.h"
#include "search/moves/group/move_cache.h"
#include "search/moves/group/zone_set.h"

namespace neroli {
namespace {

template <std::size_t kWordCount>
class GroupGenerator final : public MoveGenerator {
 public:
  GroupGenerator(const BoardLayout& layout, const GroupTables& tables)
      : layout_(layout),
        tables_(tables),
        fields_(layout.key_word_count),
        occupants_(tables.zones.get_zone_count()),
        visit_stamps_(2 * kMaxCellCount),
        path_ends_(kMaxCellCount + 1) {
    for (std::size_t index = 0; index < tables.classes.size(); ++index) {
      const GroupTables::Class& table = tables.classes[index];
      pieces_.insert(pieces_.end(), table.pieces.count,
                     {table.anchors.data(), table.covered_zones->data(),
                      table.pocket_zones.empty() ? nullptr : table.pocket_zones.data(), index});
      has_plain_keys_ &= !table.has_sorted_list;
    }
    for (std::size_t zone = 0; zone < occupants_.size(); ++zone) all_zones_.add_zone(zone);
    if (!tables.is_push && std::ranges::any_of(layout.classes, &BoardClass::has_non_stop_anchors))
      move_cache_.emplace();
    // An empty result must be followed by padding too.
    successors_.reserve_words(0);
    goal_keys_.reserve_words(0);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  void set_successor_sink(std::size_t word_limit, const SuccessorSink& sink) override {
    successor_word_limit_ = word_limit;
    successor_sink_ = sink;
  }
  [[nodiscard]] std::size_t get_max_pass_move_count() const override { return 1; }

  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    const auto is_needed = [&](std::span<const KeyWord> key) { return can_be_goal(key); };
    visit_positions(keys, is_needed, [] {});
    return goal_keys_.get_words();
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    successors_.clear();
    const auto accept_key = [](std::span<const KeyWord> /*key*/) { return true; };
    if (tables_.is_push) {
      visit_positions(keys, accept_key, [&] { add_pushes(); });
    } else {
      visit_positions(keys, accept_key, [&] { add_carries(); });
    }
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  using Zones = ZoneSet<kWordCount>;

  static constexpr std::size_t kMaxBatchSize = 1024;
  static constexpr std::size_t kMaxCellCount = 64 * Bitboard::kMaxWordCount;
  // A group's ID has the class and the anchor of each member. The open directions precede them, and
  // spread the entries of one placement over several buckets.
  static constexpr int kMemberIdWidth = std::bit_width((kMaxPieceCount + 1) * kMaxCellCount);
  static constexpr std::size_t kMaxCachedMemberCount =
      (64 - kStepDirections.size()) / kMemberIdWidth;

  struct Piece {
    const GroupTables::Anchor* anchors = nullptr;
    const std::uint64_t* covered_zones = nullptr;
    const std::uint64_t* pocket_zones = nullptr;  // Null if it carries nothing.
    std::size_t class_index = 0;
    std::ptrdiff_t anchor = 0;  // In the current position.

    [[nodiscard]] const GroupTables::Anchor& get_anchor(int distance = 0) const {
      return anchors[anchor + distance];
    }
    [[nodiscard]] Zones get_zones(int distance = 0) const {
      return Zones::load_element(covered_zones, anchor + distance);
    }
  };
  using Members = std::span<Piece* const>;

  // A translation of a group that its path search has reached.
  struct PathEnd {
    int distance = 0;
    unsigned directions = 0;  // In which the metric lets the move continue.
  };

  // Decodes each key that satisfies `is_needed`, tests the goals, and calls `visit`.
  void visit_positions(std::span<const KeyWord> keys, const auto& is_needed, const auto& visit) {
    goal_keys_.clear();
    for (const std::size_t size = fields_.size(); !keys.empty(); keys = keys.subspan(size)) {
      if (!is_needed(keys.first(size))) continue;
      decode_key(keys.first(size));
      if (is_goal()) goal_keys_.append_words(keys.first(size));
      visit();
    }
  }

  void decode_key(std::span<const KeyWord> key) {
    fields_[0] = key[0];
    if (key.size() > 1) {
      std::ranges::copy(key, fields_.begin());
      layout_.prefix_hash.toggle_hash(fields_);
    }
    Piece* piece = pieces_.data();
    Zones covered_zones;
    const auto place_piece = [&](CellIndex anchor) {
      piece->anchor = anchor;
      covered_zones |= piece++->get_zones();
    };
    const GroupTables::Class* table = tables_.classes.data();
    for (const BoardClass& board_class : layout_.classes) {
      const CellIndex* cells = table++->cell_by_rank.data();
      for (const KeyField& field : board_class.rank_fields)
        place_piece(cells[field.read_value(fields_)]);
      for (const BitmapField& bitmap : board_class.bitmap_fields) {
        for (KeyWord bits = bitmap.field.read_value(fields_); bits != 0; bits &= bits - 1)
          place_piece(cells[std::countr_zero(bits)]);
        cells += std::bit_width(bitmap.field.value_mask);
      }
    }
    covered_zones_ = covered_zones;
  }

  // Tests only the placements that need no decoding of `key`.
  [[nodiscard]] bool can_be_goal(std::span<const KeyWord> key) const {
    const auto can_be_placed = [&](const GroupTables::GoalTest::Placement& placement) {
      const std::vector<CellIndex>& cells = tables_.classes[placement.class_index].cell_by_rank;
      return !placement.field || placement.anchors[cells[placement.field->read_value(key)]];
    };
    return std::ranges::any_of(tables_.goals, [&](const GroupTables::GoalTest& goal) {
      return std::ranges::all_of(goal.placements, can_be_placed);
    });
  }

  [[nodiscard]] bool is_goal() const {
    const auto is_placed = [&](const GroupTables::GoalTest::Placement& placement) {
      return std::ranges::any_of(placement.pieces, [&](std::size_t index) {
        return placement.anchors[pieces_[index].anchor];
      });
    };
    return std::ranges::any_of(tables_.goals, [&](const GroupTables::GoalTest& goal) {
      return std::ranges::all_of(goal.placements, is_placed) &&
             !covered_zones_.intersects(Zones::load_element(goal.empty_zones.data(), 0));
    });
  }

  // Returns the directions in which `piece` has a step that enters none of `obstacles`.
  [[nodiscard]] unsigned find_open_directions(const Piece& piece, const Zones& obstacles) const {
    const unsigned steps = piece.get_anchor().steps;
    unsigned directions = 0;
    for (const Direction direction : kStepDirections) {
      const int distance =
          tables_.step_distances[direction] * static_cast<int>((steps >> direction) & 1);
      directions |= static_cast<unsigned>(!piece.get_zones(distance).intersects(obstacles))
                    << direction;
    }
    return directions & steps;
  }

  void add_carries() {
    for (Piece& piece : pieces_) {
      const Zones obstacles = covered_zones_ & ~piece.get_zones();
      const Zones pocket = piece.pocket_zones == nullptr
                               ? Zones{}
                               : Zones::load_element(piece.pocket_zones, piece.anchor);
      const unsigned directions = find_open_directions(piece, obstacles & ~pocket);
      if (directions == 0) continue;
      add_cached_moves(std::array{&piece}, obstacles, directions);
      if (obstacles.intersects(pocket)) add_carried_groups(piece, pocket, obstacles, directions);
    }
  }

  void add_carried_groups(Piece& carrier, const Zones& pocket, const Zones& obstacles,
                          unsigned directions) {
    std::array<Piece*, kMaxCarriedPieceCount + 1> candidates{};
    std::size_t candidate_count = 0;
    for (Piece& piece : pieces_) {
      candidates[candidate_count] = &piece;
      candidate_count += piece.get_zones().intersects(~pocket) ? 0 : 1;
    }
    members_[0] = &carrier;
    for (unsigned subset = 1; subset >> candidate_count == 0; ++subset) {
      Zones other_zones = obstacles;
      std::size_t count = 1;
      for (unsigned bits = subset; bits != 0; bits &= bits - 1) {
        members_[count] = candidates[std::countr_zero(bits)];
        other_zones = other_zones & ~members_[count++]->get_zones();
      }
      add_cached_moves(Members(members_.data(), count), other_zones, directions);
    }
  }

  // Some member of a pushed group enters an empty zone, and each other one pushes a member. So the
  // pushers are found backward from the empty zones.
  void add_pushes() {
    for (Piece& piece : pieces_)
      piece.get_zones().visit_zones([&](std::size_t zone) { occupants_[zone] = &piece; });
    for (const Direction direction : kStepDirections) {
      Zones untested_zones = covered_zones_;
      Zones pending_zones = find_entering_zones(all_zones_ & ~covered_zones_, direction);
      while (pending_zones.intersects(untested_zones)) {
        Piece& pusher = *occupants_[(pending_zones & untested_zones).find_first_zone()];
        untested_zones = untested_zones & ~pusher.get_zones();
        if (add_pushed_group(pusher, direction))
          pending_zones |= find_entering_zones(pusher.get_zones(), direction);
      }
    }
  }

  [[nodiscard]] Zones find_entering_zones(const Zones& zones, Direction direction) const {
    Zones sources;
    zones.visit_zones([&](std::size_t zone) {
      sources |= Zones::load_element(tables_.entering_zones.data(),
                                     (zone * kStepDirections.size()) + direction);
    });
    return sources;
  }

  // Returns false if `pusher` or a piece that it pushes has no step in `direction`.
  bool add_pushed_group(Piece& pusher, Direction direction) {
    const int distance = tables_.step_distances[direction];
    Zones obstacles = covered_zones_ & ~pusher.get_zones();
    members_[0] = &pusher;
    std::size_t count = 1;
    // In a chain, each member pushes the next one, so the last one pushes all back.
    bool is_chain = true;
    for (std::size_t index = 0; index < count; ++index) {
      if (((members_[index]->get_anchor().steps >> direction) & 1) == 0) return false;
      const Zones next_zones = members_[index]->get_zones(distance);
      while (next_zones.intersects(obstacles)) {
        members_[count] = occupants_[(next_zones & obstacles).find_first_zone()];
        obstacles = obstacles & ~members_[count++]->get_zones();
      }
      is_chain &= count <= index + 2 && (index == 0 || !next_zones.intersects(pusher.get_zones()));
    }
    const Members members(members_.data(), count);
    if (!is_chain && !is_canonical_push(members, distance)) return true;
    if (tables_.next_directions[direction] == 0) {
      if (ends_on_stops(members, distance)) append_successor(members, distance);
    } else {
      add_moves(members, obstacles, 1U << direction);
    }
    return true;
  }

  // Returns true if some member pushes all back, and no earlier piece pushes the same members.
  static bool is_canonical_push(Members members, int distance) {
    // Returns the zones of the members that push `piece`, directly or not, itself included.
    const auto find_pusher_zones = [&](const Piece* piece) {
      Zones zones = piece->get_zones();
      for (bool has_grown = true; std::exchange(has_grown, false);) {
        for (const Piece* member : members | std::views::reverse) {
          if (member->get_zones().intersects(zones) ||
              !member->get_zones(distance).intersects(zones))
            continue;
          zones |= member->get_zones();
          has_grown = true;
        }
      }
      return zones;
    };
    const Zones interlocked_zones = find_pusher_zones(members.front());
    const auto is_earlier_pusher = [&](const Piece* member) {
      return member < members.front() && member->get_zones().intersects(interlocked_zones);
    };
    const auto can_push_all_back = [&](const Piece* piece) {
      const Zones zones = find_pusher_zones(piece);
      return std::ranges::all_of(
          members, [&](const Piece* member) { return member->get_zones().intersects(zones); });
    };
    return std::ranges::none_of(members, is_earlier_pusher) &&
           std::ranges::any_of(members | std::views::reverse, can_push_all_back);
  }

  // Appends the moves of `members` whose first step is in `first_directions`.
  void add_moves(const auto& members, const Zones& obstacles, unsigned first_directions) {
    search_paths(
        members, first_directions, [&](const Zones& zones) { return !zones.intersects(obstacles); },
        [&](int distance) { append_successor(members, distance); });
  }

  // The same with move_cache_, if there is one. Precondition: no other first step is open.
  void add_cached_moves(const auto& members, const Zones& obstacles, unsigned first_directions) {
    if (!move_cache_ || members.size() > kMaxCachedMemberCount)
      return add_moves(members, obstacles, first_directions);
    std::uint64_t group_id = first_directions;
    for (const Piece* member : members) {
      group_id = (group_id << kMemberIdWidth) |
                 (((member->class_index + 1) * kMaxCellCount) + member->anchor);
    }
    const auto* const entry = move_cache_->find_entry(group_id, obstacles);
    if (entry == nullptr) return add_and_cache_moves(members, obstacles, group_id);
    for (const int distance : std::span(entry->distances).first(entry->move_count))
      append_successor(members, distance);
  }

  [[gnu::noinline]] void add_and_cache_moves(const auto& members, const Zones& obstacles,
                                             std::uint64_t group_id) {
    typename MoveCache<kWordCount>::Entry entry;
    entry.group_id = group_id;
    // One obstacle suffices to block a step, and the others may differ in a later position.
    const auto test_zones = [&](const Zones& zones) {
      const bool is_free = !zones.intersects(obstacles);
      if (is_free) {
        entry.tested_zones |= zones;
      } else if (!zones.intersects(entry.blocked_zones)) {
        entry.blocked_zones.add_zone((zones & obstacles).find_first_zone());
      }
      return is_free;
    };
    search_paths(members, kAllDirections, test_zones, [&](int distance) {
      append_successor(members, distance);
      if (entry.move_count < entry.distances.size())
        entry.distances[entry.move_count] = static_cast<std::int16_t>(distance);
      ++entry.move_count;
    });
    entry.tested_zones |= entry.blocked_zones;
    if (entry.move_count <= entry.distances.size()) move_cache_->insert_entry(entry);
  }

  // Calls `visit` with the distance of each translation of `members` to stops whose first step is
  // in `first_directions`, and whose path has only zone sets that satisfy `is_free`.
  void search_paths(const auto& members, unsigned first_directions, const auto& is_free,
                    const auto& visit) {
    const std::uint64_t stamp = ++last_stamp_;
    std::uint64_t* const stamps = &visit_stamps_[kMaxCellCount];
    stamps[0] = stamp;
    PathEnd* end = path_ends_.data();
    for (PathEnd path{0, first_directions};; path = *--end) {
      for (const Piece* member : members)
        path.directions &= member->get_anchor(path.distance).steps;
      for (; path.directions != 0; path.directions &= path.directions - 1) {
        const int direction = std::countr_zero(path.directions);
        const int distance = path.distance + tables_.step_distances[direction];
        Zones zones;
        for (const Piece* member : members) zones |= member->get_zones(distance);
        const bool is_new = std::exchange(stamps[distance], stamp) != stamp;
        *end = {distance, tables_.next_directions[direction]};
        end += static_cast<int>(is_new) & static_cast<int>(is_free(zones));
      }
      if (end == path_ends_.data()) return;
      if (ends_on_stops(members, end[-1].distance)) visit(end[-1].distance);
    }
  }

  static bool ends_on_stops(const auto& members, int distance) {
    bool is_stop = true;
    for (const Piece* member : members) is_stop &= member->get_anchor(distance).is_stop;
    return is_stop;
  }

  void append_successor(const auto& members, int distance) {
    KeyWord changed_bits = 0;
    for (const Piece* member : members)
      changed_bits ^= member->get_anchor().key_bits ^ member->get_anchor(distance).key_bits;
    if (successors_.get_size() >= successor_word_limit_) [[unlikely]] {
      successor_sink_(successors_.get_words());
      successors_.clear();
    }
    const std::size_t word_count = fields_.size();
    KeyWord* const key = successors_.reserve_words(word_count);
    successors_.commit_words(word_count);
    if (has_plain_keys_) {
      *key = fields_[0] ^ changed_bits;
    } else {
      write_key(members, distance, {key, word_count});
    }
  }

  [[gnu::noinline]] void write_key(Members members, int distance, std::span<KeyWord> key) {
    std::ranges::copy(fields_, key.begin());
    for (Piece* member : members) {
      key[member->get_anchor().word_index] ^= member->get_anchor().key_bits;
      member->anchor += distance;
      key[member->get_anchor().word_index] ^= member->get_anchor().key_bits;
    }
    for (const Piece* member : members) {
      if (tables_.classes[member->class_index].has_sorted_list)
        write_sorted_list(member->class_index, key);
    }
    for (Piece* member : members) member->anchor -= distance;
    if (key.size() > 1) layout_.prefix_hash.toggle_hash(key);
  }

  void write_sorted_list(std::size_t class_index, std::span<KeyWord> key) {
    const auto [first_index, count] = tables_.classes[class_index].pieces;
    for (std::size_t index = 0; index < count; ++index) {
      // The ranks were ascending before the move, so few need to be shifted.
      const std::uint16_t rank = pieces_[first_index + index].get_anchor().rank;
      std::size_t slot = index;
      for (; slot > 0 && ranks_[slot - 1] > rank; --slot) ranks_[slot] = ranks_[slot - 1];
      ranks_[slot] = rank;
    }
    const std::uint16_t* rank = ranks_.data();
    for (const KeyField& field : layout_.classes[class_index].rank_fields) {
      key[field.word_index] &= ~field.get_word_mask();
      field.write_value(*rank++, key);
    }
  }

  const BoardLayout& layout_;
  const GroupTables& tables_;
  bool has_plain_keys_ = layout_.key_word_count == 1;  // One word, without a sorted list.
  Zones all_zones_;

  // The current position.
  Key fields_;  // Its key without the prefix hash.
  std::vector<Piece> pieces_;
  Zones covered_zones_;
  std::vector<Piece*> occupants_;  // By covered zone. Only for the push metric.

  std::array<Piece*, kMaxPieceCount> members_{};
  std::array<std::uint16_t, kMaxPieceCount> ranks_{};
  // By kMaxCellCount plus a distance: the last path search that has tested it.
  std::vector<std::uint64_t> visit_stamps_;
  std::uint64_t last_stamp_ = 0;
  std::vector<PathEnd> path_ends_;
  std::optional<MoveCache<kWordCount>> move_cache_;  // If paths are long for their few stops.

  KeyBuffer successors_;
  KeyBuffer goal_keys_;
  std::size_t successor_word_limit_ = SIZE_MAX;
  SuccessorSink successor_sink_;
};

template <std::size_t kIndex = 0>
std::unique_ptr<MoveGenerator> create_sized_generator(const BoardLayout& layout,
                                                      const GroupTables& tables) {
  constexpr std::size_t kWordCount = ZoneMap::kWordCounts[kIndex];
  if constexpr (kIndex + 1 < ZoneMap::kWordCounts.size()) {
    if (tables.zones.get_word_count() != kWordCount)
      return create_sized_generator<kIndex + 1>(layout, tables);
  }
  return std::make_unique<GroupGenerator<kWordCount>>(layout, tables);
}

}  // namespace

std::unique_ptr<MoveGenerator> create_group_generator(const BoardLayout& layout,
                                                      const GroupTables& tables) {
  return create_sized_generator(layout, tables);
}

}  // namespace neroli

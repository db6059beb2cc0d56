// Finds each pushed group once for all keys that have it, by splitting a mask at each entered zone.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_PUSH_EXPANDER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_PUSH_EXPANDER_INL_H
#undef NEROLI_SEARCH_PUSH_EXPANDER_INL_H
#else
#define NEROLI_SEARCH_PUSH_EXPANDER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "search/moves/group/push_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class PushExpander {
 public:
  static constexpr std::size_t kMinKeyCount = 128;

  PushExpander(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan)
      : decoder_(layout, tables, plan),
        tables_(tables),
        plan_(plan),
        encoder_(layout, tables, plan, decoder_.get_batch()),
        movable_masks_(plan.placements.size()),
        blocked_masks_(tables.zones.get_zone_count()),
        occupants_(tables.zones.get_zone_count()),
        member_bits_(tables.zones.get_zone_count()) {}

  // Decodes `keys`, unless it returns false because the group generator is probably faster.
  bool try_decode_batch(std::span<const KeyWord> keys) {
    if (skipped_batch_count_ > 0) {
      --skipped_batch_count_;
      return false;
    }
    decoder_.decode_keys(keys);
    return true;
  }

  MoveGenerator::Expansion expand_batch(std::size_t word_limit,
                                        const MoveGenerator::SuccessorSink& sink) {
    // If so few keys share a group, the next batches are probably as diverse.
    constexpr std::size_t kMinMovesPerGroup = 2;
    constexpr std::size_t kSkippedBatchCount = 15;
    encoder_.get_buffer().start_batch(word_limit, sink);
    group_count_ = move_count_ = 0;
    std::ranges::fill(member_bits_, 0);
    for (const Direction direction : kStepDirections) {
      direction_ = direction;
      find_movable_pieces();
      for (const std::uint16_t placement : movable_placements_)
        add_member(placement, 0, 0, 0, load_mask(movable_masks_[placement]));
    }
    if (move_count_ < kMinMovesPerGroup * group_count_) skipped_batch_count_ = kSkippedBatchCount;
    return {encoder_.get_buffer().finish_batch(), decoder_.find_goal_keys()};
  }

 private:
  using MemberSet = std::uint64_t;  // Bit i stands for members_[i].
  static_assert(GroupPlan::kMaxPushedPieceCount <= 64);

  [[nodiscard]] const GroupTables::Anchor& get_anchor(std::size_t placement, int distance) const {
    const auto [kind_index, anchor] = plan_.placements[placement];
    return tables_.classes[plan_.kinds[kind_index].class_indices.front()]
        .anchors[anchor + distance];
  }
  [[nodiscard]] bool has_step(std::size_t placement, int distance = 0) const {
    return ((get_anchor(placement, distance).steps >> direction_) & 1) != 0;
  }
  [[nodiscard]] std::span<const std::uint16_t> get_entered_zones(std::size_t placement,
                                                                 int distance = 0) const {
    const auto [kind_index, anchor] = plan_.placements[placement];
    return plan_.kinds[kind_index].entered_zones[anchor + distance][direction_];
  }

  // A piece is movable unless it, or a piece that it pushes, has no step in direction_.
  HWY_NOINLINE void find_movable_pieces() {
    const auto block_zones = [&](std::size_t placement, const KeyMask& keys) NEROLI_INLINE_LAMBDA {
      for (const std::uint16_t zone : plan_.zones_by_placement[placement])
        add_keys(keys, blocked_masks_[zone]);
    };
    fill_masks(blocked_masks_, create_empty_mask());
    movable_placements_.clear();
    for (const std::uint16_t placement : plan_.push_orders[direction_]) {
      const KeyMask keys = load_mask(decoder_.get_kind_mask(placement));
      if (keys.is_empty()) continue;
      if (has_step(placement)) {
        store_mask(keys, movable_masks_[placement]);
        movable_placements_.push_back(placement);
      } else {
        block_zones(placement, keys);
      }
    }
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const std::uint16_t placement : movable_placements_) {
        KeyMask blocked = create_empty_mask();
        for (const std::uint16_t zone : get_entered_zones(placement))
          blocked = blocked | load_mask(blocked_masks_[zone]);
        const KeyMask keys = load_mask(movable_masks_[placement]);
        if ((keys & blocked).is_empty()) continue;
        store_mask(keys.remove_keys(blocked), movable_masks_[placement]);
        block_zones(placement, keys & blocked);
        has_changed = true;
      }
    }
    std::erase_if(movable_placements_, [&](std::uint16_t placement) HWY_ATTR {
      return load_mask(movable_masks_[placement]).is_empty();
    });
    for (std::vector<std::uint16_t>& placements : occupants_) placements.clear();
    for (const std::uint16_t placement : movable_placements_) {
      for (const std::uint16_t zone : plan_.zones_by_placement[placement])
        occupants_[zone].push_back(placement);
    }
  }

  // Makes `placement` member number `count` in `keys`, and adds the moves of each group that
  // results. The zones that the members enter are tested up to zone `zone_index` of `member`.
  HWY_NOINLINE void add_member(std::uint16_t placement, std::size_t count, std::size_t member,
                               std::size_t zone_index, const KeyMask& member_keys) {
    members_[count] = placement;
    for (const std::uint16_t zone : plan_.zones_by_placement[placement])
      member_bits_[zone] = MemberSet{1} << count;
    test_entered_zones(count + 1, member, zone_index, member_keys);
    for (const std::uint16_t zone : plan_.zones_by_placement[placement]) member_bits_[zone] = 0;
  }

  HWY_INLINE void test_entered_zones(std::size_t count, std::size_t member, std::size_t zone_index,
                                     KeyMask keys) {
    for (; member < count; ++member, zone_index = 0) {
      for (const std::uint16_t zone : get_entered_zones(members_[member]).subspan(zone_index)) {
        ++zone_index;
        if (member_bits_[zone] != 0) continue;
        const KeyMask covered = load_mask(decoder_.get_zone_masks()[zone]);
        if ((keys & covered).is_empty()) continue;
        for (const std::uint16_t occupant : occupants_[zone]) {
          const KeyMask occupant_keys = keys & load_mask(movable_masks_[occupant]);
          if (!occupant_keys.is_empty())
            add_member(occupant, count, member, zone_index, occupant_keys);
        }
        keys = keys.remove_keys(covered);
        if (keys.is_empty()) return;
      }
    }
    ++group_count_;
    if (count == 1 || is_canonical_push(count)) add_group_moves(count, keys);
  }

  // Returns true if some member pushes all back, and no lower placement pushes the same members.
  [[nodiscard]] bool is_canonical_push(std::size_t count) const {
    std::array<MemberSet, GroupPlan::kMaxPushedPieceCount> pushed_sets;
    for (std::size_t member = 0; member < count; ++member) {
      MemberSet pushed = MemberSet{1} << member;
      for (const std::uint16_t zone : get_entered_zones(members_[member]))
        pushed |= member_bits_[zone];
      pushed_sets[member] = pushed;
    }
    for (std::size_t middle = 0; middle < count; ++middle) {
      for (MemberSet& pushed : std::span(pushed_sets).first(count))
        pushed |= pushed_sets[middle] & -((pushed >> middle) & 1);
    }
    MemberSet pushed_by_all = ~MemberSet{0};
    for (std::size_t member = 0; member < count; ++member) {
      if ((pushed_sets[member] & 1) != 0 && members_[member] < members_[0]) return false;
      pushed_by_all &= pushed_sets[member];
    }
    return pushed_by_all != 0;
  }

  // Precondition: the first step is free in `keys`.
  HWY_INLINE void add_group_moves(std::size_t count, KeyMask keys) {
    const int step = tables_.step_distances[direction_];
    // The farthest member moves first. A kind's placements ascend with their anchors.
    const std::span placements(sorted_members_.data(), count);
    for (std::size_t member = 0; member < count; ++member) {
      const std::uint16_t placement = members_[count - 1 - member];
      std::size_t slot = member;
      for (; slot > 0 && (placements[slot - 1] - placement) * step < 0; --slot)
        placements[slot] = placements[slot - 1];
      placements[slot] = placement;
    }
    for (int distance = step;; distance += step) {
      bool is_stop = true;
      bool can_continue = tables_.next_directions[direction_] != 0;
      for (const std::uint16_t placement : placements) {
        is_stop &= get_anchor(placement, distance).is_stop;
        can_continue &= has_step(placement, distance);
      }
      if (is_stop) move_count_ += encoder_.add_moves(placements, distance, keys);
      if (!can_continue) return;
      for (const std::uint16_t placement : placements) {
        for (const std::uint16_t zone : get_entered_zones(placement, distance)) {
          if (member_bits_[zone] == 0)
            keys = keys.remove_keys(load_mask(decoder_.get_zone_masks()[zone]));
        }
      }
      if (keys.is_empty()) return;
    }
  }

  GroupDecoder decoder_;
  const GroupTables& tables_;
  const GroupPlan& plan_;
  PushEncoder encoder_;

  Direction direction_ = kDown;
  std::vector<std::uint16_t> movable_placements_;  // Those whose mask is not empty.
  std::vector<StoredMask> movable_masks_;          // By placement.
  // By zone.
  std::vector<StoredMask> blocked_masks_;              // Its piece is not movable.
  std::vector<std::vector<std::uint16_t>> occupants_;  // Of movable_placements_.
  std::vector<MemberSet> member_bits_;                 // The member that covers it.

  // The placements of the current group, whose pusher is first.
  std::array<std::uint16_t, GroupPlan::kMaxPushedPieceCount> members_{};
  std::array<std::uint16_t, GroupPlan::kMaxPushedPieceCount> sorted_members_{};

  std::size_t group_count_ = 0;  // These two are of the current batch.
  std::size_t move_count_ = 0;
  std::size_t skipped_batch_count_ = 0;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

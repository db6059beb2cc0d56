#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "engine/driver/exclusion_list.h"
#include "engine/driver/recovery_plan.h"
#include "engine/driver/steal_filter.h"
#include "engine/member/search_node.h"

namespace neroli {

// The outcome of an invitation.
struct MemberSelection {
  std::vector<wire::MemberId> members;  // The new ones, in slot order.
  std::vector<wire::MemberId>
      draining_nodes;                // Further nodes, which only hand their log entries over.
  InviteReplies replies;             // Also those of nodes that are not members.
  Continuations continuations;       // Of the states in `replies`.
  std::set<NodeId> unreachable_ids;  // The link check excluded these for a link to the driver.
};

// Invites the nodes of one attempt, on its driver. After link failures, it has the invited nodes
// check their links, and selects members among which none fails. No completion runs after the
// selector is destroyed.
class MemberSelector : public std::enable_shared_from_this<MemberSelector> {
 public:
  using Completion = std::function<void(MemberSelection)>;

  MemberSelector(SearchNode& node, ExclusionList& exclusions, const std::string& job_id,
                 const wire::Invite& invite);

  // Invites `node_ids` to resume the search, and lists their log entries. Only those among
  // `usable_ids` can become members. There are none if this node has not answered in time.
  // This node is always usable, and without `usable_ids`, so is each that has entries.
  // Precondition: `node_ids` contains this node.
  void invite_first_members(std::vector<NodeId> node_ids,
                            const std::optional<std::vector<NodeId>>& usable_ids,
                            Completion completion);
  // Invites those of `node_ids` that have never been in `state`. Runs `completion` up to twice.
  // Does nothing if the last invitation is unfinished or has just ended.
  void invite_missing_members(const std::vector<NodeId>& node_ids, const wire::SearchState& state,
                              const Completion& completion);

  // Checks the links of `node_ids` with `member_ids`, which are by slot, and lists their entries.
  // Selects them as invite_first_members would, but for a later attempt.
  void invite_returned_nodes(std::vector<NodeId> node_ids, std::vector<NodeId> member_ids,
                             const std::vector<NodeId>& usable_ids, Completion completion);

  // Lets invite_missing_members invite a node that has left the attempt.
  void remove_member(NodeId node_id) {
    added_node_ids_.erase(node_id);
    capacities_.erase(node_id);
  }
  // Lets the next invite_missing_members act at once.
  void clear_invite_delay() { has_new_candidates_ = true; }
  // Keeps later nodes with a smaller InviteReply.capacity_bytes from becoming members.
  void set_min_capacity(std::uint64_t capacity_bytes) { min_capacity_bytes_ = capacity_bytes; }
  // If true, machines with much steal time become members too.
  void set_needs_all_machines(bool needs_all) { needs_all_machines_ = needs_all; }
  // Returns the least capacity of the members so far.
  [[nodiscard]] std::uint64_t get_member_capacity() const { return member_capacity_bytes_; }
  // Returns the memory and disk of the members so far, as of their invitations.
  [[nodiscard]] StorageSize sum_capacities() const;

  // Returns InviteReply.storage_bytes of a member, or UINT64_MAX if it has had no invitation.
  [[nodiscard]] std::uint64_t get_storage_bytes(NodeId node_id) const {
    const auto found = storage_bytes_.find(node_id);
    return found == storage_bytes_.end() ? UINT64_MAX : found->second;
  }

  // Returns true if invite_missing_members has selected the node, or found it among the members.
  [[nodiscard]] bool has_added_member(NodeId node_id) const {
    return added_node_ids_.contains(node_id);
  }
  [[nodiscard]] bool has_pending_invitation() const { return pending_invitation_count_ > 0; }

 private:
  struct Invitation {
    std::vector<NodeId> node_ids = {};
    std::vector<NodeId> member_ids = {};  // Those that the attempt has already, by slot.
    std::set<NodeId> unusable_ids = {};
    std::set<NodeId> continuation_source_ids = {};
    bool requires_entries = false;
    bool lists_entries = false;
    bool checks_links = false;
    bool checks_all_links = false;  // Then any subset of the nodes needs no further check.
    Completion completion;
    MemberSelection selection = {};
  };

  void send_invitation(Invitation invitation);
  void handle_replies(Invitation invitation, const GatherReplies& replies);
  // Excludes an end of each failed link, and removes those nodes from the invitation. Returns true
  // if a link has failed between two nodes that have replied.
  bool remove_unreachable_nodes(Invitation& invitation, const GatherReplies& replies);
  // Marks the invited nodes with too much steal time as unusable.
  void omit_paused_machines(Invitation& invitation);
  // Returns the invited nodes in slot order. The driver is first, unless `invitation` has members.
  [[nodiscard]] std::vector<NodeId> arrange_invited_nodes(const Invitation& invitation) const;

  SearchNode& node_;
  Environment& environment_;
  ExclusionList& exclusions_;
  wire::SearchCall invite_call_;
  std::set<NodeId> added_node_ids_;
  std::uint64_t min_capacity_bytes_ = 0;
  std::uint64_t member_capacity_bytes_ = UINT64_MAX;
  std::map<NodeId, StorageSize> capacities_;
  std::map<NodeId, std::uint64_t> storage_bytes_;
  StealFilter steal_filter_;
  std::size_t logged_omission_count_ = 0;
  bool needs_all_machines_ = false;
  int pending_invitation_count_ = 0;
  bool has_new_candidates_ = false;
  TimePoint next_invite_time_ = TimePoint::min();
};

}  // namespace neroli

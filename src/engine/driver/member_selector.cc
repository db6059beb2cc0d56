#include "engine/driver/member_selector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"

namespace neroli {
namespace {

constexpr Duration kInviteInterval = std::chrono::seconds(1);
// An excluded node is likely to be silent, so it gets little more than the time of its link check.
constexpr double kExcludedNodeTimeoutFactor = 2.0 / 3;

// A malformed reply counts as one without shards.
void parse_replies(const GatherReplies& replies, InviteReplies& parsed_replies) {
  for (const auto& [node_id, reply] : replies) {
    wire::InviteReply& parsed_reply = parsed_replies[node_id];
    if (!parsed_reply.ParseFromString(reply.payload)) parsed_reply.Clear();
  }
}

}  // namespace

MemberSelector::MemberSelector(SearchNode& node, ExclusionList& exclusions,
                               const std::string& job_id, const wire::Invite& invite)
    : node_(node), environment_(node.get_environment()), exclusions_(exclusions) {
  invite_call_.set_job_id(job_id);
  *invite_call_.mutable_invite() = invite;
}

void MemberSelector::invite_first_members(std::vector<NodeId> node_ids, HolderFinder find_holders,
                                          Completion completion) {
  auto ask_other_holders = [this, invited_ids = std::set(node_ids.begin(), node_ids.end()),
                            find_holders = std::move(find_holders),
                            completion = std::move(completion)](MemberSelection selection) {
    std::vector<NodeId> holder_ids = find_holders(selection.replies);
    std::erase_if(holder_ids, [&](NodeId node_id) { return invited_ids.contains(node_id); });
    if (holder_ids.empty() || selection.members.empty()) {
      completion(std::move(selection));
    } else {
      list_shards(std::move(holder_ids), std::move(selection), completion);
    }
  };
  send_invitation({.node_ids = std::move(node_ids),
                   .lists_shards = true,
                   .checks_links = exclusions_.needs_link_check(),
                   .completion = std::move(ask_other_holders)});
}

void MemberSelector::list_shards(std::vector<NodeId> node_ids, MemberSelection selection,
                                 Completion completion) {
  record_probe("engine.list_excluded_shards");
  wire::SearchCall call = invite_call_;
  call.mutable_invite()->set_lists_shards(true);
  auto& slot_order = *call.mutable_invite()->mutable_link_check_node_ids();
  for (const wire::MemberId& member : selection.members) slot_order.Add(member.node_id());
  slot_order.Add(node_ids.begin(), node_ids.end());
  node_.call_nodes(
      call, std::move(node_ids),
      [weak_self = weak_from_this(), selection = std::move(selection),
       completion = std::move(completion)](const auto& replies) mutable {
        if (weak_self.expired()) return;
        parse_replies(replies, selection.replies);
        completion(std::move(selection));
      },
      {}, kExcludedNodeTimeoutFactor);
}

void MemberSelector::invite_missing_members(const std::vector<NodeId>& node_ids,
                                            const wire::SearchState& state,
                                            const Completion& completion) {
  const TimePoint now = environment_.clock->get_time();
  if (pending_invitation_count_ > 0 || now < next_invite_time_) return;
  next_invite_time_ = now + kInviteInterval;
  Invitation unchecked{.completion = [this, completion](MemberSelection selection) {
    --pending_invitation_count_;
    next_invite_time_ = environment_.clock->get_time() + kInviteInterval;
    for (const auto& member : selection.members) added_node_ids_.insert(member.node_id());
    completion(std::move(selection));
  }};
  unchecked.member_ids = list_member_node_ids(state);
  added_node_ids_.insert(unchecked.member_ids.begin(), unchecked.member_ids.end());
  // The other nodes do not wait for the link check of the unverified ones.
  Invitation checked = unchecked;
  checked.checks_links = true;
  for (const NodeId node_id : node_ids) {
    if (added_node_ids_.contains(node_id)) continue;
    (exclusions_.is_unverified(node_id) ? checked : unchecked).node_ids.push_back(node_id);
  }
  for (const NodeId node_id : arrange_invited_nodes(unchecked)) {
    checked.member_ids.push_back(node_id);
  }
  for (const Invitation& invitation : {unchecked, checked}) {
    if (invitation.node_ids.empty()) continue;
    ++pending_invitation_count_;
    send_invitation(invitation);
  }
}

void MemberSelector::send_invitation(Invitation invitation) {
  wire::SearchCall call = invite_call_;
  call.mutable_invite()->set_lists_shards(invitation.lists_shards);
  if (invitation.checks_links) {
    record_probe("engine.check_links");
    auto& slot_order = *call.mutable_invite()->mutable_link_check_node_ids();
    slot_order.Add(invitation.member_ids.begin(), invitation.member_ids.end());
    for (const NodeId node_id : arrange_invited_nodes(invitation)) slot_order.Add(node_id);
  }
  node_.call_nodes(call, invitation.node_ids,
                   [weak_self = weak_from_this(), invitation](const GatherReplies& replies) {
                     if (const auto self = weak_self.lock()) {
                       self->handle_replies(invitation, replies);
                     }
                   });
}

void MemberSelector::handle_replies(Invitation invitation, const GatherReplies& replies) {
  // If this node was too slow for its own invitation, the other nodes are not at fault.
  if (invitation.member_ids.empty() && !replies.contains(environment_.node_id)) {
    invitation.completion({});
    return;
  }
  parse_replies(replies, invitation.selection.replies);
  for (const auto& [node_id, reply] : replies) exclusions_.record_boot_id(node_id, reply.boot_id);
  const std::size_t invited_count = invitation.node_ids.size();
  if (invitation.lists_shards || invitation.checks_links) {
    remove_unreachable_nodes(invitation, replies);
  }
  // The remaining nodes have other slots now, and so other links.
  if (invitation.node_ids.size() < invited_count && !invitation.node_ids.empty() &&
      (invitation.checks_links || exclusions_.needs_link_check())) {
    invitation.checks_links = true;
    send_invitation(std::move(invitation));
    return;
  }
  std::erase_if(invitation.node_ids, [&](NodeId node_id) {
    return !replies.contains(node_id) ||
           (node_id != environment_.node_id &&
            !invitation.selection.replies.at(node_id).storage_failure().empty());
  });
  for (const NodeId node_id : arrange_invited_nodes(invitation)) {
    wire::MemberId& member = invitation.selection.members.emplace_back();
    member.set_node_id(node_id);
    member.set_boot_id(replies.at(node_id).boot_id);
    if (invitation.checks_links) exclusions_.record_passed_link_check(node_id);
  }
  invitation.completion(std::move(invitation.selection));
}

void MemberSelector::remove_unreachable_nodes(Invitation& invitation,
                                              const GatherReplies& replies) {
  const NodeId driver_id = environment_.node_id;
  std::vector<FailedLink> links;
  for (const NodeId node_id : invitation.node_ids) {
    if (!replies.contains(node_id)) {
      links.push_back({driver_id, node_id});
      continue;
    }
    for (const NodeId peer_id : invitation.selection.replies.at(node_id).unreachable_node_ids()) {
      links.push_back({node_id, peer_id});
    }
  }
  if (links.empty()) return;
  const std::set<NodeId> excluded_ids =
      exclusions_.record_failed_links(links, invitation.member_ids);
  spdlog::warn("job {}: leaving out nodes [{}] for their failed links", invite_call_.job_id(),
               fmt::join(excluded_ids, " "));
  std::erase_if(invitation.node_ids, [&](NodeId id) { return excluded_ids.contains(id); });
  if (!invitation.checks_links) return;
  record_probe("engine.link_check_failed");
  for (const FailedLink& link : links) {
    if (link.reporter_id != driver_id) continue;
    invitation.selection.unreachable_ids.insert(link.suspect_id);
  }
}

std::vector<NodeId> MemberSelector::arrange_invited_nodes(const Invitation& invitation) const {
  std::vector<NodeId> node_ids =
      arrange_members(environment_.node_id, invitation.node_ids, environment_.get_node_count());
  if (!invitation.member_ids.empty()) std::erase(node_ids, environment_.node_id);
  return node_ids;
}

}  // namespace neroli

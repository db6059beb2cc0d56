#include "engine/driver/member_selector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

constexpr Duration kInviteInterval = std::chrono::seconds(1);
// Among more nodes, a check of all links would open too many connections for a mere suspicion.
constexpr int kMaxFullCheckSize = 128;

// A malformed reply counts as one without entries.
void parse_replies(const GatherReplies& replies, MemberSelection& selection) {
  for (const auto& [node_id, reply] : replies) {
    wire::InviteReply& parsed_reply = selection.replies[node_id];
    if (!parsed_reply.ParseFromString(reply.payload)) parsed_reply.Clear();
    for (wire::StepSpan& span : std::exchange(*parsed_reply.mutable_continuations(), {}))
      selection.continuations.try_emplace(span.history_id(), std::move(span));
  }
}

// Returns the last step of the entries that the node has written itself.
std::optional<std::uint64_t> find_last_own_step(const wire::InviteReply& reply) {
  const auto entry = std::ranges::find(reply.entries(), false, &wire::EntryHeader::is_copy);
  return entry == reply.entries().end() ? std::nullopt : std::optional(entry->step());
}

// Adds one holder of each continuation that `selection` lacks. Returns false if none is new.
bool add_continuation_sources(const MemberSelection& selection, std::set<NodeId>& source_ids) {
  std::set<std::uint64_t> requested_ids;
  for (const auto& [node_id, reply] : selection.replies) {
    if (source_ids.contains(node_id)) continue;
    for (const std::uint64_t span_id : list_omitted_continuation_ids(reply)) {
      if (!selection.continuations.contains(span_id) && requested_ids.insert(span_id).second)
        source_ids.insert(node_id);
    }
  }
  return !requested_ids.empty();
}

}  // namespace

MemberSelector::MemberSelector(SearchNode& node, ExclusionList& exclusions,
                               const std::string& job_id, const wire::Invite& invite)
    : node_(node), environment_(node.get_environment()), exclusions_(exclusions) {
  invite_call_.set_job_id(job_id);
  *invite_call_.mutable_invite() = invite;
}

void MemberSelector::invite_first_members(std::vector<NodeId> node_ids,
                                          const std::optional<std::vector<NodeId>>& usable_ids,
                                          Completion completion) {
  std::set<NodeId> unusable_ids(node_ids.begin(), node_ids.end());
  for (const NodeId node_id : usable_ids.value_or(node_ids)) unusable_ids.erase(node_id);
  const bool checks_links =
      exclusions_.needs_link_check() ||
      (std::ssize(node_ids) <= kMaxFullCheckSize && exclusions_.excludes_silent_node()) ||
      std::ranges::any_of(node_ids, std::bind_front(&ExclusionList::is_unverified, &exclusions_));
  // A restarted node with an empty disk would be a large part of a small cluster's members.
  constexpr std::size_t kMaxSmallClusterSize = 4;
  const bool requires_entries = !usable_ids && node_ids.size() > kMaxSmallClusterSize;
  send_invitation({.node_ids = std::move(node_ids),
                   .unusable_ids = std::move(unusable_ids),
                   .requires_entries = requires_entries,
                   .lists_entries = true,
                   .checks_links = checks_links,
                   .completion = std::move(completion)});
}

void MemberSelector::invite_returned_nodes(std::vector<NodeId> node_ids,
                                           std::vector<NodeId> member_ids,
                                           const std::vector<NodeId>& usable_ids,
                                           Completion completion) {
  std::set<NodeId> unusable_ids(node_ids.begin(), node_ids.end());
  for (const NodeId node_id : usable_ids) unusable_ids.erase(node_id);
  send_invitation({.node_ids = std::move(node_ids),
                   .member_ids = std::move(member_ids),
                   .unusable_ids = std::move(unusable_ids),
                   .lists_entries = true,
                   .checks_links = true,
                   .completion = std::move(completion)});
}

void MemberSelector::invite_missing_members(const std::vector<NodeId>& node_ids,
                                            const wire::SearchState& state,
                                            const Completion& completion) {
  const TimePoint now = environment_.clock->get_time();
  if (pending_invitation_count_ > 0 || (now < next_invite_time_ && !has_new_candidates_)) return;
  has_new_candidates_ = false;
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
  call.mutable_invite()->set_lists_entries(invitation.lists_entries);
  if (invitation.lists_entries) {
    Continuations& continuations = invitation.selection.continuations;
    continuations.merge(collect_continuations(node_.get_job(call.job_id())->log->list_entries()));
    for (const auto& [span_id, span] : continuations)
      call.mutable_invite()->add_known_continuation_ids(span_id);
    for (const NodeId node_id : invitation.continuation_source_ids)
      call.mutable_invite()->add_continuation_source_ids(node_id);
  }
  if (invitation.checks_links) {
    record_probe("engine.check_links");
    auto& slot_order = *call.mutable_invite()->mutable_link_check_node_ids();
    slot_order.Add(invitation.member_ids.begin(), invitation.member_ids.end());
    for (const NodeId node_id : arrange_invited_nodes(invitation)) slot_order.Add(node_id);
    invitation.checks_all_links |= slot_order.size() <= kMaxFullCheckSize;
    call.mutable_invite()->set_checks_all_links(invitation.checks_all_links);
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
  parse_replies(replies, invitation.selection);
  for (const auto& [node_id, reply] : replies) exclusions_.record_boot_id(node_id, reply.boot_id);
  const std::size_t invited_count = invitation.node_ids.size();
  const bool has_partial_cut = (invitation.lists_entries || invitation.checks_links) &&
                               remove_unreachable_nodes(invitation, replies);
  node_.get_counters(invite_call_.job_id())->has_partial_cut |= has_partial_cut;
  // The remaining nodes have other slots now, and so other links.
  if (invitation.node_ids.size() < invited_count && !invitation.node_ids.empty() &&
      !invitation.checks_all_links && (invitation.checks_links || exclusions_.needs_link_check())) {
    invitation.checks_links = true;
    invitation.checks_all_links = has_partial_cut;
    send_invitation(std::move(invitation));
    return;
  }
  if (add_continuation_sources(invitation.selection, invitation.continuation_source_ids)) {
    record_probe("engine.request_continuations");
    return send_invitation(std::move(invitation));
  }
  if (!needs_all_machines_) omit_paused_machines(invitation);
  const auto get_member_id = [&](NodeId node_id) {
    wire::MemberId member;
    member.set_node_id(node_id);
    member.set_boot_id(replies.at(node_id).boot_id);
    return member;
  };
  std::erase_if(invitation.node_ids, [&](NodeId node_id) {
    if (!replies.contains(node_id)) return true;
    const wire::InviteReply& reply = invitation.selection.replies.at(node_id);
    const bool leaves = node_id != environment_.node_id &&
                        (reply.is_leaving() || reply.capacity_bytes() < min_capacity_bytes_ ||
                         invitation.unusable_ids.contains(node_id) ||
                         (invitation.requires_entries && reply.entries().empty()));
    if (leaves && !reply.entries().empty())
      invitation.selection.draining_nodes.push_back(get_member_id(node_id));
    if (leaves) return true;
    member_capacity_bytes_ = std::min(member_capacity_bytes_, reply.capacity_bytes());
    storage_bytes_[node_id] = reply.storage_bytes();
    capacities_[node_id] = {static_cast<double>(reply.capacity_bytes()),
                            static_cast<double>(reply.disk_capacity_bytes())};
    return false;
  });
  for (const NodeId node_id : arrange_invited_nodes(invitation)) {
    invitation.selection.members.push_back(get_member_id(node_id));
    if (invitation.checks_links) exclusions_.record_passed_link_check(node_id);
  }
  invitation.completion(std::move(invitation.selection));
}

// A node with ranges would have to hand them over, which prolongs a recovery. Most others hold a
// copy, or the log from before their retirement, and are only sources.
void MemberSelector::omit_paused_machines(Invitation& invitation) {
  std::map<NodeId, std::uint32_t> steal_percents;
  for (const auto& [node_id, reply] : invitation.selection.replies)
    steal_percents[node_id] = reply.steal_percent();
  std::set<NodeId> omitted_ids = steal_filter_.select_omitted_nodes(
      steal_percents, invitation.member_ids.size(), environment_.roster->get_size());
  std::uint64_t newest_step = 0;
  for (const auto& [node_id, reply] : invitation.selection.replies)
    newest_step = std::max(newest_step, find_last_own_step(reply).value_or(0));
  std::erase_if(omitted_ids, [&](NodeId node_id) {
    const std::optional<std::uint64_t> step =
        find_last_own_step(invitation.selection.replies.at(node_id));
    // A failure can find a member one step behind the others.
    return node_id == environment_.node_id || (step && *step + 1 >= newest_step);
  });
  for (const NodeId node_id : omitted_ids) {
    record_probe("engine.omit_paused_machine");
    invitation.unusable_ids.insert(node_id);
  }
  if (omitted_ids.size() <= 2 * logged_omission_count_) return;
  logged_omission_count_ = omitted_ids.size();
  spdlog::info("job {}: leaving out {} nodes for their steal time", invite_call_.job_id(),
               omitted_ids.size());
}

StorageSize MemberSelector::sum_capacities() const {
  // A driver that searches alone sends no invitation.
  StorageSize sum{static_cast<double>(environment_.memory_accountant.get_capacity_bytes()),
                  static_cast<double>(environment_.file_system->get_usage().capacity_bytes)};
  for (const auto& [node_id, capacity] : capacities_) {
    if (node_id == environment_.node_id) continue;
    sum.memory_bytes += capacity.memory_bytes;
    sum.disk_bytes += capacity.disk_bytes;
  }
  return sum;
}

bool MemberSelector::remove_unreachable_nodes(Invitation& invitation,
                                              const GatherReplies& replies) {
  const NodeId driver_id = environment_.node_id;
  std::vector<FailedLink> links;
  bool has_partial_cut = false;
  for (const NodeId node_id : invitation.node_ids) {
    if (!replies.contains(node_id)) {
      links.push_back({driver_id, node_id});
      continue;
    }
    for (const NodeId peer_id : invitation.selection.replies.at(node_id).unreachable_node_ids()) {
      links.push_back({node_id, peer_id});
      has_partial_cut |= replies.contains(peer_id);
    }
  }
  if (links.empty()) return false;
  const std::set<NodeId> excluded_ids =
      exclusions_.record_failed_links(links, invitation.member_ids);
  for (const NodeId node_id : excluded_ids) {
    if (!replies.contains(node_id) && node_.has_just_disconnected(node_id))
      exclusions_.record_refusal(node_id);
  }
  spdlog::warn("job {}: leaving out nodes [{}] for their failed links", invite_call_.job_id(),
               fmt::join(excluded_ids, " "));
  std::erase_if(invitation.node_ids, [&](NodeId id) { return excluded_ids.contains(id); });
  if (!invitation.checks_links) return false;
  record_probe("engine.link_check_failed");
  for (const FailedLink& link : links) {
    if (link.reporter_id != driver_id) continue;
    invitation.selection.unreachable_ids.insert(link.suspect_id);
  }
  return has_partial_cut;
}

std::vector<NodeId> MemberSelector::arrange_invited_nodes(const Invitation& invitation) const {
  const Roster& roster = *environment_.roster;
  std::vector<NodeId> positions;
  for (const NodeId node_id : invitation.node_ids) {
    if (const std::optional<NodeId> position = roster.find_position(node_id))
      positions.push_back(*position);
  }
  const NodeId own_position = roster.find_position(environment_.node_id).value();
  std::vector<NodeId> node_ids =
      roster.convert_to_ids(arrange_members(own_position, positions, roster.get_size()));
  if (!invitation.member_ids.empty()) std::erase(node_ids, environment_.node_id);
  return node_ids;
}

}  // namespace neroli

#include "engine/driver/exclusion_list.h"

#include <algorithm>
#include <compare>

#include "engine/resources/failure.h"

namespace neroli {
namespace {

constexpr std::uint32_t kMaxDoublingCount = 8;

// The node with the greatest rank is excluded first.
struct ExclusionRank {
  bool is_peer_kept = false;  // The other end of one of its links cannot be excluded.
  std::uint32_t link_count = 0;
  std::uint32_t earlier_link_count = 0;
  bool is_suspect = false;

  auto operator<=>(const ExclusionRank&) const = default;
};

}  // namespace

ExclusionList::ExclusionList(NodeId driver_id, Duration min_exclusion,
                             std::function<TimePoint()> get_time,
                             std::function<std::vector<NodeId>()> list_live_nodes)
    : driver_id_(driver_id),
      min_exclusion_(min_exclusion),
      get_time_(std::move(get_time)),
      list_live_nodes_(std::move(list_live_nodes)) {}

void ExclusionList::record_failure(const wire::Failure& failure) {
  if (is_link_failure(failure)) {
    for (const NodeId node_id :
         record_failed_links({{failure.reporter_id(), failure.suspect_id()}})) {
      if (failure.cause() == wire::FAILURE_CAUSE_REFUSAL) record_refusal(node_id);
    }
  } else if (failure.cause() != wire::FAILURE_CAUSE_DISK &&
             failure.cause() != wire::FAILURE_CAUSE_MISMATCH && !is_read_error(failure) &&
             failure.suspect_id() != driver_id_) {
    // A node that has restarted or has found corrupt data once can still work.
    NodeHistory& history = add_suspicion(failure.suspect_id());
    if (history.suspicion_count > 1) start_exclusion(history);
  }
}

void ExclusionList::record_refusal(NodeId node_id) {
  NodeHistory& history = histories_[node_id];
  history.has_refused = true;
  history.excluded_until -= (history.excluded_until - history.suspicion_time) * 31 / 32;
}

// A greedy vertex cover.
std::set<NodeId> ExclusionList::record_failed_links(std::vector<FailedLink> links,
                                                    const std::vector<NodeId>& member_ids) {
  std::map<NodeId, std::uint32_t> earlier_counts = count_failed_links();
  for (const FailedLink& link : links) {
    link_failure_times_[std::minmax(link.reporter_id, link.suspect_id)] = get_time_();
  }
  std::set<NodeId> kept_ids(member_ids.begin(), member_ids.end());
  kept_ids.insert(driver_id_);
  std::set<NodeId> excluded_ids;
  while (true) {
    std::map<NodeId, ExclusionRank> ranks;
    const auto rank_link_end = [&](NodeId node_id, NodeId peer_id, bool is_suspect) {
      if (kept_ids.contains(node_id)) return;
      ExclusionRank& rank = ranks[node_id];
      rank.is_peer_kept |= kept_ids.contains(peer_id);
      ++rank.link_count;
      rank.earlier_link_count = earlier_counts[node_id];
      rank.is_suspect |= is_suspect;
    };
    for (const FailedLink& link : links) {
      rank_link_end(link.reporter_id, link.suspect_id, false);
      rank_link_end(link.suspect_id, link.reporter_id, true);
    }
    if (ranks.empty()) return excluded_ids;
    const NodeId faulty_id =
        std::ranges::max_element(ranks, {}, [](const auto& entry) { return entry.second; })->first;
    NodeHistory& history = add_suspicion(faulty_id);
    history.is_unverified = true;
    start_exclusion(history);
    excluded_ids.insert(faulty_id);
    std::erase_if(links, [faulty_id](const FailedLink& link) {
      return link.reporter_id == faulty_id || link.suspect_id == faulty_id;
    });
  }
}

void ExclusionList::record_passed_link_check(NodeId node_id) {
  histories_[node_id].is_unverified = false;
}

void ExclusionList::record_boot_id(NodeId node_id, BootId boot_id) {
  NodeHistory& history = histories_[node_id];
  const BootId previous_id = std::exchange(history.boot_id, boot_id);
  if (previous_id == 0 || previous_id == boot_id) return;
  history.has_restarted = true;
  std::erase_if(link_failure_times_, [node_id](const auto& entry) {
    return entry.first.first == node_id || entry.first.second == node_id;
  });
}

bool ExclusionList::is_excluded(NodeId node_id) const {
  const auto entry = histories_.find(node_id);
  return entry != histories_.end() && get_time_() < entry->second.excluded_until;
}

bool ExclusionList::is_unverified(NodeId node_id) const {
  const auto entry = histories_.find(node_id);
  return entry != histories_.end() && entry->second.is_unverified;
}

bool ExclusionList::excludes_silent_node() const {
  return std::ranges::any_of(histories_, [this](const auto& entry) {
    return entry.second.is_unverified && !entry.second.has_refused && is_excluded(entry.first);
  });
}

bool ExclusionList::needs_link_check() const {
  std::vector<NodeId> node_ids = list_live_nodes_();
  std::erase_if(node_ids, [this](NodeId node_id) { return !is_unverified(node_id); });
  return node_ids.size() > 1 || (node_ids.size() == 1 && !is_excluded(node_ids.front()));
}

ExclusionList::NodeHistory& ExclusionList::add_suspicion(NodeId node_id) {
  NodeHistory& history = histories_[node_id];
  const bool is_harmless_restart =
      history.has_restarted && history.progress_count < progress_count_;
  if (is_harmless_restart || is_expired(history.suspicion_time)) history.suspicion_count = 0;
  ++history.suspicion_count;
  history.suspicion_time = get_time_();
  history.progress_count = progress_count_;
  history.has_restarted = history.has_refused = false;
  return history;
}

void ExclusionList::start_exclusion(NodeHistory& history) const {
  history.excluded_until =
      get_time_() +
      min_exclusion_ * (1 << std::min(history.suspicion_count - 1, kMaxDoublingCount));
}

bool ExclusionList::is_expired(TimePoint time) const {
  return get_time_() - time > min_exclusion_ * (2 << kMaxDoublingCount);
}

std::map<NodeId, std::uint32_t> ExclusionList::count_failed_links() const {
  const std::vector<NodeId> node_ids = list_live_nodes_();
  const std::set<NodeId> live_ids(node_ids.begin(), node_ids.end());
  std::map<NodeId, std::uint32_t> counts;
  for (const auto& [link, time] : link_failure_times_) {
    if (is_expired(time)) continue;
    if (live_ids.contains(link.second)) ++counts[link.first];
    if (live_ids.contains(link.first)) ++counts[link.second];
  }
  return counts;
}

}  // namespace neroli

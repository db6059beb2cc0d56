#include "engine/exclusion_list.h"

#include <algorithm>

namespace neroli {
namespace {

constexpr std::uint32_t kMaxDoublingCount = 8;

}  // namespace

ExclusionList::ExclusionList(NodeId driver_id, Duration min_exclusion)
    : driver_id_(driver_id), min_exclusion_(min_exclusion) {}

ExclusionList::Suspicion& ExclusionList::add_suspicion(NodeId node_id, TimePoint now) {
  Suspicion& suspicion = suspicions_[node_id];
  if (now - suspicion.last_time > min_exclusion_ * (2 << kMaxDoublingCount)) suspicion.count = 0;
  ++suspicion.count;
  suspicion.last_time = now;
  return suspicion;
}

void ExclusionList::record_failure(const wire::Failure& failure, TimePoint now) {
  NodeId faulty_id = failure.suspect_id();
  Suspicion* suspicion = &add_suspicion(faulty_id, now);
  if (failure.reporter_id() != faulty_id) {
    // Either end of a link can be at fault: a node that keeps reporting others is the likelier one.
    Suspicion& reporter = add_suspicion(failure.reporter_id(), now);
    const bool is_reporter_likelier = reporter.count > suspicion->count + 1;
    if (faulty_id == driver_id_ || (is_reporter_likelier && failure.reporter_id() != driver_id_)) {
      faulty_id = failure.reporter_id();
      suspicion = &reporter;
    }
  }
  // A node that has restarted or has found corrupt data once still holds shards, and can work.
  const bool is_tolerated = failure.cause() != wire::FAILURE_CAUSE_LINK && suspicion->count == 1;
  if (faulty_id == driver_id_ || is_tolerated) return;
  suspicion->excluded_until =
      now + min_exclusion_ * (1 << std::min(suspicion->count - 1, kMaxDoublingCount));
}

bool ExclusionList::is_excluded(NodeId node_id, TimePoint now) const {
  const auto suspicion = suspicions_.find(node_id);
  return suspicion != suspicions_.end() && now < suspicion->second.excluded_until;
}

}  // namespace neroli

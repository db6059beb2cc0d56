#include "cluster/scheduling/share_policy.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <tuple>
#include <utility>

namespace neroli {
namespace {

// So many jobs of one priority run at once even on fewer machines.
constexpr std::size_t kMinConcurrentJobCount = 3;

// A job, or all the jobs in packs of one priority.
struct Recipient {
  std::size_t weight = 1;
  std::size_t useful_count = 0;
  std::size_t held_count = 0;
  std::size_t max_count = 0;  // The machines that are large enough.
};

Recipient describe_recipient(const ShareClaim& claim, std::size_t max_count) {
  return {std::size_t{1} << (2 * (1 - claim.rank.scheduling_class.negated_priority)),
          claim.demand.useful_machine_count, claim.machine_ids.size(), max_count};
}

// Returns one count per recipient. An earlier recipient wins a tie.
std::vector<std::size_t> divide_machines(const std::vector<Recipient>& recipients,
                                         std::size_t machine_count) {
  std::vector<std::size_t> counts(recipients.size());
  const auto compute_key = [&](std::size_t index) {
    const Recipient& recipient = recipients[index];
    const bool is_satisfied = counts[index] >= recipient.useful_count;
    return std::tuple(is_satisfied, is_satisfied && counts[index] >= recipient.held_count,
                      static_cast<double>(counts[index]) / static_cast<double>(recipient.weight),
                      index);
  };
  std::set<decltype(compute_key(0))> queue;
  for (std::size_t index = 0; index < recipients.size(); ++index) queue.insert(compute_key(index));
  for (; machine_count > 0 && !queue.empty(); --machine_count) {
    const std::size_t index = std::get<std::size_t>(queue.extract(queue.begin()).value());
    if (++counts[index] < recipients[index].max_count) queue.insert(compute_key(index));
  }
  return counts;
}

// Precondition: `claims` is sorted by class, and is not empty, and machine_count > 0.
std::vector<std::size_t> compute_share_sizes(const std::vector<ShareClaim*>& claims,
                                             const std::vector<std::size_t>& max_counts,
                                             std::size_t machine_count) {
  std::vector<Recipient> groups;
  std::vector<std::vector<Recipient>> jobs_by_group;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    const SchedulingClass own_class = claims[index]->rank.scheduling_class;
    const Recipient job = describe_recipient(*claims[index], max_counts[index]);
    if (index == 0 || !own_class.is_in_pack ||
        own_class != claims[index - 1]->rank.scheduling_class) {
      groups.push_back({.weight = job.weight});
      jobs_by_group.emplace_back();
    }
    groups.back().useful_count += job.useful_count;
    groups.back().held_count += job.held_count;
    groups.back().max_count = std::max(groups.back().max_count, job.max_count);
    jobs_by_group.back().push_back(job);
  }
  std::vector<std::size_t> group_sizes = divide_machines(groups, machine_count);
  for (std::size_t index = machine_count; index < std::min(groups.size(), kMinConcurrentJobCount);
       ++index) {
    if (groups[index].weight == groups[machine_count - 1].weight) group_sizes[index] = 1;
  }
  std::vector<std::size_t> sizes;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    std::ranges::copy(divide_machines(jobs_by_group[index], group_sizes[index]),
                      std::back_inserter(sizes));
  }
  return sizes;
}

// Returns the job's current machines, the preferred ones first and twice.
std::vector<NodeId> list_held_machines(const ShareClaim& claim) {
  std::vector<NodeId> ids = claim.demand.preferred_ids;
  std::erase_if(ids, [&](NodeId id) { return !std::ranges::binary_search(claim.machine_ids, id); });
  ids.insert(ids.end(), claim.machine_ids.begin(), claim.machine_ids.end());
  return ids;
}

}  // namespace

void allocate_shares(std::vector<ShareClaim*>& claims, const std::vector<NodeId>& live_ids,
                     const std::function<std::uint64_t(NodeId)>& get_capacity) {
  if (claims.empty() || live_ids.empty()) return;
  std::set<NodeId> free_ids(live_ids.begin(), live_ids.end());
  // A job that has lost its last machine does not displace a running one.
  for (ShareClaim* claim : claims) {
    std::erase_if(claim->machine_ids, [&](NodeId id) { return !free_ids.contains(id); });
  }
  std::ranges::sort(claims, {}, [](const ShareClaim* claim) {
    return std::tuple(claim->rank.scheduling_class, claim->machine_ids.empty(), claim->rank);
  });
  std::vector<std::uint64_t> capacities;
  std::ranges::transform(live_ids, std::back_inserter(capacities), get_capacity);
  std::ranges::sort(capacities);
  std::vector<std::size_t> max_counts;
  const auto get_min_capacity = [&](std::size_t index) {
    return std::min(claims[index]->demand.min_capacity_bytes, capacities.back());
  };
  for (std::size_t index = 0; index < claims.size(); ++index)
    max_counts.push_back(capacities.end() -
                         std::ranges::lower_bound(capacities, get_min_capacity(index)));
  const std::vector<std::size_t> sizes = compute_share_sizes(claims, max_counts, live_ids.size());
  std::vector<std::set<NodeId>> shares(claims.size());

  const auto assign_free_machines = [&](bool is_restricted, const auto& list_candidates) {
    for (std::size_t index = 0; index < claims.size(); ++index) {
      if (shares[index].size() == sizes[index] ||
          is_restricted != (max_counts[index] < live_ids.size()))
        continue;
      for (const NodeId id : list_candidates(*claims[index])) {
        if (shares[index].size() < sizes[index] &&
            (!is_restricted || get_capacity(id) >= get_min_capacity(index)) &&
            !shares[index].contains(id) && free_ids.erase(id) > 0)
          shares[index].insert(id);
      }
    }
  };
  // Each further pass assigns the machines again.
  for (std::size_t pass = 0; pass < kMinConcurrentJobCount; ++pass) {
    for (const bool is_restricted : {true, false}) {
      assign_free_machines(is_restricted, list_held_machines);
      assign_free_machines(is_restricted,
                           [](const ShareClaim& claim) { return claim.demand.preferred_ids; });
      assign_free_machines(is_restricted,
                           [&](const ShareClaim& /*claim*/) -> const auto& { return live_ids; });
    }
    free_ids.insert(live_ids.begin(), live_ids.end());
  }
  for (std::size_t index = 0; index < claims.size(); ++index) {
    claims[index]->machine_ids.assign(shares[index].begin(), shares[index].end());
  }
}

}  // namespace neroli

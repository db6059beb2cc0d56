#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/replication/replicator.h"

namespace neroli {

// The promises of the Paxos that Claims runs for each new job. They are only in memory. In their
// place, the cluster's term record is committed with each term before any ballot has that term, and
// a new process refuses every term up to that of the record. spec/claims.pml and
// spec/resize_ballots.pml are the models.
class ClaimPromises {
 public:
  struct Ballot {
    std::uint32_t term = 0;  // At most one ballot of a job gets a majority in each term.
    std::uint64_t random_id = 0;
    std::uint32_t epoch = 0;  // Known only to the proposer. The ballot fails in any other one.
    // Likewise. False if the majority that gave the promises stored no record of the jobs.
    bool needs_read = false;
    bool operator==(const Ballot&) const = default;
  };
  // Receives std::nullopt if another ballot has interfered, or too few nodes have answered.
  using BallotCallback = std::function<void(std::optional<Ballot>)>;

  // Registers the handler of GatherService::kClaims.
  ClaimPromises(RecordContext context, Replicator& replicator);

  // Passes a new ballot that a majority has promised for all of `ids`.
  // Returns its random_id. The callback never runs inside the call.
  std::uint64_t acquire_promises(const std::vector<JobId>& ids, const BallotCallback& callback);
  // Returns when this node last got a request of the highest ballot for any of `ids`, unless that
  // ballot has `own_random_id`. All nodes get the same requests, so one of the competitors sees
  // none.
  [[nodiscard]] std::optional<TimePoint> find_competitor_time(const std::vector<JobId>& ids,
                                                              std::uint64_t own_random_id) const;
  // Passes `ballot` if a majority has neither lost nor replaced its promises for `ids`, and stores
  // their claim records. Precondition: those are committed.
  void confirm_promises(Ballot ballot, const std::vector<JobId>& ids,
                        const BallotCallback& callback);
  // This node answers requests from the first call at which its replica is ready under its boot ID.
  void handle_readiness_change();
  wire::PromiseReply answer_request(const wire::PromiseRequest& request);

 private:
  struct Promise {
    Ballot ballot;
    TimePoint time;
    // The highest term and random_id of any request, also a refused one. No promise depends on it.
    std::pair<std::uint32_t, std::uint64_t> highest_request{};
    TimePoint request_time{};
  };

  void start_ballot(const std::vector<JobId>& ids, std::uint64_t random_id,
                    const BallotCallback& callback);
  void record_request(Promise& promise, const Ballot& ballot) const;
  void gather_promises(Ballot ballot, bool is_confirmation, const std::vector<JobId>& ids,
                       const BallotCallback& callback);
  void remove_old_promises();

  RecordContext context_;
  Replicator& replicator_;
  std::uint32_t committed_term_ = 0;  // The highest that this node knows to be committed.
  std::uint32_t refused_term_ = 0;    // The next ballot needs a higher term.
  std::uint32_t term_epoch_ = 0;      // In which refused_term_ was raised to the term record.
  // No promise that this node has lost or expired has a higher term.
  std::uint32_t term_floor_ = 0;
  std::optional<BootId> floor_boot_id_;  // The replica's, when term_floor_ took the term record.
  std::map<JobId, Promise> promises_;
  bool is_removal_scheduled_ = false;
};

}  // namespace neroli

#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/replication/record_context.h"

namespace neroli {

// Chooses one submission time for each new job, by single-decree Paxos among the ready nodes.
// An acceptor keeps its vote in memory until it stores the job's record, and then names that
// record. A new process first copies the votes of its neighbors, in place of those it has lost.
class TimeConsensus {
 public:
  using TimesByJobId = std::map<JobId, std::int64_t>;  // Unix time in microseconds.

  // At most one member is not empty. If both are, another proposer has interfered, or too few nodes
  // have answered.
  struct BallotResult {
    TimesByJobId chosen_times{};  // Of all proposed jobs.
    std::vector<VersionedId> stored_jobs{};
    NodeId holder_id = 0;  // Stores `stored_jobs`.
  };

  // Registers the handler of GatherService::kClaims.
  explicit TimeConsensus(RecordContext context);

  // Runs both phases of one ballot. Precondition: `times` is not empty.
  void propose_times(const TimesByJobId& times, const std::function<void(BallotResult)>& callback);
  // Copies the votes, if this is the first call at which the replica is ready.
  void recover_votes();

 private:
  using Ballot = std::pair<std::uint64_t, std::uint64_t>;  // A term and a random ID.

  struct Slot {
    Ballot promised_ballot{};
    Ballot accepted_ballot{};  // Zero while there is no `accepted_time_us`.
    std::int64_t accepted_time_us = 0;
    TimePoint vote_time{};
  };

  // Passes `times` with the highest accepted ones in their place, if a majority grants the vote.
  void run_phase(Ballot ballot, bool is_acceptance, const TimesByJobId& times,
                 const std::function<void(BallotResult)>& callback);
  void answer_claim(const wire::Claim& claim, const std::function<void(std::string)>& reply);
  wire::VoteReply answer_vote(const wire::Vote& vote);
  static void encode_accepted_time(const JobId& id, const Slot& slot, wire::VoteReply& reply);
  void remove_old_slots();

  RecordContext context_;
  std::uint64_t highest_term_ = 0;
  std::map<JobId, Slot> slots_;
  bool is_removal_scheduled_ = false;
  bool has_started_recovery_ = false;
  bool has_recovered_ = false;
  std::vector<std::function<void()>> deferred_votes_;  // Until has_recovered_.
};

}  // namespace neroli

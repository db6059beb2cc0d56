#include "engine/member/search_node.h"

#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

NodeResources create_resources(const Environment& environment, const SearchTuning& tuning) {
  const MemoryPlan memory =
      plan_memory(environment.memory_limit_bytes, environment.compute_executor->get_thread_count(),
                  environment.get_node_count(), tuning);
  return {.tuning = tuning,
          .memory = memory,
          .node_id = environment.node_id,
          .node_count = environment.get_node_count(),
          .run_store = std::make_shared<RunStore>(
              *environment.file_system, environment.memory_accountant,
              RunStore::Limits{tuning.run_memory_bytes.value_or(memory.max_run_bytes),
                               memory.max_run_bytes}),
          .steppers = std::make_shared<StepperInventory>(environment.memory_accountant),
          .memory_accountant = environment.memory_accountant,
          .shutdown_token = environment.shutdown_token};
}

}  // namespace

SearchNode::SearchNode(Environment& environment, Gatherer& gatherer, SearchHost& host,
                       const SearchTuning& tuning)
    : environment_(environment),
      gatherer_(gatherer),
      host_(host),
      resources_(create_resources(environment, tuning)),
      shard_store_(environment, resources_) {
  for (const Channel channel : {Channel::kSearchControl, Channel::kSearchData}) {
    environment.network->set_message_handler(channel, [this](NodeId sender, std::string message) {
      handle_message(sender, std::move(message));
    });
  }
  environment.network->add_disconnect_handler([this](NodeId peer) {
    for (const auto& [attempt_id, member] : members_) member->handle_disconnect(peer);
  });
  gatherer.set_handler(GatherService::kSearch,
                       [this](NodeId origin, const std::string& payload, const Reply& reply) {
                         auto call = parse_engine_message<wire::SearchCall>(payload);
                         shard_store_.wait_until_ready([=, this, call = std::move(call)] {
                           handle_call(origin, call, reply);
                         });
                       });
}

std::shared_ptr<JobCounters> SearchNode::get_counters(const std::string& job_id) {
  return jobs_[job_id].counters;
}

wire::Invite SearchNode::create_invite(const SearchRequest& request) {
  wire::Invite invite;
  invite.set_attempt_id(environment_.generate_random());
  invite.set_driver_boot_id(environment_.boot_id);
  invite.set_attempt_number(++attempt_count_);
  invite.set_canonical_puzzle(request.canonical_puzzle);
  invite.set_max_positions(request.options.max_positions);
  invite.set_find_hardest_start(request.options.find_hardest_start);
  invite.set_solution_only(request.options.solution_only);
  return invite;
}

std::shared_ptr<AttemptMember> SearchNode::accept_invite(const std::string& job_id,
                                                         NodeId driver_id,
                                                         const wire::Invite& invite) {
  if (!members_.contains(invite.attempt_id())) {
    wire::Invite& latest = jobs_[job_id].invites[driver_id];
    if (invite.driver_boot_id() == latest.driver_boot_id() &&
        invite.attempt_number() < latest.attempt_number()) {
      record_probe("engine.late_invite");
      return nullptr;
    }
    end_attempt(std::exchange(latest, invite).attempt_id());
    members_[invite.attempt_id()] =
        std::make_shared<AttemptMember>(environment_, resources_, shard_store_, host_, job_id,
                                        driver_id, invite, get_counters(job_id));
  }
  return members_.at(invite.attempt_id());
}

bool SearchNode::is_member_active(std::uint64_t attempt_id) const {
  const auto member = members_.find(attempt_id);
  return member != members_.end() && member->second->is_active();
}

void SearchNode::end_attempt(std::uint64_t attempt_id) {
  if (const auto entry = members_.extract(attempt_id)) {
    entry.mapped()->fail_attempt(create_failure(wire::FAILURE_CAUSE_STOPPED, resources_.node_id,
                                                resources_.node_id, "the attempt was ended"));
  }
}

void SearchNode::call_nodes(const wire::SearchCall& call, std::vector<NodeId> targets,
                            std::function<void(GatherReplies)> completion,
                            std::function<bool(const GatherReplies&)> is_sufficient,
                            double timeout_factor) {
  std::string payload = call.SerializeAsString();
  auto count_and_complete = [counters = get_counters(call.job_id()), request_size = payload.size(),
                             node_id = resources_.node_id,
                             completion = std::move(completion)](GatherReplies replies) {
    for (const auto& [replier_id, reply] : replies) {
      if (replier_id == node_id) continue;
      add_sum(counters->pending, kByteCounter, request_size + reply.payload.size());
      add_sum(counters->pending, kMessageCounter, 2);
    }
    completion(std::move(replies));
  };
  gatherer_.gather_replies(
      {GatherService::kSearch, std::move(targets), std::move(payload),
       std::chrono::round<Duration>(resources_.tuning.gather_timeout * timeout_factor),
       std::move(is_sufficient)},
      std::move(count_and_complete));
}

void SearchNode::remove_job(const std::string& job_id) {
  if (const auto job = jobs_.extract(job_id)) {
    for (const auto& [driver_id, invite] : job.mapped().invites) end_attempt(invite.attempt_id());
  }
  shard_store_.remove_job(job_id);
}

void SearchNode::remove_jobs(const std::function<bool(const std::string&)>& is_ended) {
  std::vector<std::string> job_ids = shard_store_.list_job_ids();
  for (const auto& [job_id, job] : jobs_) job_ids.push_back(job_id);
  for (const std::string& job_id : job_ids) {
    if (is_ended(job_id)) remove_job(job_id);
  }
}

void SearchNode::handle_message(NodeId sender, std::string message) {
  const auto type = take_trailer<SearchMessageType>(message);
  if (type == SearchMessageType::kAttemptFrame) {
    handle_frame(sender, std::move(message), false);
  } else if (type == SearchMessageType::kRelayedFrame) {
    handle_relayed_frame(std::move(message));
  } else {
    shard_store_.get_transfers().handle_message(sender, type, std::move(message));
  }
}

void SearchNode::handle_relayed_frame(std::string message) {
  const auto route = take_trailer<RelayTrailer>(message);
  if (std::max(route.origin, route.destination) >= resources_.node_count) {
    throw CorruptDataError(fmt::format("a relayed frame has origin={} and destination={}",
                                       route.origin, route.destination));
  }
  if (route.destination != resources_.node_id) {
    environment_.network->send_message(route.destination, Channel::kSearchData,
                                       encode_relayed_frame(std::move(message), route));
    return;
  }
  take_trailer<SearchMessageType>(message);
  handle_frame(route.origin, std::move(message), true);
}

void SearchNode::handle_frame(NodeId sender, std::string message, bool is_relayed) {
  const auto trailer = take_trailer<FrameTrailer>(message);
  const bool is_failure = trailer.kind == FrameKind::kFailure;
  const auto member = members_.find(trailer.attempt_id);
  if (member != members_.end() &&
      (is_failure || trailer.receiver_boot_id == environment_.boot_id)) {
    member->second->receive_frame(sender, {trailer, std::move(message), is_relayed});
  } else if (!is_failure && trailer.kind != FrameKind::kAcknowledgement) {
    record_probe("engine.frame_of_unknown_attempt");
    send_failure_frame(*environment_.network, sender, trailer.attempt_id,
                       create_failure(wire::FAILURE_CAUSE_STOPPED, resources_.node_id,
                                      resources_.node_id, "the node does not know the attempt"));
  }
}

void SearchNode::handle_call(NodeId origin, const wire::SearchCall& call, const Reply& reply) {
  if (call.has_invite()) {
    answer_invite(origin, call, reply);
  } else if (call.has_copy_shards()) {
    copy_shards(call, reply);
  } else if (call.has_find_keys()) {
    find_keys(call, reply);
  } else if (call.has_query_activity()) {
    wire::ActivityReply answer;
    answer.set_is_active(is_member_active(call.query_activity().attempt_id()));
    reply(answer.SerializeAsString());
  } else if (const auto member = members_.find(call.join().attempt_id());
             member != members_.end()) {
    member->second->accept_join(call.join());
    reply({});
  }
}

void SearchNode::answer_invite(NodeId origin, const wire::SearchCall& call, const Reply& reply) {
  // The driver's own member exists already, unless its job has ended.
  if (origin != resources_.node_id && !accept_invite(call.job_id(), origin, call.invite())) return;
  wire::InviteReply answer;
  if (call.invite().lists_shards()) {
    for (const auto& shard : shard_store_.list_shards(call.job_id())) {
      *answer.add_shards() = shard->footer.description();
    }
    *answer.mutable_counters() = get_counters(call.job_id())->totals;
    *answer.mutable_unreported_counters() = get_counters(call.job_id())->unreported;
  }
  StorageFailures& storage = get_counters(call.job_id())->storage_failures;
  if (call.invite().retries_storage()) storage.detail.clear();
  if (!storage.detail.empty()) answer.clear_shards();
  answer.set_storage_failure(storage.detail);
  answer.set_storage_failure_count(storage.count);
  const auto& member_ids = call.invite().link_check_node_ids();
  const std::set<NodeId> peer_ids =
      list_exchange_peers(std::vector(member_ids.begin(), member_ids.end()), resources_.node_id,
                          resources_.node_count, resources_.tuning);
  environment_.peer_health->check_links(peer_ids, resources_.tuning.gather_timeout / 2,
                                        [=](const std::set<NodeId>& unreachable_ids) mutable {
                                          for (const NodeId peer_id : peer_ids) {
                                            unreachable_ids.contains(peer_id)
                                                ? answer.add_unreachable_node_ids(peer_id)
                                                : answer.add_reachable_node_ids(peer_id);
                                          }
                                          reply(answer.SerializeAsString());
                                        });
}

void SearchNode::copy_shards(const wire::SearchCall& call, const Reply& reply) {
  const wire::CopyShards& copies = call.copy_shards();
  // A failed copy needs no report: the member that lacks the shard fails the attempt.
  const auto remaining_count = std::make_shared<std::size_t>(1);
  const auto count_copy = [remaining_count, reply] {
    if (--*remaining_count == 0) reply({});
  };
  for (const wire::ShardCopy& copy : copies.copies()) {
    if (copy.source_id() != resources_.node_id) continue;
    if (auto shard = shard_store_.find_shard(call.job_id(), copies.set_id(), copy.index())) {
      ++*remaining_count;
      shard_store_.copy_shard(shard, copy.destination_id(), get_counters(call.job_id()),
                              [this, shard, count_copy](TransferOutcome outcome) {
                                // The next attempt would otherwise choose the same source.
                                if (outcome == TransferOutcome::kUnreadable)
                                  shard_store_.remove_shard(*shard);
                                count_copy();
                              });
    }
  }
  count_copy();
}

void SearchNode::find_keys(const wire::SearchCall& call, const Reply& reply) {
  struct Lookup {
    ShardStore::ShardList shards;
    ShardStore::ShardList unreadable_shards;
    wire::FindKeysReply answer;
  };
  const auto lookup = std::make_shared<Lookup>();
  for (auto& shard : shard_store_.list_shards(call.job_id())) {
    if (shard->footer.description().set().id() != call.find_keys().set_id()) continue;
    lookup->shards.push_back(std::move(shard));
  }
  // On the file thread, the lookup would wait behind every queued shard of a slow disk.
  environment_.compute_executor->submit_short_work(
      [lookup, query = call.find_keys(), node = resources_] {
        for (const auto& shard : lookup->shards) {
          const auto failure = capture_failure([&] {
            std::string_view input = query.run();
            const Run run = parse_run(input);
            std::vector<KeyWord> keys;
            const auto puzzle =
                node.puzzles->prepare_puzzle(query.canonical_puzzle(), node.memory_accountant);
            decode_slice({run.chunks, run.payload}, puzzle->space->get_key_word_count(), keys);
            keys = find_shard_keys(*shard, keys, *puzzle);
            lookup->answer.mutable_keys()->Add(keys.begin(), keys.end());
            lookup->answer.add_searched_indices(shard->footer.description().index());
          });
          if (failure) lookup->unreadable_shards.push_back(shard);
        }
      },
      [this, lookup, reply] {
        for (const auto& shard : lookup->unreadable_shards) {
          record_probe("engine.corrupt_trace_shard");
          shard_store_.remove_shard(*shard);
        }
        reply(lookup->answer.SerializeAsString());
      });
}

}  // namespace neroli

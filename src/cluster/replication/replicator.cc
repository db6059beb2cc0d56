#include "cluster/replication/replicator.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/membership/membership.h"
#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxBatchesInFlight = 2;
constexpr std::size_t kMaxBatchSize = 2048;
constexpr Duration kListTimeout = std::chrono::seconds(3);

std::set<JobId> find_disputed_ids(const std::vector<ListKey>& keys,
                                  const std::map<std::string, wire::RecordReply>& replies) {
  std::set<JobId> disputed_ids;
  for (const auto& [payload, reply] : replies) {
    if (!reply.is_ready() || replies.size() == 1) continue;
    std::set<std::string_view> ids;
    for (const wire::ListKey& key : reply.keys()) ids.insert(key.id());
    for (const ListKey& key : keys) {
      if (!ids.contains(encode_job_id(key.id))) disputed_ids.insert(key.id);
    }
  }
  return disputed_ids;
}

bool has_equal_job_ids(const std::map<std::string, wire::RecordReply>& replies) {
  std::set<std::uint64_t> digests;
  for (const auto& [payload, reply] : replies) {
    if (!reply.is_ready()) continue;
    if (!reply.has_summary()) return false;
    digests.insert(reply.summary().root_digest());
  }
  return digests.size() == 1;
}

}  // namespace

void Replicator::commit_proposals(std::vector<Proposal> proposals, Duration max_delay,
                                  RecordsCallback callback) {
  if (proposals.empty()) {
    context_.timers.run_after(
        {}, [callback = std::move(callback)] { callback(std::vector<Record>{}); });
    return;
  }
  const auto operation = std::make_shared<Operation>(
      Operation{std::vector<Record>(proposals.size()), proposals.size(), std::move(callback)});
  const TimePoint due_time = context_.environment.clock->get_time() + max_delay;
  std::vector<Item> final_items;
  for (std::size_t index = 0; index < proposals.size(); ++index) {
    Item item{std::move(proposals[index]), operation, index, due_time};
    if (is_final(item.proposal)) {
      final_items.push_back(std::move(item));
    } else {
      queue_.push_back(std::move(item));
    }
  }
  if (final_items.size() < proposals.size()) schedule_batch(due_time);
  answer_locally(std::move(final_items));
}

void Replicator::read_records(const std::vector<JobId>& ids, RecordsCallback callback) {
  std::vector<Proposal> proposals;
  proposals.reserve(ids.size());
  for (const JobId& id : ids) proposals.push_back({id, nullptr});
  commit_proposals(std::move(proposals), {}, std::move(callback));
}

void Replicator::write_records(const std::vector<Record>& records, Duration max_delay,
                               RecordsCallback callback) {
  std::vector<Proposal> proposals;
  proposals.reserve(records.size());
  for (const Record& record : records) proposals.push_back({record->id, record});
  commit_proposals(std::move(proposals), max_delay, std::move(callback));
}

// An unready replica misses tombstones for as long as its fault lasts, so it asks the others if
// they can answer.
bool Replicator::has_final_record(const JobId& id) const {
  const Replica& replica = context_.replica;
  const RecordVersion stored = replica.get_stored_version(id);
  return is_final_state(stored.state) && replica.get_index().is_committed(id, stored) &&
         !replica.has_unsynced_end(id) &&
         (replica.is_ready() || !context_.membership.has_quorum(NodeState::kReady));
}

// A committed result needs no round, unless the proposal is another result to compare it with.
bool Replicator::is_final(const Proposal& proposal) const {
  return !proposal.needs_round && !is_final_state(get_version(proposal.record).state) &&
         has_final_record(proposal.id);
}

void Replicator::answer_locally(std::vector<Item> items) {
  if (items.empty()) return;
  std::vector<JobId> ids;
  std::vector<RecordState> states;
  for (const Item& item : items) {
    ids.push_back(item.proposal.id);
    states.push_back(context_.replica.get_stored_version(item.proposal.id).state);
  }
  context_.replica.read_records(ids, [this, items = std::move(items), states = std::move(states)](
                                         const std::optional<std::vector<Record>>& records) {
    for (std::size_t index = 0; index < items.size(); ++index) {
      if (!records) {
        fail_item(items[index]);
      } else if (const Record& record = (*records)[index]; record->version.state == states[index]) {
        finish_item(items[index], record);
      } else {
        // A write that preceded the read has stored a tombstone or a quarantine, which need not be
        // committed.
        record_probe("records_local_read_overtaken");
        queue_.emplace_back(items[index]).proposal.needs_round = true;
        schedule_batch(items[index].due_time);
      }
    }
  });
}

void Replicator::schedule_batch(TimePoint due_time) {
  if (due_time >= next_batch_time_) return;
  next_batch_time_ = due_time;
  Clock& clock = *context_.environment.clock;
  batch_timer_ = clock.start_timer(std::max(due_time - clock.get_time(), Duration::zero()), [this] {
    next_batch_time_ = TimePoint::max();
    start_batches();
  });
}

bool Replicator::is_oversized(const Item& item) const {
  return item.proposal.record && item.proposal.record->bytes.size() > flow_.max_bytes;
}

// A job is in one batch at a time, so a read that follows a result's write needs no round.
bool Replicator::must_wait(const Item& item) const {
  return ids_in_flight_.contains(item.proposal.id) || (has_oversized_batch_ && is_oversized(item));
}

void Replicator::start_batches() {
  while (batch_count_ < kMaxBatchesInFlight) {
    TimePoint due_time = TimePoint::max();
    for (const Item& item : queue_) {
      if (item.due_time < due_time && !must_wait(item)) {
        due_time = item.due_time;
      }
    }
    if (due_time > context_.environment.clock->get_time()) return schedule_batch(due_time);

    std::vector<Item> items;
    std::vector<Item> final_items;
    std::size_t byte_count = 0;
    for (auto item = queue_.begin();
         item != queue_.end() && items.size() < kMaxBatchSize && byte_count <= flow_.max_bytes;) {
      if (must_wait(*item)) {
        ++item;
        continue;
      }
      if (item->proposal.record) byte_count += item->proposal.record->bytes.size();
      (is_final(item->proposal) ? final_items : items).push_back(std::move(*item));
      item = queue_.erase(item);
    }
    answer_locally(std::move(final_items));
    if (!items.empty()) run_batch(std::move(items));
  }
}

void Replicator::run_batch(std::vector<Item> items) {
  ++batch_count_;
  QuorumBatch batch;
  for (Item& item : items) {
    item.is_oversized = is_oversized(item);
    has_oversized_batch_ |= item.is_oversized;
    ids_in_flight_.insert(item.proposal.id);
    Record& record = batch.records[item.proposal.id];
    record = merge_record_pair(record, item.proposal.record);
    if (const auto& check = item.proposal.promise_check) {
      auto& checks = batch.promise_checks;
      if (checks.empty() || checks.back().first != check) checks.emplace_back().first = check;
      checks.back().second.push_back(item.proposal.id);
    }
  }
  std::vector<JobId> stored_ids;
  for (const auto& [id, record] : batch.records) {
    if (record) batch.new_records.push_back(record);
    if (context_.replica.get_stored_version(id) > get_version(record)) stored_ids.push_back(id);
  }
  const bool needs_store = !stored_ids.empty() || !context_.replica.is_caught_up();
  auto commit = [this, batch = std::move(batch), items = std::move(items)](
                    const std::optional<std::vector<Record>>& stored_records) mutable {
    if (!stored_records || !context_.replica.is_caught_up()) {
      return finish_batch(items, std::nullopt);
    }
    for (const Record& stored : *stored_records) {
      batch.records[stored->id] = merge_record_pair(batch.records[stored->id], stored);
    }
    commit_batch(
        context_, flow_, std::move(batch),
        [this, items = std::move(items)](const auto& records) { finish_batch(items, records); });
  };
  if (needs_store) {
    context_.replica.read_records(stored_ids, std::move(commit));
  } else {
    commit(std::vector<Record>{});
  }
}

void Replicator::finish_batch(const std::vector<Item>& items,
                              const std::optional<std::map<JobId, Record>>& records) {
  --batch_count_;
  for (const Item& item : items) ids_in_flight_.erase(item.proposal.id);
  if (std::ranges::any_of(items, &Item::is_oversized)) has_oversized_batch_ = false;
  if (records) {
    start_batches();
    for (const Item& item : items) finish_item(item, records->at(item.proposal.id));
    return;
  }
  // The queued items would each wait for a timeout of their own.
  const std::list<Item> queued_items = std::exchange(queue_, {});
  for (const Item& item : items) fail_item(item);
  for (const Item& item : queued_items) fail_item(item);
}

void Replicator::finish_item(const Item& item, Record record) {
  Operation& operation = *item.operation;
  if (record && (item.proposal.includes_claim || !is_claim_record(*record)))
    operation.records[item.index] = std::move(record);
  if (--operation.remaining_count > 0 || !operation.callback) return;
  std::exchange(operation.callback, nullptr)(std::move(operation.records));
}

void Replicator::fail_item(const Item& item) {
  if (item.operation->callback) std::exchange(item.operation->callback, nullptr)(std::nullopt);
}

void Replicator::list_keys(const PageQuery& page,
                           std::function<void(std::optional<ListedKeys>)> callback) {
  struct Listing {
    BootRecordTally boot_tally;
    PageSelector selector;
    std::map<std::string, wire::RecordReply> replies_by_payload{};  // Most payloads are equal.
    std::vector<NodeId> ready_nodes{};
  };
  const auto listing = std::make_shared<Listing>(
      Listing{BootRecordTally(context_.replica.get_boot_table()), PageSelector(page)});
  const auto add_reply = [listing](NodeId node, const GatherReply& reply) {
    const auto [entry, is_new] = listing->replies_by_payload.try_emplace(reply.payload);
    wire::RecordReply& message = entry->second;
    if (is_new) {
      message = parse_message<wire::RecordReply>(reply.payload);
      for (const wire::ListKey& key : message.keys()) {
        if (key.id().size() != sizeof(JobId)) continue;
        listing->selector.add_key(decode_list_key(key));
      }
    }
    listing->boot_tally.add_reply(node, message);
    if (message.is_ready()) listing->ready_nodes.push_back(node);
  };
  const auto is_outdated = [this, configuration = context_.environment.configuration] {
    return configuration != context_.environment.configuration;
  };
  const auto has_majority = [this, listing, is_outdated](const GatherReplies&) {
    return is_outdated() || has_current_quorum(context_, listing->ready_nodes, listing->boot_tally);
  };

  wire::RecordRequest request;
  request.set_boot_digest(context_.replica.get_boot_digest());
  encode_page_query(page, *request.mutable_list_keys());
  ++context_.metrics.replication_rounds;
  context_.gatherer.gather_replies(
      {GatherService::kRecords, list_all_nodes(context_.environment), request.SerializeAsString(),
       kListTimeout, has_majority, add_reply},
      [=, this, callback = std::move(callback)](const GatherReplies& replies) {
        if (is_outdated()) return list_keys(page, callback);
        if (!has_majority(replies)) return callback(std::nullopt);
        const std::vector<ListKey>& keys = listing->selector.sort_keys();
        callback(ListedKeys{keys, find_disputed_ids(keys, listing->replies_by_payload),
                            has_equal_job_ids(listing->replies_by_payload)});
      });
}

}  // namespace neroli

#include "cluster/replication/quorum_batch.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

using std::chrono::milliseconds;

constexpr Duration kOfferTimeout = milliseconds(3000);
constexpr Duration kConfirmationTimeout = milliseconds(1500);
constexpr Duration kOfferRetryDelay = milliseconds(25);
constexpr std::size_t kMinRetryCount = 2;
// No failed round is repeated after this time, from the start or the last transfer of records.
constexpr Duration kRetryPeriod = milliseconds(3000);
// Two offers of twice the size then still fit into kOfferTimeout.
constexpr Duration kQuickOfferTime = milliseconds(500);
// An offer with fewer bytes of records congests no link.
constexpr std::size_t kMinBulkOfferBytes = 4096;

// What the ready nodes have answered to one offer.
struct OfferTally {
  std::vector<NodeId> ready_nodes;
  std::map<NodeId, BootId> acknowledgements;  // The nodes that have synced the whole batch.
  std::set<JobId> lacking_ids;
  std::map<JobId, std::pair<RecordVersion, NodeId>> higher_versions;
};

// Pending callbacks keep the object alive.
class BatchCommit : public std::enable_shared_from_this<BatchCommit> {
 public:
  using Callback = std::function<void(std::optional<std::map<JobId, Record>>)>;

  BatchCommit(RecordContext context, OfferFlow& flow, QuorumBatch batch, Callback callback)
      : context_(context),
        flow_(flow),
        batch_(std::move(batch)),
        callback_(std::move(callback)),
        retry_deadline_(context.environment.clock->get_time() + kRetryPeriod),
        boot_tally_(context.replica.get_boot_table()) {}

  void send_offer() {
    wire::RecordRequest request;
    wire::Offer& offer = *request.mutable_offer();
    uncommitted_ids_.clear();
    for (const auto& [id, record] : batch_.records) {
      encode_versioned_id({id, get_version(record)}, *offer.add_versions());
      if (record && !context_.replica.get_index().is_committed(id, record->version)) {
        uncommitted_ids_.insert(id);
      }
    }
    offered_bytes_ = 0;
    for (const Record& record : take_offered_records()) {
      offered_bytes_ += record->bytes.size();
      offer.add_records(record->bytes);
    }
    excess_time_ = compute_excess_time(offered_bytes_, flow_.max_bytes);
    offer_time_ = context_.environment.clock->get_time();

    tally_ = {};
    configuration_ = context_.environment.configuration;
    boot_tally_ = BootRecordTally(context_.replica.get_boot_table());
    request.set_boot_digest(context_.replica.get_boot_digest());
    std::string payload = std::exchange(request, {}).SerializeAsString();
    ++context_.metrics.replication_rounds;
    context_.gatherer.gather_replies(
        {.service = GatherService::kRecords,
         .targets = list_all_nodes(context_.environment),
         .payload = std::move(payload),
         .timeout = kOfferTimeout + excess_time_,
         // With this node among them, later reads find the records in the local replica.
         .is_sufficient =
             [this](const GatherReplies& replies) {
               return is_outdated() ||
                      (has_ready_majority() && replies.contains(context_.environment.node_id));
             },
         .on_reply = [this](NodeId node, const GatherReply& reply) { count_reply(node, reply); },
         // The confirmation asks only these nodes. Of a bare majority, it would await the slowest.
         .has_grace_period = !uncommitted_ids_.empty() && !is_full_mesh(context_.environment)},
        [self = shared_from_this()](const GatherReplies& replies) { self->finish_offer(replies); });
  }

 private:
  // The other new records are reported as lacking, and go into the next offer.
  std::vector<Record> take_offered_records() {
    std::vector<Record> records = std::exchange(batch_.new_records, {});
    std::size_t count = 0;
    std::size_t byte_count = 0;
    for (; count < records.size(); ++count) {
      if (count > 0 && byte_count + records[count]->bytes.size() > flow_.max_bytes) break;
      byte_count += records[count]->bytes.size();
    }
    records.resize(count);
    // The replies to an offer without records show that the earlier ones have left the queues, and
    // that a long timeout is worth the wait.
    const bool needs_probe = byte_count > flow_.max_bytes ||
                             (flow_.may_be_congested && byte_count >= kMinBulkOfferBytes);
    if (has_read_ || !needs_probe) return records;
    record_probe("records_offer_probed");
    // Without a majority, this node's store still keeps them.
    if (flow_.may_be_congested && !context_.replica.is_write_queue_full())
      context_.replica.merge_records(std::move(records), [](bool /*is_synced*/) {});
    return {};
  }

  void update_flow(bool has_majority) {
    flow_.may_be_congested = !has_majority;
    if (offered_bytes_ < kMinBulkOfferBytes) return;
    const TimePoint now = context_.environment.clock->get_time();
    if (has_majority) retry_deadline_ = now + kRetryPeriod + excess_time_;
    if (now - offer_time_ >= kOfferTimeout) {
      flow_.max_bytes = kMinPartBytes;
    } else if (has_majority && now - offer_time_ < kQuickOfferTime) {
      flow_.max_bytes = std::clamp(2 * offered_bytes_, flow_.max_bytes, kMaxRecordBytesPerMessage);
    }
  }

  void count_reply(NodeId node, const GatherReply& reply) {
    const auto message = parse_message<wire::RecordReply>(reply.payload);
    boot_tally_.add_reply(node, message);
    if (!message.is_ready()) return;
    tally_.ready_nodes.push_back(node);
    bool holds_batch = true;
    for (const auto& [id, version] : decode_versioned_ids(message.versions())) {
      const auto found = batch_.records.find(id);
      if (found == batch_.records.end()) continue;
      if (version > get_version(found->second)) {
        auto& highest = tally_.higher_versions[id];
        if (version > highest.first) highest = {version, node};
      } else if (uncommitted_ids_.contains(id)) {
        tally_.lacking_ids.insert(id);
        holds_batch = false;
      }
    }
    if (holds_batch) {
      tally_.acknowledgements.emplace(node, get_replica_boot_id(reply.boot_id, message));
    }
  }

  // Replies count only in the configuration of their offer: a new voter can have replied before it
  // received the records of the old ones.
  [[nodiscard]] bool is_outdated() const {
    return configuration_ != context_.environment.configuration;
  }

  [[nodiscard]] bool is_quorum(const std::vector<NodeId>& node_ids) const {
    return !is_outdated() && configuration_->is_quorum(node_ids);
  }

  bool has_ready_majority() {
    return has_current_quorum(context_, tally_.ready_nodes, boot_tally_);
  }

  void finish_offer(const GatherReplies& replies) {
    context_.replica.merge_boot_table(boot_tally_.get_merged_table(), [](bool /*is_synced*/) {});
    if (is_outdated()) {
      record_probe("records_configuration_changed");
      return send_offer();
    }
    const bool has_majority = has_ready_majority();
    update_flow(has_majority);
    if (!has_majority) {
      // Nodes that reply without being ready are catching up, which is usually quick, and a reset
      // connection can succeed at the next attempt.
      const bool may_succeed = has_quorum_replied(context_.environment.configuration, replies) ||
                               retry_count_ < kMinRetryCount;
      return may_succeed ? retry_offer() : callback_(std::nullopt);
    }
    std::erase_if(tally_.acknowledgements,
                  [this](const auto& entry) { return boot_tally_.is_superseded(entry.first); });
    for (const JobId& id : tally_.lacking_ids) batch_.new_records.push_back(batch_.records[id]);
    // One read suffices: a record that appears later is concurrent with this batch.
    if (!has_read_ && !tally_.higher_versions.empty()) return fetch_higher_records();
    has_read_ = true;
    if (uncommitted_ids_.empty()) return succeed();
    if (is_quorum(list_node_ids(tally_.acknowledgements))) return send_confirmation();
    record_probe("records_written_back");
    send_offer();
  }

  // Takes one holder's records at a time, and then writes them all back.
  void fetch_higher_records() {
    if (tally_.higher_versions.empty()) {
      has_read_ = true;
      return send_offer();
    }
    record_probe("records_higher_version_fetched");
    const NodeId holder = tally_.higher_versions.begin()->second.second;
    std::vector<VersionedId> entries;
    for (const auto& [id, highest] : tally_.higher_versions) {
      if (highest.second == holder) entries.push_back({id, highest.first});
    }
    fetch_records(context_.gatherer, holder, std::move(entries),
                  [self = shared_from_this()](const std::optional<std::vector<Record>>& records) {
                    if (!records) return self->retry_offer();
                    for (const Record& record : *records) {
                      self->tally_.higher_versions.erase(record->id);
                      Record& known = self->batch_.records[record->id];
                      known = merge_record_pair(known, record);
                      self->batch_.new_records.push_back(known);
                    }
                    self->fetch_higher_records();
                  });
  }

  // A node that has acknowledged, lost its disk and caught up from nodes that the offer had not
  // reached yet holds nothing. It has a new boot ID by now, and does not count.
  void send_confirmation() {
    wire::RecordRequest request;
    wire::Offer& offer = *request.mutable_offer();
    for (const auto& [check, ids] : batch_.promise_checks) {
      wire::PromiseRequest& encoded = *offer.add_promise_checks();
      *encoded.mutable_ballot() = check->ballot;
      encoded.set_is_confirmation(true);
      for (const JobId& id : ids) encoded.add_ids(encode_job_id(id));
      request.set_boot_digest(context_.replica.get_boot_digest());
    }
    confirming_ids_.clear();
    promising_ids_.clear();
    boot_tally_ = BootRecordTally(context_.replica.get_boot_table());
    ++context_.metrics.replication_rounds;
    context_.gatherer.gather_replies(
        {.service = GatherService::kRecords,
         .targets = list_node_ids(tally_.acknowledgements),
         .payload = request.SerializeAsString(),
         .timeout = kConfirmationTimeout,
         .is_sufficient =
             [this](const GatherReplies&) { return is_outdated() || is_quorum(confirming_ids_); },
         .on_reply =
             [this](NodeId node, const GatherReply& reply) {
               const auto message = parse_message<wire::RecordReply>(reply.payload);
               const BootId boot_id = get_replica_boot_id(reply.boot_id, message);
               boot_tally_.add_reply(node, message);
               if (boot_id != tally_.acknowledgements.at(node)) {
                 record_probe("records_confirmation_boot_changed");
               } else if (message.is_ready()) {
                 confirming_ids_.push_back(node);
                 if (message.has_promises()) promising_ids_.push_back(node);
               }
             }},
        [self = shared_from_this()](const GatherReplies&) { self->finish_confirmation(); });
  }

  // The records were committed when the round began, so each promise has outlasted their commit.
  void finish_confirmation() {
    if (!is_quorum(confirming_ids_)) return retry_offer();
    if (has_current_quorum(context_, promising_ids_, boot_tally_)) {
      for (const auto& [check, ids] : batch_.promise_checks) {
        if (check->epoch == configuration_->get_epoch()) check->confirmed_count += ids.size();
      }
    }
    succeed();
  }

  void retry_offer() {
    record_probe("records_round_retried");
    ++retry_count_;
    if (context_.environment.clock->get_time() >= retry_deadline_) return callback_(std::nullopt);
    context_.timers.run_after(kOfferRetryDelay,
                              [self = shared_from_this()] { self->send_offer(); });
  }

  void succeed() {
    for (const auto& [id, record] : batch_.records) {
      if (record) context_.replica.mark_committed(id, record->version);
    }
    callback_(std::move(batch_.records));
  }

  RecordContext context_;
  OfferFlow& flow_;
  QuorumBatch batch_;
  Callback callback_;
  TimePoint retry_deadline_;
  std::size_t retry_count_ = 0;
  bool has_read_ = false;
  std::size_t offered_bytes_ = 0;  // These three describe the last offer.
  Duration excess_time_{};
  TimePoint offer_time_;
  std::set<JobId> uncommitted_ids_;
  ConfigurationPointer configuration_;  // At the last offer.
  OfferTally tally_;
  BootRecordTally boot_tally_;
  std::vector<NodeId> confirming_ids_;
  std::vector<NodeId> promising_ids_;  // Those of them that have granted every promise check.
};

}  // namespace

bool has_current_quorum(RecordContext context, const std::vector<NodeId>& senders,
                        BootRecordTally& tally) {
  const Configuration& configuration = *context.environment.configuration;
  if (!configuration.is_quorum(senders)) return false;
  tally.merge_table(context.replica.get_boot_table());
  const std::vector<NodeId> current_ids = tally.list_current(senders);
  if (current_ids.size() < senders.size()) record_probe("records_reply_superseded");
  return configuration.is_quorum(current_ids);
}

void commit_batch(RecordContext context, OfferFlow& flow, QuorumBatch batch,
                  std::function<void(std::optional<std::map<JobId, Record>>)> callback) {
  std::make_shared<BatchCommit>(context, flow, std::move(batch), std::move(callback))->send_offer();
}

}  // namespace neroli

#include "cluster/replication/boot_table.h"

#include <algorithm>

namespace neroli {
namespace {

constexpr int kTieBreakerBitCount = 20;

void append_boot_record(NodeId node, const BootRecord& record, wire::BootRecords& encoded) {
  encoded.add_node_ids(node);
  encoded.add_store_numbers(record.store_number);
  encoded.add_boot_numbers(record.boot_number);
}

}  // namespace

BootRecord create_boot_record(const BootRecord& known, bool has_complete_history,
                              std::chrono::system_clock::time_point wall_time,
                              std::uint64_t random_bits) {
  const std::uint64_t time_ms = std::max<std::int64_t>(
      std::chrono::floor<std::chrono::milliseconds>(wall_time.time_since_epoch()).count(), 0);
  const auto raise_number = [&](std::uint64_t number) {
    const std::uint64_t counter = std::max((number >> kTieBreakerBitCount) + 1, time_ms);
    return counter << kTieBreakerBitCount | random_bits >> (64 - kTieBreakerBitCount);
  };
  if (has_complete_history) return {known.store_number, raise_number(known.boot_number)};
  return {raise_number(known.store_number), 0};
}

void BootTable::set_record(NodeId node, const BootRecord& record) {
  if (record == get_record(node)) return;
  if (node >= records_.size()) records_.resize(node + 1);
  records_[node] = record;
  while (!records_.empty() && records_.back() == BootRecord{}) records_.pop_back();
}

std::uint64_t BootTable::compute_digest() const {
  return compute_record_digest(encode_records().SerializeAsString());
}

void BootTable::merge_table(const BootTable& other) {
  records_.resize(std::max(records_.size(), other.records_.size()));
  for (NodeId node = 0; node < records_.size(); ++node) {
    records_[node] = std::max(records_[node], other.get_record(node));
  }
}

wire::BootRecords BootTable::encode_records() const {
  wire::BootRecords encoded;
  for (NodeId node = 0; node < records_.size(); ++node) {
    append_boot_record(node, records_[node], encoded);
  }
  return encoded;
}

wire::BootRecords BootTable::encode_differences(const BootTable& base) const {
  wire::BootRecords encoded;
  for (NodeId node = 0; node < std::max(records_.size(), base.records_.size()); ++node) {
    if (get_record(node) != base.get_record(node))
      append_boot_record(node, get_record(node), encoded);
  }
  return encoded;
}

BootTable BootTable::overlay_records(const wire::BootRecords& encoded) const {
  BootTable table = *this;
  const int record_count = std::min(
      {encoded.node_ids_size(), encoded.store_numbers_size(), encoded.boot_numbers_size()});
  for (int index = 0; index < record_count; ++index) {
    if (const NodeId node = encoded.node_ids(index); node < kMinWorkerId) {
      table.set_record(node, {encoded.store_numbers(index), encoded.boot_numbers(index)});
    }
  }
  return table;
}

void BootRecordTally::add_reply(NodeId sender, const wire::RecordReply& reply) {
  if (reply.boot_records().node_ids().empty()) return;
  const BootTable sender_table = request_table_.overlay_records(reply.boot_records());
  sender_records_.set_record(sender, sender_table.get_record(sender));
  merged_table_.merge_table(sender_table);
}

std::vector<NodeId> BootRecordTally::list_current(std::vector<NodeId> senders) const {
  std::erase_if(senders, [this](NodeId sender) { return is_superseded(sender); });
  return senders;
}

}  // namespace neroli

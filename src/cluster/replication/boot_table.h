#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "cluster/protocol/messaging.h"

namespace neroli {

// Ranks the processes that have used one node ID: the highest record supersedes all others. Each
// number is a counter in bits 20 to 63 and a random tie-breaker in bits 0 to 19. Zeros mean that no
// record is known.
struct BootRecord {
  std::uint64_t store_number = 0;
  std::uint64_t boot_number = 0;
  auto operator<=>(const BootRecord&) const = default;
};

// Returns a record above `known`. That of an unmarked store also outranks every later boot of the
// store that it replaces.
BootRecord create_boot_record(const BootRecord& known, bool has_complete_history,
                              std::chrono::system_clock::time_point wall_time,
                              std::uint64_t random_bits);

// The highest known boot record of every node.
class BootTable {
 public:
  [[nodiscard]] BootRecord get_record(NodeId node) const {
    return node < records_.size() ? records_[node] : BootRecord{};
  }
  void set_record(NodeId node, const BootRecord& record);
  [[nodiscard]] bool is_empty() const { return records_.empty(); }
  [[nodiscard]] std::uint64_t compute_digest() const;

  // Keeps the higher record of each node.
  void merge_table(const BootTable& other);

  [[nodiscard]] wire::BootRecords encode_records() const;
  // Encodes only the records that differ from those of `base`.
  [[nodiscard]] wire::BootRecords encode_differences(const BootTable& base) const;
  // Returns a copy in which the records of `encoded` replace this table's. Skips invalid IDs.
  [[nodiscard]] BootTable overlay_records(const wire::BootRecords& encoded) const;

  bool operator==(const BootTable&) const = default;

 private:
  std::vector<BootRecord> records_;  // By NodeId. The last one is not zero.
};

// Finds the replies of one gather that come from superseded processes.
class BootRecordTally {
 public:
  // `request_table` is the table that the request carried, whole or as a digest.
  explicit BootRecordTally(const BootTable& request_table)
      : request_table_(request_table),
        merged_table_(request_table),
        sender_records_(request_table) {}

  void add_reply(NodeId sender, const wire::RecordReply& reply);
  void merge_table(const BootTable& table) { merged_table_.merge_table(table); }

  // Returns true if any reply or merged table outranks the record under which `sender` replied.
  [[nodiscard]] bool is_superseded(NodeId sender) const {
    return sender_records_.get_record(sender) < merged_table_.get_record(sender);
  }
  // Returns the `senders` that are not superseded.
  [[nodiscard]] std::vector<NodeId> list_current(std::vector<NodeId> senders) const;
  [[nodiscard]] const BootTable& get_merged_table() const { return merged_table_; }

 private:
  BootTable request_table_;
  BootTable merged_table_;
  BootTable sender_records_;  // Each sender's record of itself.
};

}  // namespace neroli

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/replication/quorum_batch.h"

namespace neroli {

// On a grid, a record that a small job's result would replace can wait this long for it. That
// covers the search on a core that a large job keeps busy.
inline constexpr Duration kGridWriteDelay = std::chrono::milliseconds(250);

// A read of job `id`, and also a write if `record` is not null.
struct Proposal {
  JobId id{};
  Record record;
  bool needs_round = false;     // Also for a committed result, which a tombstone can have replaced.
  bool includes_claim = false;  // Otherwise a claim record is passed as null.
  std::shared_ptr<PromiseCheck> promise_check = nullptr;  // Of the ballot that writes `record`.
};

// The committed solution record of an import is not final: a searched one replaces it.
inline Proposal create_solution_read(const JobId& job_id) {
  return {compute_solution_record_id(job_id), nullptr, /*needs_round=*/true};
}

struct ListedKeys {
  std::vector<ListKey> keys;
  std::set<JobId> disputed_ids;  // Of the keys that only some nodes of the majority have supplied.
  // True if these nodes are known to hold the same jobs. Only a list by state reports it.
  bool has_equal_job_ids = false;
};

// Reads and writes job records on a majority, in batches that concurrent callers share.
class Replicator {
 public:
  explicit Replicator(RecordContext context) : context_(context) {}

  // Passes the committed record of each proposal, or null if a majority has none. The proposals
  // wait up to `max_delay` for a batch that starts anyway. The callback never runs inside the call.
  void commit_proposals(std::vector<Proposal> proposals, Duration max_delay,
                        RecordsCallback callback);
  void read_records(const std::vector<JobId>& ids, RecordsCallback callback);
  void write_records(const std::vector<Record>& records, Duration max_delay,
                     RecordsCallback callback);

  // Returns true if a read of the job needs no round.
  [[nodiscard]] bool has_final_record(const JobId& id) const;

  // Passes the keys of `page` among the records that any node of a majority stores.
  void list_keys(const PageQuery& page, std::function<void(std::optional<ListedKeys>)> callback);

 private:
  struct Operation {
    std::vector<Record> records;
    std::size_t remaining_count = 0;
    RecordsCallback callback;  // Empty once it has run.
  };
  struct Item {
    Proposal proposal;
    std::shared_ptr<Operation> operation;
    std::size_t index = 0;
    TimePoint due_time;
    bool is_oversized =
        false;  // Its batch has begun, and its record exceeded the flow's max_bytes.
  };

  [[nodiscard]] bool is_final(const Proposal& proposal) const;
  [[nodiscard]] bool is_oversized(const Item& item) const;
  [[nodiscard]] bool must_wait(const Item& item) const;
  void answer_locally(std::vector<Item> items);
  void schedule_batch(TimePoint due_time);
  void start_batches();
  void run_batch(std::vector<Item> items);
  void finish_batch(const std::vector<Item>& items,
                    const std::optional<std::map<JobId, Record>>& records);
  static void finish_item(const Item& item, Record record);
  static void fail_item(const Item& item);

  RecordContext context_;
  std::list<Item> queue_;
  std::set<JobId> ids_in_flight_;
  std::size_t batch_count_ = 0;
  OfferFlow flow_;
  // Such a batch can wait for long, so a second one would block all smaller records.
  bool has_oversized_batch_ = false;
  TimePoint next_batch_time_ = TimePoint::max();
  std::unique_ptr<Timer> batch_timer_;
};

}  // namespace neroli

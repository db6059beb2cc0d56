#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <string>

#include "cluster/replication/record_context.h"

namespace neroli {

// Keeps the most recently used ListSnapshots in the memory of every node, so that any node can
// continue a list.
class ListSnapshots {
 public:
  // Registers the handler of GatherService::kListSnapshots.
  explicit ListSnapshots(RecordContext context);

  // Calls `completion` once a majority holds `snapshot`, or after a timeout.
  void store_snapshot(const ListSnapshotPointer& snapshot, std::function<void()> completion);
  // Passes null if no node that answers has it, and `is_lost` if those nodes are a majority. The
  // callback may run inside the call.
  void fetch_snapshot(std::uint64_t digest,
                      std::function<void(ListSnapshotPointer, bool is_lost)> callback);

 private:
  // Returns null if this node lacks it.
  ListSnapshotPointer find_snapshot(std::uint64_t digest);
  void insert_snapshot(ListSnapshotPointer snapshot);
  std::string answer_request(const wire::ListSnapshotRequest& request);

  RecordContext context_;
  std::list<ListSnapshotPointer> snapshots_;  // The most recently used one is first.
  std::size_t byte_count_ = 0;
};

}  // namespace neroli

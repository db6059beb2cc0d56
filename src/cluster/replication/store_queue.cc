#include "cluster/replication/store_queue.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kStoreCheckInterval = std::chrono::milliseconds(250);
// The timeout counts checks, not elapsed time, so that a pause of the process is not a hang.
constexpr std::size_t kMaxStalledCheckCount = 16;

}  // namespace

StoreQueue::StoreQueue(Environment& environment, RecordStore& store, JobMetrics& metrics,
                       Listener listener)
    : executor_(*environment.record_executor),
      store_(store),
      metrics_(metrics),
      listener_(std::move(listener)),
      timers_(*environment.clock) {
  schedule_check();
}

void StoreQueue::submit_operation(StoreAccess access, std::function<void(RecordStore&)> work,
                                  std::function<void(bool)> completion,
                                  std::function<void()> on_late_success) {
  const bool is_hung = stalled_check_count_ >= kMaxStalledCheckCount;
  if (access != StoreAccess::kLoad && (is_damaged_ || is_hung)) {
    return timers_.run_after({}, std::bind_front(std::move(completion), false));
  }
  const std::uint64_t id = next_operation_id_++;
  operations_[id] = {access, std::move(completion), std::move(on_late_success)};
  const auto outcome = std::make_shared<Outcome>(Outcome::kSucceeded);
  executor_.submit_work(
      [&store = store_, access, work = std::move(work), outcome] {
        try {
          if (access != StoreAccess::kLoad) store.verify_files();
          work(store);
        } catch (const StorageError& error) {
          spdlog::error("job store failed: {}", error.what());
          *outcome = access == StoreAccess::kWrite ? Outcome::kFailed : Outcome::kDamaged;
        } catch (const CorruptDataError& error) {
          spdlog::error("job store is damaged: {}", error.what());
          *outcome = Outcome::kDamaged;
        }
      },
      [this, id, outcome] { finish_operation(id, *outcome); });
}

void StoreQueue::finish_operation(std::uint64_t id, Outcome outcome) {
  const Operation operation = std::move(operations_.extract(id).mapped());
  stalled_check_count_ = 0;
  if (outcome != Outcome::kSucceeded) ++metrics_.store_errors;
  if (operation.access == StoreAccess::kLoad) is_damaged_ = false;
  if (outcome == Outcome::kDamaged && !std::exchange(is_damaged_, true)) listener_.on_damaged();
  if (operation.completion) return operation.completion(outcome == Outcome::kSucceeded);
  if (outcome == Outcome::kSucceeded) operation.on_late_success();
}

void StoreQueue::schedule_check() {
  timers_.run_after(kStoreCheckInterval, [this] {
    schedule_check();
    check_store();
  });
}

void StoreQueue::check_store() {
  const bool is_idle = operations_.empty();
  // Every operation verifies the files, so this one also detects changes to an idle store.
  if (!std::exchange(is_scrubbing_, true)) {
    submit_operation(
        StoreAccess::kRead, [](RecordStore& store) { store.scrub_files(); },
        [this](bool /*has_succeeded*/) { is_scrubbing_ = false; }, [] {});
  }
  if (is_idle) return;
  if (++stalled_check_count_ != kMaxStalledCheckCount) return;
  if (operations_.begin()->second.access != StoreAccess::kLoad) {
    record_probe("records_store_hung");
    spdlog::error("job store is hung: no operation has finished for {} s",
                  kMaxStalledCheckCount * kStoreCheckInterval / std::chrono::seconds(1));
    ++metrics_.store_errors;
  }
  listener_.on_hung();
  for (auto& [id, operation] : operations_) {
    if (operation.access == StoreAccess::kLoad || !operation.completion) continue;
    timers_.run_after({}, std::bind_front(std::exchange(operation.completion, nullptr), false));
  }
}

}  // namespace neroli

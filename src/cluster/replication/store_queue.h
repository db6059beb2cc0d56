#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "cluster/protocol/timer_set.h"
#include "jobs/job_service.h"
#include "jobs/record_store.h"
#include "runtime/environment.h"

namespace neroli {

enum class StoreAccess : std::uint8_t {
  kLoad,   // Has no timeout, and is the only access to a damaged store. Success ends the damage.
  kRead,   // Any failure is damage.
  kWrite,  // Only a CorruptDataError is damage: a full disk has lost nothing.
};

// Runs operations on the job store in order, on the record executor, scrubs it, and detects a store
// that is damaged or hung. Operations on such a store fail without waiting.
class StoreQueue {
 public:
  // Each runs before the completions of the operations that fail.
  struct Listener {
    // The store may have lost data. Runs once, and again after each failed kLoad operation.
    std::function<void()> on_damaged;
    // No operation has finished for 4 s. The store is hung until one does.
    std::function<void()> on_hung;
  };

  StoreQueue(Environment& environment, RecordStore& store, JobMetrics& metrics, Listener listener);

  // Passes the result of `work(store)` to `completion`, never inside the call, or std::nullopt
  // after a failure. Work that has timed out still runs when the store resumes, and then passes its
  // result to `on_late_result`, before any further operation is accepted.
  template <typename Work, typename Completion,
            typename Value = std::invoke_result_t<Work, RecordStore&>>
  void submit_work(
      StoreAccess access, Work work, Completion completion,
      std::type_identity_t<std::function<void(const Value&)>> on_late_result = nullptr) {
    using Result = std::optional<Value>;
    const auto result = std::make_shared<Result>();
    submit_operation(
        access, [work = std::move(work), result](RecordStore& store) { *result = work(store); },
        [completion = std::move(completion), result](bool has_succeeded) {
          completion(has_succeeded ? std::move(*result) : Result());
        },
        [on_late_result = std::move(on_late_result), result] {
          if (on_late_result) on_late_result(**result);
        });
  }

 private:
  enum class Outcome : std::uint8_t { kSucceeded, kFailed, kDamaged };
  struct Operation {
    StoreAccess access = StoreAccess::kRead;
    std::function<void(bool)> completion;  // Empty after a timeout.
    std::function<void()> on_late_success;
  };

  void submit_operation(StoreAccess access, std::function<void(RecordStore&)> work,
                        std::function<void(bool)> completion,
                        std::function<void()> on_late_success);
  void finish_operation(std::uint64_t id, Outcome outcome);
  void schedule_check();
  void check_store();

  Executor& executor_;
  RecordStore& store_;
  JobMetrics& metrics_;
  Listener listener_;
  TimerSet timers_;
  std::map<std::uint64_t, Operation> operations_;  // Submitted to the executor.
  std::uint64_t next_operation_id_ = 0;
  std::size_t stalled_check_count_ = 0;  // Checks since an operation has finished.
  bool is_damaged_ = false;
  bool is_scrubbing_ = false;
};

}  // namespace neroli

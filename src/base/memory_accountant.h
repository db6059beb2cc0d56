#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

namespace neroli {

struct MemoryLedger;

enum class MemoryClass : std::uint8_t {
  // Data that its owner can spill or recompute: runs and caches. It never takes the headroom.
  kEvictable,
  // Buffers that are released soon, without eviction: tasks, requests and replies.
  kTransient,
};

// Bytes that count against a MemoryAccountant until destruction. It may outlive the accountant.
// A default-constructed or moved-from reservation is empty. Not thread-safe.
class MemoryReservation {
 public:
  MemoryReservation() = default;
  MemoryReservation(MemoryReservation&& other) noexcept;
  MemoryReservation& operator=(MemoryReservation&& other) noexcept;
  ~MemoryReservation();

  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  // Corrects an estimate to the allocated size. It is never refused.
  // Precondition: an accountant created the reservation, or byte_count is 0.
  void set_byte_count(std::uint64_t byte_count);

 private:
  friend class MemoryAccountant;
  MemoryReservation(std::shared_ptr<MemoryLedger> ledger, std::uint64_t byte_count,
                    MemoryClass memory_class);

  std::shared_ptr<MemoryLedger> ledger_;
  std::uint64_t byte_count_ = 0;
  MemoryClass memory_class_ = MemoryClass::kEvictable;
};

// Grants the memory of one node. Copies share one balance. Thread-safe.
class MemoryAccountant {
 public:
  // Releases about `byte_count` bytes of reservations, or as many as it can. It runs on the thread
  // that needs the memory and may block. It must not throw, evict or call add_evictor.
  using Evictor = std::function<void(std::uint64_t byte_count)>;
  // Its destruction removes the evictor, and waits for a running call of that evictor.
  using EvictorHandle = std::shared_ptr<void>;

  // The last `headroom_bytes` of `capacity_bytes` are only for MemoryClass::kTransient.
  // Precondition: headroom_bytes <= capacity_bytes.
  explicit MemoryAccountant(std::uint64_t capacity_bytes = std::uint64_t{1} << 62,
                            std::uint64_t headroom_bytes = 0);

  [[nodiscard]] std::uint64_t get_capacity_bytes() const;
  [[nodiscard]] std::uint64_t get_headroom_bytes() const;
  [[nodiscard]] std::uint64_t get_reserved_bytes() const;
  // Returns what try_reserve_bytes would grant now.
  [[nodiscard]] std::uint64_t get_available_bytes(MemoryClass memory_class) const;

  // Returns std::nullopt if the bytes are not available. Never blocks.
  [[nodiscard]] std::optional<MemoryReservation> try_reserve_bytes(std::uint64_t byte_count,
                                                                   MemoryClass memory_class) const;
  // The same, but calls the evictors, the newest first, before it refuses. It can block: call it
  // off the event thread, and hold no lock that an evictor takes.
  [[nodiscard]] std::optional<MemoryReservation> reserve_bytes_evicting(
      std::uint64_t byte_count, MemoryClass memory_class) const;
  // The same for MemoryClass::kEvictable. While only transient reservations prevent the grant, it
  // blocks until their release, `timeout` in real time, or a stop request.
  [[nodiscard]] std::optional<MemoryReservation> reserve_bytes_waiting(
      std::uint64_t byte_count, std::chrono::milliseconds timeout,
      const std::stop_token& stop_token) const;
  // Adds `byte_count` to `reservation` in that way, and waits for a few seconds at most. Returns
  // false if it is refused. Precondition: `reservation` is empty, or evictable and of this object.
  [[nodiscard]] bool extend_reservation(MemoryReservation& reservation, std::uint64_t byte_count,
                                        const std::stop_token& stop_token) const;
  // Evicts in the same way until half of the headroom and `extra_bytes` are free.
  void restore_headroom(std::uint64_t extra_bytes = 0) const;
  // Counts memory that is already allocated, even past the capacity. The caller must bound it.
  [[nodiscard]] MemoryReservation charge_bytes(std::uint64_t byte_count) const;

  [[nodiscard]] EvictorHandle add_evictor(Evictor evictor) const;

 private:
  std::shared_ptr<MemoryLedger> ledger_;
};

}  // namespace neroli

#include "base/memory_accountant.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <ranges>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"

namespace neroli {

struct MemoryLedger {
  struct EvictorSlot {
    std::mutex mutex;  // Held during a call.
    MemoryAccountant::Evictor evictor;
  };

  [[nodiscard]] std::uint64_t get_limit_bytes(MemoryClass memory_class) const {
    return capacity_bytes - (memory_class == MemoryClass::kEvictable ? headroom_bytes : 0);
  }

  // Returns true once at most `limit_bytes` are reserved.
  bool evict_down_to(std::uint64_t limit_bytes) {
    if (reserved_bytes <= limit_bytes) return true;
    std::unique_lock slots_lock(slots_mutex);
    const std::vector<std::shared_ptr<EvictorSlot>> copied_slots = slots;
    slots_lock.unlock();
    for (const auto& slot : copied_slots | std::views::reverse) {
      const std::scoped_lock lock(slot->mutex);
      const std::uint64_t byte_count = reserved_bytes;
      if (byte_count <= limit_bytes) return true;
      if (slot->evictor) slot->evictor(byte_count - limit_bytes);
    }
    return reserved_bytes <= limit_bytes;
  }

  std::uint64_t capacity_bytes = 0;
  std::uint64_t headroom_bytes = 0;
  std::atomic<std::uint64_t> reserved_bytes = 0;
  std::atomic<std::uint64_t> non_transient_bytes = 0;  // A part of reserved_bytes.
  std::mutex slots_mutex;
  std::vector<std::shared_ptr<EvictorSlot>> slots;
};

MemoryReservation::MemoryReservation(std::shared_ptr<MemoryLedger> ledger, std::uint64_t byte_count,
                                     MemoryClass memory_class)
    : ledger_(std::move(ledger)), byte_count_(byte_count), memory_class_(memory_class) {
  if (memory_class_ != MemoryClass::kTransient) ledger_->non_transient_bytes += byte_count;
}

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : ledger_(std::move(other.ledger_)),
      byte_count_(std::exchange(other.byte_count_, 0)),
      memory_class_(other.memory_class_) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  MemoryReservation source(std::move(other));
  std::swap(ledger_, source.ledger_);
  std::swap(byte_count_, source.byte_count_);
  std::swap(memory_class_, source.memory_class_);
  return *this;
}

MemoryReservation::~MemoryReservation() {
  if (ledger_) set_byte_count(0);
}

void MemoryReservation::set_byte_count(std::uint64_t byte_count) {
  if (byte_count == byte_count_) return;
  CHECK(ledger_ != nullptr, "byte_count={} for a reservation without an accountant", byte_count);
  const std::uint64_t added_bytes = byte_count - std::exchange(byte_count_, byte_count);
  if (memory_class_ != MemoryClass::kTransient) ledger_->non_transient_bytes += added_bytes;
  ledger_->reserved_bytes += added_bytes;
}

MemoryAccountant::MemoryAccountant(std::uint64_t capacity_bytes, std::uint64_t headroom_bytes)
    : ledger_(std::make_shared<MemoryLedger>()) {
  CHECK(headroom_bytes <= capacity_bytes, "headroom_bytes={} exceeds capacity_bytes={}",
        headroom_bytes, capacity_bytes);
  ledger_->capacity_bytes = capacity_bytes;
  ledger_->headroom_bytes = headroom_bytes;
}

std::uint64_t MemoryAccountant::get_capacity_bytes() const { return ledger_->capacity_bytes; }

std::uint64_t MemoryAccountant::get_headroom_bytes() const { return ledger_->headroom_bytes; }

std::uint64_t MemoryAccountant::get_reserved_bytes() const { return ledger_->reserved_bytes; }

std::uint64_t MemoryAccountant::get_available_bytes(MemoryClass memory_class) const {
  const std::uint64_t limit_bytes = ledger_->get_limit_bytes(memory_class);
  return limit_bytes - std::min(limit_bytes, get_reserved_bytes());
}

std::optional<MemoryReservation> MemoryAccountant::try_reserve_bytes(
    std::uint64_t byte_count, MemoryClass memory_class) const {
  const std::uint64_t limit_bytes = ledger_->get_limit_bytes(memory_class);
  std::uint64_t reserved_bytes = get_reserved_bytes();
  while (byte_count <= limit_bytes && reserved_bytes <= limit_bytes - byte_count) {
    if (ledger_->reserved_bytes.compare_exchange_weak(reserved_bytes,
                                                      reserved_bytes + byte_count)) {
      return MemoryReservation(ledger_, byte_count, memory_class);
    }
  }
  return std::nullopt;
}

std::optional<MemoryReservation> MemoryAccountant::reserve_bytes_evicting(
    std::uint64_t byte_count, MemoryClass memory_class) const {
  const std::uint64_t limit_bytes = ledger_->get_limit_bytes(memory_class);
  std::optional<MemoryReservation> reservation = try_reserve_bytes(byte_count, memory_class);
  if (reservation || byte_count > limit_bytes) return reservation;

  // The charge comes first, so that no other thread takes the evicted bytes.
  MemoryReservation charge(ledger_, 0, memory_class);
  charge.set_byte_count(byte_count);
  if (ledger_->evict_down_to(limit_bytes)) return charge;
  return std::nullopt;
}

std::optional<MemoryReservation> MemoryAccountant::reserve_bytes_waiting(
    std::uint64_t byte_count, std::chrono::milliseconds timeout,
    const std::stop_token& stop_token) const {
  constexpr std::chrono::milliseconds kRetryDelay(5);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const std::uint64_t limit_bytes = ledger_->get_limit_bytes(MemoryClass::kEvictable);
  while (true) {
    auto reservation = reserve_bytes_evicting(byte_count, MemoryClass::kEvictable);
    if (reservation || byte_count > limit_bytes ||
        ledger_->non_transient_bytes > limit_bytes - byte_count || stop_token.stop_requested() ||
        std::chrono::steady_clock::now() >= deadline)
      return reservation;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

bool MemoryAccountant::extend_reservation(MemoryReservation& reservation, std::uint64_t byte_count,
                                          const std::stop_token& stop_token) const {
  // A reply holds its reservation only briefly.
  constexpr std::chrono::seconds kTimeout(5);
  std::optional<MemoryReservation> grant = reserve_bytes_waiting(byte_count, kTimeout, stop_token);
  if (!grant) return false;
  grant->byte_count_ += std::exchange(reservation.byte_count_, 0);
  reservation = std::move(*grant);
  return true;
}

void MemoryAccountant::restore_headroom(std::uint64_t extra_bytes) const {
  const std::uint64_t free_bytes = (get_headroom_bytes() / 2) + extra_bytes;
  ledger_->evict_down_to(get_capacity_bytes() - std::min(get_capacity_bytes(), free_bytes));
}

MemoryReservation MemoryAccountant::charge_bytes(std::uint64_t byte_count) const {
  ledger_->reserved_bytes += byte_count;
  return {ledger_, byte_count, MemoryClass::kEvictable};
}

MemoryAccountant::EvictorHandle MemoryAccountant::add_evictor(Evictor evictor) const {
  auto slot = std::make_shared<MemoryLedger::EvictorSlot>();
  slot->evictor = std::move(evictor);
  {
    const std::scoped_lock lock(ledger_->slots_mutex);
    ledger_->slots.push_back(slot);
  }
  return {slot.get(), [ledger = ledger_, slot](void* /*pointer*/) {
            const std::scoped_lock lock(ledger->slots_mutex, slot->mutex);
            std::erase(ledger->slots, slot);
            slot->evictor = nullptr;
          }};
}

}  // namespace neroli

#include "base/memory_accountant.h"

#include <gtest/gtest.h>

#include <thread>
#include <utility>
#include <vector>

namespace neroli {
namespace {

TEST(MemoryAccountantTest, GrantsHeadroomOnlyToTransientReservations) {
  const MemoryAccountant accountant(100, 20);
  const auto runs = accountant.try_reserve_bytes(80, MemoryClass::kEvictable);
  EXPECT_TRUE(runs);
  EXPECT_FALSE(accountant.try_reserve_bytes(1, MemoryClass::kEvictable));
  EXPECT_FALSE(accountant.try_reserve_bytes(21, MemoryClass::kTransient));
  EXPECT_FALSE(accountant.try_reserve_bytes(~std::uint64_t{0}, MemoryClass::kTransient));
  EXPECT_TRUE(accountant.try_reserve_bytes(20, MemoryClass::kTransient));
  EXPECT_EQ(accountant.get_reserved_bytes(), 80U);
}

TEST(MemoryAccountantTest, WaitsOnlyForTransientReservations) {
  constexpr std::chrono::hours kLongTimeout(1);
  const MemoryAccountant accountant(100, 20);
  const MemoryReservation runs = accountant.charge_bytes(30);
  MemoryReservation reply =
      accountant.try_reserve_bytes(60, MemoryClass::kTransient).value_or(MemoryReservation());
  ASSERT_EQ(reply.get_byte_count(), 60U);
  EXPECT_FALSE(accountant.reserve_bytes_waiting(51, kLongTimeout, {}));
  EXPECT_FALSE(accountant.reserve_bytes_waiting(50, std::chrono::milliseconds(10), {}));
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_FALSE(accountant.reserve_bytes_waiting(50, kLongTimeout, stop_source.get_token()));

  int eviction_count = 0;
  const auto handle = accountant.add_evictor([&](std::uint64_t /*byte_count*/) {
    if (++eviction_count == 3) reply = {};
  });
  EXPECT_TRUE(accountant.reserve_bytes_waiting(50, kLongTimeout, {}));
  EXPECT_EQ(accountant.get_reserved_bytes(), 30U);
}

TEST(MemoryAccountantTest, CountsMovedAndResizedReservationsOnce) {
  const MemoryAccountant accountant(100);
  MemoryReservation reservation = accountant.charge_bytes(150);
  EXPECT_EQ(accountant.get_available_bytes(MemoryClass::kTransient), 0U);
  reservation = accountant.charge_bytes(30);
  MemoryReservation moved = std::move(reservation);
  moved.set_byte_count(10);
  EXPECT_EQ(accountant.get_reserved_bytes(), 10U);
  moved = {};
  EXPECT_EQ(accountant.get_reserved_bytes(), 0U);
}

TEST(MemoryAccountantTest, EvictsOnlyTheShortfallUntilTheEvictorIsRemoved) {
  const MemoryAccountant accountant(100);
  MemoryReservation cache = accountant.charge_bytes(90);
  auto handle = accountant.add_evictor(
      [&](std::uint64_t byte_count) { cache.set_byte_count(cache.get_byte_count() - byte_count); });
  EXPECT_TRUE(accountant.reserve_bytes_evicting(30, MemoryClass::kTransient));
  EXPECT_FALSE(accountant.reserve_bytes_evicting(101, MemoryClass::kTransient));
  handle.reset();
  EXPECT_FALSE(accountant.reserve_bytes_evicting(31, MemoryClass::kTransient));
  EXPECT_EQ(accountant.get_reserved_bytes(), 70U);
}

TEST(MemoryAccountantTest, ExtendsAReservationOnlyWithinTheCapacity) {
  const MemoryAccountant accountant(100);
  MemoryReservation reservation;
  EXPECT_TRUE(accountant.extend_reservation(reservation, 60, {}));
  EXPECT_FALSE(accountant.extend_reservation(reservation, 41, {}));
  EXPECT_TRUE(accountant.extend_reservation(reservation, 40, {}));
  EXPECT_EQ(reservation.get_byte_count(), 100U);
  EXPECT_EQ(accountant.get_reserved_bytes(), 100U);
  reservation = {};
  EXPECT_EQ(accountant.get_reserved_bytes(), 0U);
}

TEST(MemoryAccountantTest, GrantsExactlyTheCapacityToConcurrentThreads) {
  const MemoryAccountant accountant(10'000);
  std::vector<std::vector<MemoryReservation>> reservation_lists(4);
  {
    std::vector<std::jthread> threads;
    threads.reserve(reservation_lists.size());
    for (auto& reservations : reservation_lists) {
      threads.emplace_back([&] {
        while (auto reservation = accountant.try_reserve_bytes(1, MemoryClass::kEvictable)) {
          reservations.push_back(std::move(*reservation));
        }
      });
    }
  }
  EXPECT_EQ(accountant.get_reserved_bytes(), 10'000U);
}

}  // namespace
}  // namespace neroli

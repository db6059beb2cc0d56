#include "engine/resources/run_store.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "engine/resources/test_helpers.h"

namespace neroli {
namespace {

using ::testing::IsSubsetOf;

// The run's payload has about 40 KB, which is 10 spill pages and exceeds the store's limit.
class RunStoreTest : public ::testing::Test {
 protected:
  TestRunStore test_store{10'000};
  RunStore& store = test_store.store;
  std::vector<KeyWord> keys = create_keys(5, 20'000, 1000);
  std::shared_ptr<StoredRun> run = test_store.add_keys(keys);
};

TEST_F(RunStoreTest, ReleasedRunFreesItsMemory) {
  EXPECT_TRUE(store.is_over_limit());
  run = test_store.add_keys({1, 2, 3});
  EXPECT_FALSE(store.is_over_limit());
  EXPECT_EQ(store.spill_if_over_limit(*run), 0);
}

TEST_F(RunStoreTest, SpilledRunKeepsItsKeysAndFreesDiskWhenReleased) {
  const std::string payload = run->load_run()->payload;
  EXPECT_EQ(store.spill_if_over_limit(*run), payload.size());
  EXPECT_FALSE(store.is_over_limit());
  EXPECT_EQ(run->load_run()->payload, payload);
  EXPECT_EQ(decode_keys(run->load_slice({}).slice), keys);
  run = nullptr;
  EXPECT_EQ(test_store.disk.get_used_bytes(), 0);
}

TEST_F(RunStoreTest, SpillsALargeRecordWithoutItsIndex) {
  RunStore full_store(*test_store.file_system, MemoryAccountant(), {.spill_bytes = 1});
  neroli::Run record;
  record.append_chunk({7, 7}, std::string(2 << 20, 'a'), {1, 1});
  const RunList runs{full_store.add_run(record), full_store.add_run(record)};
  for (const auto& stored : runs) {
    EXPECT_EQ(full_store.spill_if_over_limit(*stored), record.payload.size());
    EXPECT_TRUE(stored->load_run()->payload == record.payload);
  }
}

TEST_F(RunStoreTest, IsNotMostlyFreeWhileRunIsSpilled) {
  EXPECT_FALSE(store.is_mostly_free());
  store.spill_if_over_limit(*run);
  EXPECT_FALSE(store.is_mostly_free());
  run = nullptr;
  EXPECT_TRUE(store.is_mostly_free());
}

TEST_F(RunStoreTest, RefusesARunPastTheHardLimit) {
  RunStore strict_store(*test_store.file_system, MemoryAccountant(), {1000, 10'000});
  EXPECT_THROW(strict_store.add_run(*run->load_run()), StorageError);
}

TEST_F(RunStoreTest, SpillsResidentRunsForAnotherReservation) {
  const MemoryAccountant accountant(1'000'000);
  RunStore shared_store(*test_store.file_system, accountant, {});
  RunList runs;
  while (!shared_store.is_over_limit()) runs.push_back(shared_store.add_run(*run->load_run()));

  test_store.disk.set_capacity(100);
  EXPECT_FALSE(accountant.reserve_bytes_evicting(800'000, MemoryClass::kEvictable));
  test_store.disk.set_capacity(simulation::Disk::kUnlimitedCapacity);
  EXPECT_TRUE(accountant.reserve_bytes_evicting(800'000, MemoryClass::kEvictable));
  for (const auto& stored : runs) EXPECT_EQ(decode_keys(stored->load_slice({}).slice), keys);
  runs.clear();
  EXPECT_EQ(accountant.get_reserved_bytes(), 0);
}

TEST_F(RunStoreTest, EvictionSurvivesADeletedSpillFile) {
  const MemoryAccountant accountant(1'000'000);
  RunStore shared_store(*test_store.file_system, accountant, {});
  RunList runs;
  while (!shared_store.is_over_limit()) runs.push_back(shared_store.add_run(*run->load_run()));
  ASSERT_GT(shared_store.spill_if_over_limit(*runs.front()), 0);
  RunList resident_runs = runs;
  std::erase_if(resident_runs, [](const auto& stored) { return stored->is_spilled(); });

  test_store.disk.delete_temporary_files();
  EXPECT_NO_THROW(std::ignore =
                      accountant.reserve_bytes_evicting(800'000, MemoryClass::kEvictable));
  EXPECT_TRUE(accountant.reserve_bytes_evicting(800'000, MemoryClass::kEvictable));
  EXPECT_TRUE(resident_runs.back()->is_spilled());
  for (const auto& stored : resident_runs)
    EXPECT_EQ(decode_keys(stored->load_slice({}).slice), keys);
}

TEST_F(RunStoreTest, SpillsIndicesThatWouldExceedTheHardLimit) {
  const auto source = encode_run(create_keys(5, 100'000, 1000), 1);
  const std::uint64_t index_bytes = source.chunks.size() * sizeof(Chunk);
  RunStore strict_store(*test_store.file_system, MemoryAccountant(),
                        {1000, source.payload.size() + (20 * index_bytes)});
  const auto resident_run = store.add_run(source);
  RunList runs;
  while (runs.size() < 100) {
    strict_store.spill_if_over_limit(*runs.emplace_back(strict_store.add_run(source)));
  }
  EXPECT_EQ(runs.back()->load_run()->payload, source.payload);
  EXPECT_EQ(runs.back()->load_run()->chunks.size(), source.chunks.size());
  for (KeyWord first = 0; first < 101'000'000; first += 999'983) {
    for (const KeyWord span : {0, 700'000, 40'000'000}) {
      const PrefixInterval interval{first, first + span};
      EXPECT_EQ(decode_keys(runs.back()->load_slice(interval).slice),
                decode_keys(resident_run->load_slice(interval).slice))
          << "first=" << first << " span=" << span;
    }
  }
}

TEST_F(RunStoreTest, SliceIsEqualBeforeAndAfterSpill) {
  const PrefixInterval interval{keys[7000], keys[7099]};
  const StoredRun::LoadedSlice resident = run->load_slice(interval);
  store.spill_if_over_limit(*run);
  const std::vector<KeyWord> slice_keys = decode_keys(run->load_slice(interval).slice);
  EXPECT_EQ(slice_keys, decode_keys(resident.slice));
  EXPECT_THAT(create_keys(interval.first, 100, 1000), IsSubsetOf(slice_keys));
  EXPECT_LT(slice_keys.size(), 1000);
  EXPECT_TRUE(run->load_slice({0, 4}).slice.chunks.empty());
}

TEST_F(RunStoreTest, FailedSpillLeavesRunInMemory) {
  test_store.disk.set_capacity(100);
  EXPECT_EQ(store.spill_if_over_limit(*run), 0);
  EXPECT_TRUE(store.has_deferred_spills());
  EXPECT_THROW(store.retry_deferred_spills(), DiskFullError);
  EXPECT_EQ(decode_keys(run->load_slice({}).slice), keys);

  test_store.disk.set_capacity(simulation::Disk::kUnlimitedCapacity);
  store.retry_deferred_spills();
  EXPECT_TRUE(run->is_spilled());
  EXPECT_FALSE(store.has_deferred_spills());
}

TEST_F(RunStoreTest, FullDiskFailsOnlyTheLargeAttempt) {
  const MemoryAccountant accountant(1'000'000, 200'000);
  RunStore shared_store(*test_store.file_system, accountant,
                        {.spill_bytes = 1'000'000, .max_bytes = 2'000'000});
  test_store.disk.set_capacity(0);
  const auto large_bytes = std::make_shared<AttemptByteCounter>(0);
  RunList large_runs;
  while (!shared_store.is_over_limit())
    large_runs.push_back(shared_store.add_run(*run->load_run(), large_bytes));
  const auto small_bytes = std::make_shared<AttemptByteCounter>(0);
  const auto store_keys = [&](const std::shared_ptr<AttemptByteCounter>& attempt_bytes) {
    return shared_store.spill_if_over_limit(
        *shared_store.add_run(encode_run(create_keys(5, 1000, 1000), 1), attempt_bytes));
  };

  EXPECT_EQ(store_keys(large_bytes), 0);
  EXPECT_TRUE(shared_store.has_deferred_spills());
  // The released runs add up to more than the limit of a small attempt.
  for (int depth = 0; depth < 100; ++depth) ASSERT_EQ(store_keys(small_bytes), 0);

  // The tasks of the large attempt can take the whole headroom.
  const MemoryReservation headroom = accountant.charge_bytes(200'000);
  EXPECT_THROW(store_keys(large_bytes), DiskFullError);
  EXPECT_EQ(store_keys(small_bytes), 0);
  const auto add_runs = [&] {
    for (int run_count = 0; run_count < 1000; ++run_count)
      large_runs.push_back(
          shared_store.add_run(*run->load_run(), std::make_shared<AttemptByteCounter>(0)));
  };
  EXPECT_THROW(add_runs(), StorageError) << "all runs together must stay within max_bytes";
}

TEST_F(RunStoreTest, DetectsDamagedSpillFile) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    run = nullptr;
    run = test_store.add_keys(keys);
    store.spill_if_over_limit(*run);
    simulation::Random random(seed);
    test_store.disk.damage_random_file(random);
    EXPECT_THROW(std::ignore = run->load_run(), CorruptDataError) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace neroli

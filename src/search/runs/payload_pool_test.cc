#include "search/runs/payload_pool.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "search/runs/record_run.h"

namespace neroli {

namespace {

constexpr std::size_t kPooledSize = 100'000;

TEST(PayloadPoolTest, ReusesOnlyABufferOfAboutTheRequestedSize) {
  PayloadPool pool;
  std::string buffer = pool.take_buffer(kPooledSize);
  const void* const address = buffer.assign(kPooledSize, 'x').data();
  pool.return_buffer(std::move(buffer));
  EXPECT_NE(pool.take_buffer(kPooledSize / 2).data(), address);
  EXPECT_NE(pool.take_buffer(kPooledSize * 2).data(), address);
  buffer = pool.take_buffer(kPooledSize - 1000);
  EXPECT_EQ(buffer.data(), address);
  EXPECT_EQ(buffer, "");
  EXPECT_EQ(pool.get_byte_count(), 0);
}

TEST(PayloadPoolTest, KeepsNoMoreThanWasTakenAndMaxBytes) {
  PayloadPool pool;
  pool.return_buffer(std::string(kPooledSize, 'x'));
  EXPECT_EQ(pool.get_byte_count(), 0);
  std::vector<std::string> buffers(4);
  for (std::string& buffer : buffers) buffer = pool.take_buffer(kPooledSize);
  for (std::string& buffer : buffers) pool.return_buffer(std::move(buffer), 5 * kPooledSize / 2);
  EXPECT_EQ(pool.get_byte_count(), 2 * PayloadPool::round_capacity(kPooledSize));
  pool.return_buffer(std::string(kPooledSize, 'x'), 0);
  EXPECT_EQ(pool.get_byte_count(), 0);
}

TEST(PayloadPoolTest, RecordWriterWritesTheSameRecordsIntoReusedBuffers) {
  PayloadPool pool;
  const PartitionMap partition_map;
  const auto create_payload = [](KeyWord prefix) {
    return std::string(1 + (prefix * prefix * 7919 % 300'000 >> (prefix % 4)), 'a' + (prefix % 26));
  };
  for (int round = 0; round < 2; ++round) {
    std::vector<OwnedRun> runs;
    RecordWriter writer(partition_map, runs, &pool);
    for (KeyWord prefix = 0; prefix < 60; ++prefix)
      writer.append_record(prefix, create_payload(prefix));
    writer.finish_runs();
    EXPECT_LT(pool.get_byte_count(), 1 << 20) << "round=" << round;
    KeyWord prefix = 0;
    for (auto& [owner, run] : runs) {
      EXPECT_LE(run.payload.capacity(), 16 + (run.payload.size() * 13 / 12));
      for (const Chunk& chunk : run.chunks)
        EXPECT_TRUE(get_chunk_slice(run, chunk).payload == create_payload(prefix++)) << prefix;
    }
    EXPECT_EQ(prefix, 60);
    for (auto run = runs.rbegin(); run != runs.rend(); ++run)
      pool.return_buffer(std::move(run->run.payload));
    EXPECT_GT(pool.get_byte_count(), 2 << 20);
  }
}

}  // namespace

}  // namespace neroli

#include "engine/member/search_node.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "engine/protocol/message_codec.h"
#include "engine/resources/test_helpers.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPartSize = 512 << 10;
constexpr std::size_t kWindowSize = 4;  // A quarter of the headroom at kMinMemoryLimitBytes.
constexpr int kJobCount = 18;

struct TestNode : MemberHost {
  explicit TestNode(Environment& environment)
      : admission(std::make_shared<AdmissionQueue>(environment)),
        gatherer(create_gatherer(environment)),
        node(environment, *gatherer, *this, {}) {}

  void replace_driver(const std::string& /*job_id*/, NodeId /*driver_id*/,
                      std::uint64_t /*attempt_id*/) override {}
  bool is_job_ended(const std::string& /*job_id*/) override { return false; }
  bool is_job_deleted(const std::string& /*job_id*/) override { return false; }
  AdmissionQueue& get_admission_queue() override { return *admission; }

  std::shared_ptr<AdmissionQueue> admission;
  std::unique_ptr<Gatherer> gatherer;
  SearchNode node;
};

std::shared_ptr<void> create_test_node(Environment& environment) {
  environment.memory_accountant =
      create_memory_accountant(environment.memory_limit_bytes, 1, environment.get_node_count());
  return std::make_shared<TestNode>(environment);
}

std::string format_test_job_id(int job_index) { return fmt::format("{:064x}", job_index); }

// Node 0 sends the copies. Each reply to a part takes at least 10 ms.
class SearchNodeTest : public testing::Test {
 protected:
  SearchNodeTest() {
    simulator_.get_network().set_message_hook([this](const simulation::Message& message) {
      std::string_view payload = message.payload;
      const auto type = take_trailer<SearchMessageType>(payload);
      if (type == SearchMessageType::kCopyPart && message.channel == Channel::kSearchData)
        max_part_count_ = std::max(max_part_count_, ++unanswered_part_counts_[message.receiver]);
      if (type != SearchMessageType::kCopyReply ||
          parse_engine_message<wire::CopyReply>(payload).sequence() == 0)
        return simulation::MessageAction{};
      --unanswered_part_counts_[message.sender];
      return simulation::MessageAction{.extra_delay = 10ms};
    });
    simulator_.get_options().link_time_per_byte = 20ns;
    simulator_.run_for(1s);
  }

  SearchNode& get_node(NodeId node_id) { return simulator_.get_software<TestNode>(node_id).node; }
  MemberJob& get_job(int job_index) { return *get_node(0).get_job(format_test_job_id(job_index)); }

  // Adds a protected entry of `part_count` parts, whose preferred receiver is `receiver`.
  void start_copy(int job_index, NodeId receiver, std::size_t part_count) {
    wire::SearchState state;
    state.add_step_spans();
    state.set_checkpoint_step(1);
    LogEntry entry;
    entry.header.set_kind(wire::ENTRY_KIND_TRACE);
    const auto run = run_store_.add_keys(create_keys(1, 10'000, 1'000'003));
    entry.content.runs[kRunRoles[0]].assign(part_count * (kPartSize / run->get_byte_count()), run);
    const MemberJob& job = get_job(job_index);
    job.log->update_checkpoints(state);
    job.copy_sender->set_holder(get_entry_key(entry.header), receiver);
    job.log->finish_copy(std::move(entry));
    job.copy_sender->verify_copies();
  }

  bool wait_for_copy(int job_index, Duration timeout) {
    return simulator_.run_until([&] { return get_job(job_index).copy_sender->has_copies(1); },
                                timeout);
  }

  // Blocks the disk of node 1 for `duration` once its window has the maximum size.
  void stall_receiver(Duration duration) {
    simulator_.run_for(150ms);
    simulator_.block_executor(1, simulation::ExecutorKind::kFile, duration);
    simulator_.run_for(100ms);
  }

  TestRunStore run_store_;
  std::map<NodeId, std::size_t> unanswered_part_counts_;
  std::size_t max_part_count_ = 0;  // The peak of unanswered_part_counts_.
  simulation::Simulator simulator_{{.node_count = 3, .memory_limit_bytes = kMinMemoryLimitBytes},
                                   create_test_node};
};

TEST_F(SearchNodeTest, AllJobsShareOneCopyWindow) {
  for (int index = 0; index < kJobCount; ++index) start_copy(index, 1, /*part_count=*/4);
  for (int index = 0; index < kJobCount; ++index) EXPECT_TRUE(wait_for_copy(index, 2s));
  EXPECT_LE(max_part_count_, kWindowSize);
}

TEST_F(SearchNodeTest, LargeCopyDoesNotBlockAnotherJob) {
  start_copy(0, 1, /*part_count=*/100);
  simulator_.run_for(150ms);
  start_copy(1, 1, /*part_count=*/2);
  EXPECT_TRUE(wait_for_copy(1, 200ms));
  EXPECT_FALSE(get_job(0).copy_sender->has_copies(1));
}

TEST_F(SearchNodeTest, StalledReceiverDoesNotBlockAnotherReceiver) {
  start_copy(0, 1, /*part_count=*/100);
  stall_receiver(60s);
  ASSERT_EQ(unanswered_part_counts_[1], kWindowSize);
  start_copy(1, 2, /*part_count=*/4);
  EXPECT_TRUE(wait_for_copy(1, 1s));
}

TEST_F(SearchNodeTest, AllJobsLeaveAStalledReceiverAfterOneTimeout) {
  for (int index = 0; index < kJobCount; ++index) start_copy(index, 1, /*part_count=*/2);
  stall_receiver(600s);
  simulator_.run_for(SearchTuning().stall_timeout + 3s);
  for (int index = 0; index < kJobCount; ++index) EXPECT_TRUE(wait_for_copy(index, 0s));
  EXPECT_LE(max_part_count_, kWindowSize);
}

TEST_F(SearchNodeTest, RemovedJobReleasesTheCopyWindow) {
  start_copy(0, 1, /*part_count=*/100);
  stall_receiver(200ms);
  start_copy(1, 1, /*part_count=*/2);
  simulator_.run_for(50ms);
  get_node(0).remove_job(format_test_job_id(0));
  EXPECT_TRUE(wait_for_copy(1, 1s));
}

TEST_F(SearchNodeTest, TransferUnknownToItsReceiverReleasesTheCopyWindow) {
  start_copy(0, 1, /*part_count=*/30);
  simulator_.run_for(150ms);
  get_node(1).remove_job(format_test_job_id(0));
  simulator_.run_for(100ms);
  start_copy(1, 1, /*part_count=*/2);
  EXPECT_TRUE(wait_for_copy(1, 1s));
}

TEST_F(SearchNodeTest, AllJobsShareOneLogQueueBudget) {
  const std::uint64_t budget_bytes = get_node(0).get_resources().memory.log_queue_bytes;
  const auto write_output = [&](int job_index) {
    SearchLog& log = *get_job(job_index).log;
    const std::shared_ptr<EntryWriter> writer = log.begin_output();
    writer->add_routed_runs(1, std::string(budget_bytes + 1, 'x'));
    wire::EntryHeader header;
    header.set_kind(wire::ENTRY_KIND_OUTPUT);
    log.finish_output(*writer, header);
  };
  write_output(0);
  write_output(1);
  simulator_.run_for(1s);
  write_output(2);
  simulator_.run_for(1s);
  EXPECT_EQ(get_job(0).log->list_entries().size(), 1);
  EXPECT_EQ(get_job(1).log->list_entries().size(), 0) << "job_index=0 has exhausted the budget";
  EXPECT_EQ(get_job(2).log->list_entries().size(), 1);
}

}  // namespace
}  // namespace neroli

#include "node/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>
#include <memory>
#include <set>
#include <thread>

#include "tests/support/loopback.h"

namespace neroli {
namespace {

class ThreadPoolTest : public ::testing::Test {
 protected:
  [[nodiscard]] bool wait_for_completions(int expected_count) {
    const auto work_guard = make_work_guard(io_context_);
    return run_until([this] { run_handlers(io_context_); },
                     [&] { return completion_count_ == expected_count; });
  }

  boost::asio::io_context io_context_;
  int completion_count_ = 0;
};

TEST_F(ThreadPoolTest, OneThreadRunsWorkAndCompletionsInOrder) {
  ThreadPool pool(io_context_, 1, ThreadPriority::kNormal, "test");
  int work_count = 0;
  for (int index = 0; index < 1000; ++index) {
    pool.submit_work([&work_count, index] { EXPECT_EQ(work_count++, index); },
                     [this, index] { EXPECT_EQ(completion_count_++, index); });
  }
  EXPECT_TRUE(wait_for_completions(1000));
}

TEST_F(ThreadPoolTest, RunsAsManyTasksAtOnceAsItHasThreads) {
  std::latch latch(8);
  ThreadPool pool(io_context_, 8, ThreadPriority::kLow, "test");
  for (int index = 0; index < 8; ++index) {
    pool.submit_work([&] { latch.arrive_and_wait(); }, [this] { ++completion_count_; });
  }
  EXPECT_TRUE(wait_for_completions(8));
}

TEST_F(ThreadPoolTest, WakesEveryIdleThread) {
  ThreadPool pool(io_context_, 3, ThreadPriority::kLow, "test");
  for (int round = 1; round <= 20; ++round) {
    const auto latch = std::make_shared<std::latch>(3);
    for (int index = 0; index < 3; ++index)
      pool.submit_work([latch] { latch->arrive_and_wait(); }, [this] { ++completion_count_; });
    ASSERT_TRUE(wait_for_completions(3 * round));
  }
}

TEST_F(ThreadPoolTest, SequentialTasksUseOneThread) {
  std::latch latch(4);
  ThreadPool pool(io_context_, 4, ThreadPriority::kLow, "test");
  for (int index = 0; index < 4; ++index)
    pool.submit_work([&] { latch.arrive_and_wait(); }, [this] { ++completion_count_; });
  ASSERT_TRUE(wait_for_completions(4));
  std::set<std::thread::id> thread_ids;
  for (int index = 0; index < 8; ++index) {
    pool.submit_work([&] { thread_ids.insert(std::this_thread::get_id()); },
                     [this] { ++completion_count_; });
    ASSERT_TRUE(wait_for_completions(5 + index));
  }
  EXPECT_EQ(thread_ids.size(), 1);
}

TEST_F(ThreadPoolTest, ExistingThreadRunsTheWorkIfNoOtherCanStart) {
  std::latch latch(1);
  ThreadPool pool(io_context_, 2, ThreadPriority::kLow, "test");
  pool.submit_work([&] { latch.wait(); }, [this] { ++completion_count_; });
  pthread_attr_t attributes;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  std::size_t stack_size = 0;
  pthread_attr_getstacksize(&attributes, &stack_size);
  pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);  // Exceeds the address space.
  pthread_setattr_default_np(&attributes);
  EXPECT_NO_THROW(pool.submit_work([] {}, [this] { ++completion_count_; }));
  pthread_attr_setstacksize(&attributes, stack_size);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  latch.count_down();
  EXPECT_TRUE(wait_for_completions(2));
}

TEST_F(ThreadPoolTest, RunsShortWorkBesideLongWork) {
  std::latch latch(1);
  ThreadPool pool(io_context_, 1, ThreadPriority::kLow, "test");
  bool has_second_task_run = false;
  pool.submit_work([&] { latch.wait(); }, [this] { ++completion_count_; });
  pool.submit_work([&] { has_second_task_run = true; }, [this] { ++completion_count_; });
  for (int index = 0; index < 3; ++index)
    pool.submit_short_work([] {}, [this] { ++completion_count_; });
  EXPECT_TRUE(wait_for_completions(3));
  EXPECT_FALSE(has_second_task_run);
  latch.count_down();
  EXPECT_TRUE(wait_for_completions(5));
}

TEST_F(ThreadPoolTest, RunsTheWorkOfAnotherOwnerBesideLongWork) {
  std::latch latch(1);
  ThreadPool pool(io_context_, 1, ThreadPriority::kLow, "test");
  const int first_owner = 0;
  const int second_owner = 0;
  bool has_second_task_run = false;
  const auto count_completion = [this] { ++completion_count_; };
  pool.submit_owned_work(&first_owner, [&] { latch.wait(); }, count_completion);
  pool.submit_owned_work(&first_owner, [&] { has_second_task_run = true; }, count_completion);
  pool.submit_owned_work(&second_owner, [] {}, count_completion);
  pool.submit_owned_work(&second_owner, [] {}, count_completion);
  EXPECT_TRUE(wait_for_completions(2));
  EXPECT_FALSE(has_second_task_run);
  latch.count_down();
  EXPECT_TRUE(wait_for_completions(4));
}

TEST_F(ThreadPoolTest, DestroysWorkOnTheEventThread) {
  ThreadPool pool(io_context_, 1, ThreadPriority::kNormal, "test");
  std::thread::id destroying_thread;
  const auto record_thread = [&](void*) { destroying_thread = std::this_thread::get_id(); };
  pool.submit_work([capture = std::shared_ptr<void>(nullptr, record_thread)] {},
                   [this] { ++completion_count_; });
  ASSERT_TRUE(wait_for_completions(1));
  EXPECT_EQ(destroying_thread, std::this_thread::get_id());
}

TEST_F(ThreadPoolTest, RunsNothingAfterTheStop) {
  ThreadPool pool(io_context_, 1, ThreadPriority::kNormal, "test");
  pool.stop_threads();
  pool.submit_work([] { ADD_FAILURE(); }, [] { ADD_FAILURE(); });
  pool.stop_threads();
  EXPECT_EQ(io_context_.poll(), 0);
}

}  // namespace
}  // namespace neroli

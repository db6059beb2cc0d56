#include "cluster/worker_service.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership.h"
#include "testing/simulation/simulator.h"

namespace neroli {
namespace {

using namespace std::chrono_literals;

// A ready node that answers every query of a worker with `ended_ids`.
struct ScriptedNode {
  ScriptedNode(Environment& environment, const wire::JobIds& ended_ids)
      : gatherer(create_gatherer(environment)),
        membership(environment, *gatherer, metrics,
                   {.is_ready = [] { return true; }, .on_view_updated = [] {}}) {
    gatherer->set_handler(GatherService::kScheduler,
                          [&ended_ids](NodeId, const std::string&, const auto& reply) {
                            reply(ended_ids.SerializeAsString());
                          });
  }

  JobMetrics metrics;
  std::unique_ptr<Gatherer> gatherer;
  Membership membership;
};

// A worker without searches or files.
class IdleMemberService final : public MemberService {
 public:
  void hand_over_searches(std::function<void()> completion) override { completion(); }
  void remove_deleted_jobs(JobIdsCallback callback) override { callback(std::set<std::string>()); }
};

class WorkerServiceTest : public testing::Test {
 protected:
  // The worker learns that the job has ended, and the node then reports it as unfinished.
  void SetUp() override {
    ended_ids_.add_ids("job");
    simulator_.run_for(10s);
    ASSERT_TRUE(simulator_.run_until([&] { return host_->is_job_ended("job"); }, 10s));
    simulator_.run_for(1s);
    ended_ids_.Clear();
  }

  std::shared_ptr<void> start_service(Environment& environment) {
    if (!environment.is_worker()) return std::make_shared<ScriptedNode>(environment, ended_ids_);
    return create_worker_service(environment, [this](Environment&, Gatherer&, MemberHost& host) {
      host_ = &host;
      return std::make_unique<IdleMemberService>();
    });
  }

  wire::JobIds ended_ids_;
  MemberHost* host_ = nullptr;
  simulation::Simulator simulator_{
      {.seed = 1, .node_count = 2, .worker_count = 1},
      [this](Environment& environment) { return start_service(environment); }};
};

TEST_F(WorkerServiceTest, DiscardsEndedJobsWhenAllNodesRestart) {
  simulator_.restart_node(0);
  simulator_.run_for(20s);
  EXPECT_FALSE(host_->is_job_ended("job"));
}

TEST_F(WorkerServiceTest, EndedJobExpiresWithoutAnotherQuery) {
  simulator_.run_for(20s);
  EXPECT_TRUE(host_->is_job_ended("job"));
  simulator_.run_for(1min);
  EXPECT_FALSE(host_->is_job_ended("job"));
}

}  // namespace
}  // namespace neroli

#include "node/node_options.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "node/cluster_directory.h"
#include "node/machine_limits.h"
#include "tests/support/test_directory.h"

namespace neroli {
namespace {

MachineLimits apply_files(const std::map<std::string, std::string>& files) {
  const TestDirectory root;
  for (const auto& [name, contents] : files) root.write_file(name, contents);
  return apply_cgroup_limits({32, 1000}, root.get_path() / "membership", root.get_path());
}

NodeOptions create_options(std::vector<NodeConfig> nodes) {
  NodeOptions options;
  options.config.nodes = std::move(nodes);
  options.data_directory = "data";
  return options;
}

TEST(MachineLimitsTest, TakesTheLowestLimitOfAVersion2Hierarchy) {
  EXPECT_EQ(apply_files({{"membership", "0::/a/b\n"},
                         {"a/memory.max", "500\n"},
                         {"a/cpu.max", "max 100000\n"},
                         {"a/b/memory.max", "max\n"},
                         {"a/b/cpu.max", "250000 100000\n"}}),
            (MachineLimits{3, 500}));
}

TEST(MachineLimitsTest, ReadsVersion1ControllersInAnyOrder) {
  EXPECT_EQ(apply_files({{"membership", "4:memory:/a\n1:cpuacct,cpu:/a\n"},
                         {"memory/memory.limit_in_bytes", "9223372036854771712\n"},
                         {"memory/a/memory.limit_in_bytes", "700\n"},
                         {"cpu,cpuacct/cpu.cfs_quota_us", "-1\n"},
                         {"cpu,cpuacct/a/cpu.cfs_quota_us", "50000\n"},
                         {"cpu,cpuacct/a/cpu.cfs_period_us", "100000\n"}}),
            (MachineLimits{1, 700}));
}

TEST(MachineLimitsTest, KeepsTheLimitsWithoutCgroups) {
  EXPECT_EQ(apply_files({}), (MachineLimits{32, 1000}));
}

TEST(NodeOptionsTest, SharesTheMachineAmongTheNodesOfOneHost) {
  const NodeOptions alone =
      resolve_node_options(create_options(create_host_node_configs({"a", "b"}, 80)));
  const NodeOptions shared = resolve_node_options(create_options(create_local_node_configs(2, 80)));
  EXPECT_EQ(alone.thread_count, detect_machine_limits().core_count);
  EXPECT_EQ(shared.thread_count, (alone.thread_count + 1) / 2);
  EXPECT_EQ(shared.memory_limit_bytes, alone.memory_limit_bytes / 2);
}

TEST(NodeOptionsTest, RejectsAnUnknownIdAndTooLittleMemory) {
  NodeOptions options = create_options(create_local_node_configs(2, 80));
  options.node_id = 2;
  EXPECT_THROW(resolve_node_options(options), InputError);
  options.node_id = 1;
  options.memory_limit_bytes = kMinMemoryLimitBytes - 1;
  EXPECT_THROW(resolve_node_options(options), InputError);
}

}  // namespace
}  // namespace neroli

#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

#include "api/configuration_json.h"
#include "base/check.h"
#include "base/errors.h"
#include "cluster/resizing/resize_plan.h"
#include "runtime/configuration.h"

namespace {

// Every accepted configuration survives its encoding, and leads to a stable one of its own nodes.
void check_configuration(neroli::ConfigurationPointer configuration) {
  CHECK(*neroli::decode_configuration(encode_configuration(*configuration)) == *configuration,
        "epoch={} changes in its encoding", configuration->get_epoch());
  const std::vector<neroli::ConfiguredNode> target_nodes = configuration->get_nodes();
  for (int step_count = 0; configuration; ++step_count) {
    CHECK(step_count <= 6 && configuration->is_quorum(configuration->get_node_ids()),
          "step_count={} does not end, or has no quorum", step_count);
    configuration = plan_next_configuration(*configuration, target_nodes);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  const auto body = nlohmann::ordered_json::parse(bytes, nullptr, /*allow_exceptions=*/false);
  try {
    check_configuration(body.is_object() ? neroli::parse_configuration_json(body)
                                         : neroli::decode_configuration(bytes));
  } catch (const neroli::InputError&) {
    return 0;
  } catch (const neroli::CorruptDataError&) {
    return 0;
  }
  return 0;
}

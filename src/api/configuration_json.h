#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "runtime/configuration.h"

namespace neroli {

// Both are indexed by the enum's values, and are also those of cluster.toml.
inline constexpr std::array<std::string_view, 4> kResizePhaseNames = {"stable", "joining", "joint",
                                                                      "leaving"};
inline constexpr std::array<std::string_view, 3> kNodeChangeNames = {"stays", "joins", "leaves"};

inline std::string_view get_phase_name(ResizePhase phase) {
  return kResizePhaseNames.at(static_cast<std::size_t>(phase));
}
inline std::string_view get_change_name(NodeChange change) {
  return kNodeChangeNames.at(static_cast<std::size_t>(change));
}
// Both throw InputError.
ResizePhase parse_phase_name(std::string_view name);
NodeChange parse_change_name(std::string_view name);

nlohmann::ordered_json encode_node_json(const ConfiguredNode& node);
nlohmann::ordered_json encode_configuration_json(const Configuration& configuration);

// Both throw InputError that names the invalid field.
std::vector<ConfiguredNode> parse_nodes_json(const nlohmann::ordered_json& nodes);
ConfigurationPointer parse_configuration_json(const nlohmann::ordered_json& body);

}  // namespace neroli

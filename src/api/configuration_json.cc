#include "api/configuration_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "base/errors.h"
#include "net/network_address.h"

namespace neroli {
namespace {

using ConfigurationJson = nlohmann::ordered_json;

std::size_t find_name_index(std::span<const std::string_view> names, std::string_view key,
                            std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end())
    throw InputError(fmt::format("`{}` must be one of {}", key, fmt::join(names, ", ")));
  return found - names.begin();
}

std::uint32_t get_integer_field(const ConfigurationJson& object, const char* key) {
  if (!object.contains(key) || !object.at(key).is_number_unsigned() ||
      object.at(key).get<std::uint64_t>() > UINT32_MAX) {
    throw InputError(fmt::format("`{}` must be an integer from 0 to {}", key, UINT32_MAX));
  }
  return object.at(key).get<std::uint32_t>();
}

std::string get_text_field(const ConfigurationJson& object, const char* key) {
  constexpr std::size_t kMaxTextSize = 512;
  std::string text = object.contains(key) && object.at(key).is_string() ? object.at(key) : "";
  if (text.empty() || text.size() > kMaxTextSize)
    throw InputError(fmt::format("`{}` must be a string of 1 to {} bytes", key, kMaxTextSize));
  return text;
}

std::string get_address_field(const ConfigurationJson& object, const char* key) {
  const NetworkAddress address = parse_network_address(get_text_field(object, key));
  if (!is_valid_host(address.host))
    throw InputError(fmt::format("the host of `{}` is not a DNS name or an IP address", key));
  return format_network_address(address);
}

}  // namespace

ResizePhase parse_phase_name(std::string_view name) {
  return static_cast<ResizePhase>(find_name_index(kResizePhaseNames, "phase", name));
}

NodeChange parse_change_name(std::string_view name) {
  return static_cast<NodeChange>(find_name_index(kNodeChangeNames, "change", name));
}

ConfigurationJson encode_node_json(const ConfiguredNode& node) {
  return {{"id", node.id},
          {"peer_address", node.peer_address},
          {"http_address", node.http_address},
          {"machine", node.machine},
          {"change", get_change_name(node.change)}};
}

ConfigurationJson encode_configuration_json(const Configuration& configuration) {
  ConfigurationJson nodes = ConfigurationJson::array();
  for (const ConfiguredNode& node : configuration.get_nodes())
    nodes.push_back(encode_node_json(node));
  return {{"epoch", configuration.get_epoch()},
          {"phase", get_phase_name(configuration.get_phase())},
          {"next_node_id", configuration.get_next_node_id()},
          {"nodes", std::move(nodes)}};
}

std::vector<ConfiguredNode> parse_nodes_json(const ConfigurationJson& nodes) {
  if (!nodes.is_array() || nodes.empty() || nodes.size() > kMaxNodeCount)
    throw InputError(fmt::format("`nodes` must be an array of 1 to {} nodes", kMaxNodeCount));
  std::vector<ConfiguredNode> parsed_nodes;
  for (const ConfigurationJson& node : nodes) {
    parsed_nodes.push_back(
        {get_integer_field(node, "id"), get_text_field(node, "machine"),
         get_address_field(node, "peer_address"), get_address_field(node, "http_address"),
         node.contains("change") ? parse_change_name(get_text_field(node, "change"))
                                 : NodeChange::kStays});
  }
  return parsed_nodes;
}

ConfigurationPointer parse_configuration_json(const ConfigurationJson& body) {
  const std::uint32_t epoch = get_integer_field(body, "epoch");
  return std::make_shared<Configuration>(epoch, parse_phase_name(get_text_field(body, "phase")),
                                         parse_nodes_json(body.value("nodes", ConfigurationJson())),
                                         get_integer_field(body, "next_node_id"));
}

}  // namespace neroli

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "jobs/record_store.h"

namespace neroli {

// Only records of the state kAbsent, which hold a configuration, may have an ID that starts so.
inline constexpr std::string_view kConfigurationIdPrefix = "neroli-configuration";

// Returns the ID of the record that holds the accepted value of the Paxos for `epoch`.
constexpr JobId get_proposal_record_id(std::uint32_t epoch) {
  JobId id{};
  std::ranges::copy(kConfigurationIdPrefix, id.begin());
  for (std::size_t index = 0; index < sizeof epoch; ++index)
    id[id.size() - 1 - index] = static_cast<std::uint8_t>(epoch >> (8 * index));
  return id;
}

// This record holds the newest configuration, with its epoch as the generation. Epoch 0 is never
// proposed.
inline constexpr JobId kConfigurationRecordId = get_proposal_record_id(0);

}  // namespace neroli

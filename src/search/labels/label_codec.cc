#include "search/labels/label_codec.h"

#include <utility>

namespace neroli::labels {

LabelDecoder::LabelDecoder(ColumnAutomaton& automaton) : automaton_(automaton) {}

bool LabelDecoder::parse_dictionary(std::string_view& payload) {
  const std::size_t state_count = take_value<std::uint32_t>(payload);
  const std::string_view writer_ids = take_bytes(payload, state_count * sizeof(StateId));
  const std::size_t known_state_count = automaton_.get_state_count();
  resize_buffer(states_, state_count);
  bool has_foreign_ids = false;
  for (std::size_t index = 0; index < state_count; ++index) {
    const auto state = load_value<StateId>(writer_ids, index);
    if (state < known_state_count &&
        payload.starts_with(automaton_.get_state(state).get_definition())) {
      payload.remove_prefix(automaton_.get_state(state).get_definition().size());
      states_[index] = state;
    } else {
      states_[index] = automaton_.parse_definition(payload);
      has_foreign_ids = true;
    }
  }
  if (!has_foreign_ids) return false;
  local_ids_.resize(kStateIdCount);
  for (std::size_t index = 0; index < state_count; ++index) {
    local_ids_[load_value<StateId>(writer_ids, index)] = states_[index];
  }
  return true;
}

LabelEncoder::LabelEncoder(const ColumnAutomaton& automaton)
    : automaton_(automaton), is_added_(kStateIdCount, false) {
  resize_buffer(states_, kStateIdCount);
  is_added_[0] = true;
}

void LabelEncoder::clear_states() {
  for (const StateId state : std::span(states_.data(), std::exchange(state_count_, 0))) {
    is_added_[state] = false;
  }
}

std::string_view LabelEncoder::encode_payload(std::span<const std::byte> label_bytes) {
  const std::span<const StateId> states(states_.data(), state_count_);
  const auto state_count = static_cast<std::uint32_t>(states.size());
  std::size_t size = sizeof(state_count) + states.size_bytes() + label_bytes.size();
  for (const StateId state : states) size += automaton_.get_state(state).get_definition().size();
  resize_buffer(payload_, size + ColumnState::kReadableByteCount);
  char* output = payload_.data();
  const auto write_bytes = [&](const void* bytes, std::size_t byte_count) {
    std::memcpy(output, bytes, byte_count);
    output += byte_count;
  };
  write_bytes(&state_count, sizeof(state_count));
  write_bytes(states.data(), states.size_bytes());
  for (const StateId state : states) {
    const std::string_view definition = automaton_.get_state(state).get_definition();
    if (definition.size() > ColumnState::kReadableByteCount) {
      write_bytes(definition.data(), definition.size());
      continue;
    }
    // A copy of constant size has no call and no branch.
    std::memcpy(output, definition.data(), ColumnState::kReadableByteCount);
    output += definition.size();
  }
  write_bytes(label_bytes.data(), label_bytes.size());
  return {payload_.data(), size};
}

}  // namespace neroli::labels

#include "search/labels/label_codec.h"

#include <utility>

namespace neroli::labels {

namespace {

// The result is valid until `buffer` changes.
std::string_view concatenate_definitions(const ColumnAutomaton& automaton,
                                         std::span<const StateId> states,
                                         std::vector<char>& buffer) {
  constexpr std::size_t kBlockSize = ColumnState::kReadableByteCount;
  std::span<char> output = buffer;
  std::size_t size = 0;
  for (const StateId state : states) {
    const std::string_view definition = automaton.get_state(state).get_definition();
    if (size + definition.size() + kBlockSize > output.size()) [[unlikely]] {
      buffer.resize(2 * (size + definition.size() + kBlockSize));
      output = buffer;
    }
    // A copy of constant size has no call and no branch.
    std::memcpy(&output[size], definition.data(), kBlockSize);
    if (definition.size() > kBlockSize) definition.copy(&output[size], definition.size());
    size += definition.size();
  }
  return {output.data(), size};
}

}  // namespace

LabelDecoder::LabelDecoder(ColumnAutomaton& automaton) : automaton_(automaton) {}

bool LabelDecoder::parse_dictionary(std::string_view& payload) {
  const std::size_t state_count = take_value<std::uint32_t>(payload);
  const std::string_view writer_ids = take_bytes(payload, state_count * sizeof(StateId));
  resize_buffer(states_, state_count);
  StateId max_state = 0;
  for (std::size_t index = 0; index < state_count; ++index) {
    states_[index] = load_value<StateId>(writer_ids, index);
    max_state = std::max(max_state, states_[index]);
  }
  if (max_state < automaton_.get_state_count()) {
    const std::string_view expected =
        concatenate_definitions(automaton_, get_span(states_), definitions_);
    if (payload.starts_with(expected)) {
      last_definitions_ = take_bytes(payload, expected.size());
      return false;
    }
  }
  last_definitions_ = payload;
  local_ids_.resize(kStateIdCount);
  for (StateId& state : states_) {
    // An earlier payload of the same writer has often defined the ID.
    StateId& local_id = local_ids_[state];
    const std::string_view expected = automaton_.get_state(local_id).get_definition();
    if (payload.starts_with(expected)) {
      payload.remove_prefix(expected.size());
    } else {
      local_id = automaton_.parse_definition(payload);
    }
    state = local_id;
  }
  last_definitions_.remove_suffix(payload.size());
  return true;
}

LabelEncoder::LabelEncoder(const ColumnAutomaton& automaton)
    : automaton_(automaton), is_added_(kStateIdCount, false) {
  resize_buffer(states_, kStateIdCount);
  is_added_[0] = true;
}

void LabelEncoder::reset_dictionary(StateDictionary dictionary) {
  for (const StateId state : std::span(states_.data(), std::exchange(state_count_, 0))) {
    is_added_[state] = false;
  }
  add_states(dictionary.states);
  initial_state_count_ = state_count_;
  initial_definitions_ = dictionary.definitions;
}

std::string_view LabelEncoder::encode_dictionary() {
  const std::span<const StateId> states(states_.data(), state_count_);
  dictionary_.clear();
  append_value(dictionary_, static_cast<std::uint32_t>(states.size()));
  append_values(dictionary_, states);
  dictionary_ += initial_definitions_;
  dictionary_ +=
      concatenate_definitions(automaton_, states.subspan(initial_state_count_), definitions_);
  return dictionary_;
}

}  // namespace neroli::labels

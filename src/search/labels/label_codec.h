#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/labels/column_automaton.h"
#include "search/labels/payload_bytes.h"
#include "search/runs/record_run.h"

// A label payload means the same in every process, because it defines the state IDs that it uses:
//
//   state count (4 bytes), the writer's state IDs (2 bytes each), their definitions, the labels.
//
// Its size depends only on the labels' number and on the set of states.

namespace neroli::labels {

struct StateDictionary {
  std::span<const StateId> states;
  std::string_view definitions;
};

// Not thread-safe.
class LabelDecoder {
 public:
  explicit LabelDecoder(ColumnAutomaton& automaton);

  // Appends the labels of `payload`, with the automaton's state IDs. Throws CorruptDataError if the
  // structure is malformed. The digest of its record covers the content.
  template <typename Label>
  void decode_labels(std::string_view payload, Buffer<Label>& labels) {
    const bool has_foreign_ids = parse_dictionary(payload);
    if (payload.empty() || payload.size() % sizeof(Label) != 0) {
      throw CorruptDataError("a label payload does not end with a whole label");
    }
    const std::size_t first_index = labels.size();
    resize_buffer(labels, first_index + (payload.size() / sizeof(Label)));
    std::memcpy(&labels[first_index], payload.data(), payload.size());
    if (!has_foreign_ids) return;
    for (std::size_t index = first_index; index < labels.size(); ++index) {
      for (StateId& state : labels[index].states) state = local_ids_[state];
    }
  }

  // Returns the dictionary of the last payload, with the automaton's state IDs.
  [[nodiscard]] StateDictionary get_dictionary() const {
    return {get_span(states_), last_definitions_};
  }

 private:
  // Returns true if some ID of the writer differs from the automaton's.
  bool parse_dictionary(std::string_view& payload);

  ColumnAutomaton& automaton_;
  Buffer<StateId> states_;
  std::string_view last_definitions_;
  std::vector<char> definitions_;
  std::vector<StateId> local_ids_;  // By the writer's ID.
};

// Not thread-safe.
class LabelEncoder {
 public:
  explicit LabelEncoder(const ColumnAutomaton& automaton);

  // Replaces the dictionary. Its definitions must stay valid until the next call.
  void reset_dictionary(StateDictionary dictionary = {});
  // Includes `states` in the dictionary.
  void add_states(std::span<const StateId> states) {
    StateId* const added_states = states_.data();
    bool* const is_added = is_added_.data();
    std::size_t count = state_count_;
    for (const StateId state : states) {
      added_states[count] = state;
      count += is_added[state] ? 0 : 1;
      is_added[state] = true;
    }
    state_count_ = count;
  }

  // Appends one record to `writer`. Precondition: the labels' states have been added.
  template <typename Label>
  void write_labels(KeyWord prefix, std::span<const Label> labels, RecordWriter& writer) {
    writer.append_record(prefix, encode_dictionary(), view_bytes(labels));
  }

 private:
  std::string_view encode_dictionary();

  const ColumnAutomaton& automaton_;
  Buffer<StateId> states_;
  std::size_t state_count_ = 0;
  Buffer<bool> is_added_;  // By state. State 0 needs no definition.
  std::vector<char> definitions_;
  std::size_t initial_state_count_ = 0;  // These two are from reset_dictionary.
  std::string_view initial_definitions_;
  std::string dictionary_;
};

}  // namespace neroli::labels

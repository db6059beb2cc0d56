#pragma once

// Maps the key, row and column of a diagnostic to a position in TOML or JSON text.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/diagnostic.h"

namespace neroli {

// Precondition: `diagnostic` resulted from parsing and resolving `text`, which has no byte order
// mark. They return nullopt if the cause is not in the text, such as an absent key.
std::optional<TextPosition> locate_in_toml(std::string_view text, const Diagnostic& diagnostic);
std::optional<TextPosition> locate_in_json(std::string_view text, const Diagnostic& diagnostic);

struct JsonChild {
  std::string name{};  // The key, or the decimal index.
  std::string_view text{};
};

// Returns the values directly inside `text`, which is a valid JSON object or array.
std::vector<JsonChild> list_json_children(std::string_view text);

// Returns `text` with each unpaired surrogate \uDXXX replaced by the valid \uFXXX. The
// parser rejects a whole list for one unpaired surrogate, which must fail only its element.
std::string mask_surrogate_escapes(std::string_view text);

// Returns the elements of the JSON array `text`. `masked_text` is mask_surrogate_escapes(text), and
// is valid.
std::vector<std::string_view> list_json_elements(std::string_view text,
                                                 std::string_view masked_text);

// The parts of locate_in_toml and locate_in_json that do not depend on the syntax.

struct ValueLocation {
  std::vector<std::string> path{};  // Keys and decimal indices that lead to an existing value.
  std::optional<std::size_t> character_index{};  // In that value's decoded string, in code points.
};

ValueLocation find_value_location(const nlohmann::json& object, const Diagnostic& diagnostic);

// Returns the offset in `literal`, which begins with the value, of location.character_index.
std::size_t find_literal_offset(std::string_view literal, const ValueLocation& location);

// Returns the offset of `position` in `text`, or text.size() if it has no such character.
std::size_t find_text_offset(std::string_view text, TextPosition position);

}  // namespace neroli

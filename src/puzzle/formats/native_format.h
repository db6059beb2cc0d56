#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "puzzle/definition.h"
#include "puzzle/resolver.h"

namespace neroli {

// These read the keys and check their types; resolve_puzzle validates the values. The name is empty
// if the text has none. They throw PuzzleError, also for text over kMaxPuzzleBytes.
PuzzleDefinition parse_toml_definition(std::string_view text);
PuzzleDefinition parse_json_definition(std::string_view text);
PuzzleDefinition read_json_definition(const nlohmann::json& object);

// Parses any JSON value. Throws PuzzleError for invalid syntax, a duplicate key or deep nesting.
nlohmann::json parse_json_text(std::string_view text, bool allows_duplicate_keys = false);

// Shorthands for resolve_puzzle(parse_toml_definition(text)) and its JSON counterpart.
ParsedPuzzle parse_toml_puzzle(std::string_view text);
ParsedPuzzle parse_json_puzzle(std::string_view text);

// Returns the native JSON object, the inverse of read_json_definition.
nlohmann::ordered_json encode_definition(const PuzzleDefinition& definition);

// Returns encode_definition(definition) as one line of text.
std::string format_native_json(const PuzzleDefinition& definition);

}  // namespace neroli

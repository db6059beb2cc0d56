#include "puzzle/diagnostic.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

namespace neroli {
namespace {

std::string encode_json_string(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/true,
                                   nlohmann::json::error_handler_t::replace);
}

}  // namespace

std::string format_diagnostic(const Diagnostic& diagnostic) {
  std::vector<std::string> location;
  if (!diagnostic.key.empty()) location.push_back(diagnostic.key);
  if (diagnostic.row) location.push_back(fmt::format("row {}", *diagnostic.row));
  if (diagnostic.column) location.push_back(fmt::format("column {}", *diagnostic.column));
  if (location.empty()) return diagnostic.message;
  return fmt::format("{}: {}", fmt::join(location, ", "), diagnostic.message);
}

PuzzleError::PuzzleError(Diagnostic diagnostic)
    : InputError(replace_invalid_utf8(format_diagnostic(diagnostic))),
      diagnostic_(std::move(diagnostic)) {
  diagnostic_.key = replace_invalid_utf8(diagnostic_.key);
  diagnostic_.message = replace_invalid_utf8(diagnostic_.message);
}

PuzzleError::PuzzleError(std::string key, std::string message)
    : PuzzleError(Diagnostic{.key = std::move(key), .message = std::move(message)}) {}

PuzzleError add_text_position(const PuzzleError& error, TextPosition position) {
  Diagnostic diagnostic = error.get_diagnostic();
  diagnostic.message = fmt::format("line {}: {}", position.line, diagnostic.message);
  diagnostic.position = position;
  return PuzzleError(std::move(diagnostic));
}

std::string replace_invalid_utf8(std::string_view text) {
  return nlohmann::json::parse(encode_json_string(text)).get<std::string>();
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedLength = 64;
  return encode_json_string(text.substr(0, kMaxQuotedLength)) +
         (text.size() > kMaxQuotedLength ? "..." : "");
}

}  // namespace neroli

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/errors.h"

namespace neroli {

// An error or a warning about a puzzle's input.
struct Diagnostic {
  std::string key{};            // "start", "goal", "goal[2]", "allowed.A"; empty if none applies.
  std::optional<int> row{};     // In the grid of `key`, from 1.
  std::optional<int> column{};  // In the grid of `key`, from 1.
  std::string message{};        // The cause, without the location.
  bool operator==(const Diagnostic&) const = default;
};

// Returns "start, row 2, column 3: MESSAGE", without the parts that are absent.
std::string format_diagnostic(const Diagnostic& diagnostic);

// An invalid puzzle. what() is format_diagnostic(get_diagnostic()) and is valid UTF-8.
class PuzzleError : public InputError {
 public:
  explicit PuzzleError(Diagnostic diagnostic);
  PuzzleError(std::string key, std::string message);
  [[nodiscard]] const Diagnostic& get_diagnostic() const { return diagnostic_; }

 private:
  Diagnostic diagnostic_;
};

// Returns `error` with the line of the file that caused it in its message.
PuzzleError add_line_number(const PuzzleError& error, int line_number);

// Returns `text` with each invalid UTF-8 sequence replaced by U+FFFD.
std::string replace_invalid_utf8(std::string_view text);

// Returns the beginning of untrusted `text` as an ASCII string literal, for use in a message.
std::string quote_text(std::string_view text);

}  // namespace neroli

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "puzzle/text.h"

namespace neroli {

// An error or a warning about a puzzle's input.
struct Diagnostic {
  std::string key{};            // "start", "goal", "goal[2]", "allowed.A"; empty if none applies.
  std::optional<int> row{};     // In the grid of `key`, from 1.
  std::optional<int> column{};  // In the grid of `key`, from 1.
  std::string message{};        // The cause, without the location.
  std::optional<TextPosition> position{};  // In the file's text, after any byte order mark.
  std::string option{};  // The read option that resolves an ambiguity: "target", "board_size".
  std::vector<std::string> candidates{};  // The values of `option` that apply, if they are known.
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

// Returns `error` at `position`, with the line number in its message.
PuzzleError add_text_position(const PuzzleError& error, TextPosition position);

// Returns `text` with each invalid UTF-8 sequence replaced by U+FFFD.
std::string replace_invalid_utf8(std::string_view text);

// Returns the beginning of untrusted `text` as an ASCII string literal, for use in a message.
std::string quote_text(std::string_view text);

}  // namespace neroli

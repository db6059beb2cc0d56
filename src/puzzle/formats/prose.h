#pragma once

// Recognizes words and names by their spelling alone, without regard to a grid.

#include <string>
#include <string_view>

namespace neroli {

// Returns the concatenated runs of three or more letters in `text` that are capitalized or have a
// vowel. Consecutive letters, such as "abbc", are omitted, as is the "Ioo" of "IooJ".
std::string collect_words(std::string_view text);

// True if `text` has two different non-ASCII characters. One alone can be a symbol for a cell.
bool has_non_ascii_word(std::string_view text);

// True if a wide gap or a marker, such as "#" or "<-", sets `text` apart from what precedes it.
bool begins_comment(std::string_view text);

// True for text such as "Lv-1", "No. 5", "V1.0" or "#12".
bool is_numbered_name(std::string_view text);

// True if `field`, which has no whitespace, is a number, a date, a numbered name, initials, or
// words of syllables with ordinary punctuation: "HARD" and "End.", but not "BCCD" or "..CAB.".
bool is_prose_field(std::string_view field);

}  // namespace neroli

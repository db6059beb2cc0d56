// Reads arbitrary bytes as a puzzle file, a canonical puzzle and a result. Bad input must become an
// InputError, and an accepted puzzle must round-trip through both of its encodings.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string_view>

#include "base/check.h"
#include "puzzle/canonical_form.h"
#include "puzzle/description.h"
#include "puzzle/formats/entry_parser.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/formats/puzzle_file.h"
#include "puzzle/result_json.h"
#include "reference/solver.h"
#include "reference/verifier.h"

namespace neroli {
namespace {

void check_puzzle(Puzzle puzzle) {
  puzzle.name.clear();
  CHECK(deserialize_puzzle(serialize_puzzle(puzzle)) == puzzle, "the canonical form is lossy");
  CHECK(!describe_puzzle(puzzle).dump().empty(), "the description is empty");
  if (const auto result = try_solve_reference(puzzle, /*max_positions=*/20)) {
    CHECK(verify_result(puzzle, *result).empty(), "the reference result fails verification");
  }
}

// The length of the input selects the options, so that a seed input remains a plain file.
ReadOptions choose_read_options(std::size_t input_size) {
  ReadOptions options;
  if (input_size % 3 == 0)
    options.format = static_cast<PuzzleFormat>(input_size / 3 % kFormatNames.size());
  if (input_size % 5 == 0) options.target = "A";
  if (input_size % 7 == 0)
    options.kind = input_size % 2 == 0 ? PuzzleKind::kParking : PuzzleKind::kSliding;
  return options;
}

void fuzz_puzzle_file(std::string_view text, const ReadOptions& options = {}) {
  for (const PuzzleEntry& entry : parse_puzzle_entries(text, "fuzz-6x6", options)) {
    CHECK(entry.parsed.has_value() != entry.error.has_value(), "expected a puzzle or an error");
    if (entry.error) {
      // dump() throws for invalid UTF-8.
      CHECK(!encode_diagnostic(*entry.error).dump().empty(), "the diagnostic is empty");
      continue;
    }
    const std::string json = format_native_json(entry.parsed->definition);
    CHECK(json.size() > kMaxPuzzleBytes || parse_json_puzzle(json).puzzle == entry.parsed->puzzle,
          "the native JSON is lossy: {}", json);
    check_puzzle(entry.parsed->puzzle);
  }
}

// Returns nullopt if `decode` rejects its input.
template <typename Decoder>
auto try_decode(const Decoder& decode) -> std::optional<decltype(decode())> {
  try {
    return decode();
  } catch (const InputError&) {
    return std::nullopt;
  }
}

void fuzz_decoders(std::string_view text) {
  try_decode([&] { return parse_toml_puzzle(text); });
  if (const auto puzzle = try_decode([&] { return deserialize_puzzle(text); }))
    check_puzzle(*puzzle);
  const auto object = nlohmann::ordered_json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (const auto result = try_decode([&] { return decode_result(object); })) {
    verify_result(resolve_puzzle({.start = "AB.\n...", .goals = {"...\n..A"}}).puzzle, *result);
  }
}

}  // namespace
}  // namespace neroli

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  neroli::fuzz_puzzle_file(text);
  neroli::fuzz_puzzle_file(text, neroli::choose_read_options(size));
  neroli::fuzz_puzzle_file(text.substr(0, text.find('\n')));
  neroli::fuzz_decoders(text);
  return 0;
}

#include "puzzle/entry_parser.h"

#include <array>
#include <boost/algorithm/string/case_conv.hpp>

#include "puzzle/enum_names.h"
#include "puzzle/native_format.h"

namespace neroli {
namespace {

constexpr std::array<std::string_view, 9> kFormatNames{
    "auto", "toml", "json", "fogleman", "thinkfun", "huarong-dao", "grid", "csv", "jimslide"};

PuzzleEntry make_file_entry(const std::filesystem::path& path) {
  return {.name = replace_invalid_utf8(path.stem().string()),
          .path = replace_invalid_utf8(path.string())};
}

}  // namespace

std::string_view get_format_name(PuzzleFormat format) {
  return kFormatNames.at(static_cast<std::size_t>(format));
}

PuzzleFormat parse_format(std::string_view name) {
  return parse_enum_name<PuzzleFormat>("format", kFormatNames, name);
}

std::string get_lowercase_extension(const std::filesystem::path& path) {
  return boost::to_lower_copy(path.extension().string());
}

PuzzleEntry make_error_entry(const std::filesystem::path& path, const PuzzleError& error) {
  PuzzleEntry entry = make_file_entry(path);
  entry.error = error.get_diagnostic();
  return entry;
}

std::vector<PuzzleEntry> parse_puzzle_entries(std::string_view text,
                                              const std::filesystem::path& path,
                                              const ReadOptions& options) {
  try {
    PuzzleEntry entry = make_file_entry(path);
    const bool is_json = get_lowercase_extension(path) == ".json";
    entry.format = is_json ? PuzzleFormat::kJson : PuzzleFormat::kToml;
    PuzzleDefinition definition =
        is_json ? parse_json_definition(text) : parse_toml_definition(text);
    if (definition.name.empty()) definition.name = entry.name;
    if (options.metric) definition.metric = options.metric;
    if (options.target) definition.target = options.target;
    entry.name = definition.name;
    entry.parsed = resolve_puzzle(std::move(definition));
    return {entry};
  } catch (const PuzzleError& error) {
    return {make_error_entry(path, error)};
  }
}

}  // namespace neroli

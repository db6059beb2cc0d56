#include "puzzle/formats/puzzle_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "puzzle/formats/entry_parser.h"

namespace neroli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxFileBytes = std::size_t{32} << 20U;

std::string read_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 1U << 16U> buffer{};
  while (file && text.size() <= kMaxFileBytes) {
    file.read(buffer.data(), buffer.size());
    text.append(buffer.data(), file.gcount());
  }
  if (text.size() > kMaxFileBytes) {
    throw PuzzleError("", "the file exceeds the limit of 32 MiB for a pack; split it");
  }
  if (!file.eof()) {
    throw PuzzleError("", "cannot read the file: " + std::generic_category().message(errno));
  }
  return text;
}

// A directory of puzzles also holds documentation, images and results. Any other file is read,
// so that no puzzle is skipped because of its extension.
bool is_puzzle_file(const fs::path& path) {
  constexpr std::array<std::string_view, 8> kSkippedExtensions{".md",  ".html", ".pdf",  ".svg",
                                                               ".png", ".jpg",  ".jpeg", ".db"};
  const std::string stem_extension = get_lowercase_extension(path.stem());
  return std::ranges::find(kSkippedExtensions, get_lowercase_extension(path)) ==
             kSkippedExtensions.end() &&
         stem_extension != ".expected" && stem_extension != ".result" && path.stem() != "README" &&
         path.stem() != "LICENSE";
}

// Also true for "..".
bool is_hidden(const fs::path& name) { return name.string().starts_with('.'); }

// Follows symbolic links, except to a directory that is listed anyway. A broken link is listed, so
// that reading it reports the cause.
std::vector<fs::path> list_puzzle_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  try {
    std::vector<fs::path> ancestors{fs::canonical(directory)};
    for (fs::recursive_directory_iterator
             iterator(directory, fs::directory_options::follow_directory_symlink),
         end;
         iterator != end; ++iterator) {
      std::error_code status_error;
      const fs::file_status status = iterator->status(status_error);
      if (is_hidden(iterator->path().filename())) {
        iterator.disable_recursion_pending();
      } else if (fs::is_directory(status)) {
        ancestors.resize(iterator.depth() + 1);
        fs::path target = fs::canonical(iterator->path());
        // Its own path lists a directory of the tree, unless a part of that path is hidden.
        const bool is_listed_elsewhere =
            iterator->is_symlink() &&
            std::ranges::none_of(target.lexically_relative(ancestors.front()), is_hidden);
        if (is_listed_elsewhere || std::ranges::count(ancestors, target) > 0)
          iterator.disable_recursion_pending();
        ancestors.push_back(std::move(target));
      } else if (!fs::is_other(status) && is_puzzle_file(iterator->path())) {
        iterator.disable_recursion_pending();
        paths.push_back(iterator->path());
      }
    }
  } catch (const fs::filesystem_error& error) {
    throw PuzzleError("", error.what());
  }
  if (paths.empty()) throw PuzzleError("", "the directory has no puzzle file");
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

void visit_puzzle_entries(const fs::path& path, const ReadOptions& options,
                          const EntryVisitor& on_entry) {
  try {
    std::error_code status_error;  // read_file reports the cause.
    if (!fs::is_directory(path, status_error))
      return visit_text_entries(read_file(path), path, options, on_entry);
    for (const fs::path& file_path : list_puzzle_files(path))
      visit_puzzle_entries(file_path, options, on_entry);
  } catch (const PuzzleError& error) {
    on_entry(make_error_entry(path, error));
  }
}

std::vector<PuzzleEntry> read_puzzle_entries(const fs::path& path, const ReadOptions& options) {
  std::vector<PuzzleEntry> entries;
  visit_puzzle_entries(path, options,
                       [&](PuzzleEntry entry) { entries.push_back(std::move(entry)); });
  return entries;
}

bool is_input_file(const fs::path& path, const fs::path& file) {
  std::error_code error;
  const auto is_same_file = [&](const fs::path& other) {
    return fs::equivalent(other, file, error);
  };
  if (!fs::is_directory(path, error)) return is_same_file(path);
  return std::ranges::any_of(list_puzzle_files(path), is_same_file);
}

std::string format_entry_diagnostic(const PuzzleEntry& entry, const Diagnostic& diagnostic) {
  return fmt::format("{}{}: {}", entry.path,
                     entry.line_number ? fmt::format(":{}", *entry.line_number) : "",
                     format_diagnostic(diagnostic));
}

ParsedPuzzle read_single_puzzle(const fs::path& path, const ReadOptions& options) {
  std::vector<PuzzleEntry> entries = read_puzzle_entries(path, options);
  PuzzleEntry& entry = entries.front();
  if (entries.size() > 1) {
    throw InputError(fmt::format("{}: expected one puzzle, found {}",
                                 replace_invalid_utf8(path.string()), entries.size()));
  }
  if (entry.parsed) return std::move(*entry.parsed);
  throw InputError(format_entry_diagnostic(entry, entry.error.value_or(Diagnostic{})));
}

}  // namespace neroli

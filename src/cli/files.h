#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include "storage/file_descriptor.h"

namespace neroli::cli {

// Throws InputError that names `path` and the cause.
std::string read_file(const std::filesystem::path& path);

// Replaces `path` atomically and durably: after a crash it has the old or the new `contents`.
// Follows a symbolic link, and never widens the mode of an existing file.
// Throws InputError that names `path` and the cause.
void replace_file(const std::filesystem::path& path, std::string_view contents);
// The same for contents in parts, as write_file_durably takes them, and at most the mode
// `max_mode`.
void replace_file(const std::filesystem::path& path,
                  const std::function<void(const ByteSink&)>& write_contents, mode_t max_mode);

// Creates `path` and its parents. Throws InputError that names `path` and the cause.
void create_output_directory(const std::filesystem::path& path);

}  // namespace neroli::cli

#pragma once

#include <filesystem>
#include <string>

#include "puzzle/formats/puzzle_file.h"

namespace neroli {

inline std::filesystem::path get_workload_directory() {
  return NEROLI_SOURCE_DIRECTORY "/workloads";
}

// Returns the puzzle of workloads/`name`.toml.
inline Puzzle read_workload(const std::string& name) {
  return read_single_puzzle(get_workload_directory() / (name + ".toml")).puzzle;
}

}  // namespace neroli

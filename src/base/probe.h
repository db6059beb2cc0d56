#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace neroli {

// Counts one execution of a rare branch, so that tests can show that they reach it. Thread-safe.
void record_probe(const char* name);

// Returns the execution count of every probe that this process has reached.
std::map<std::string, std::uint64_t> get_probe_counts();

}  // namespace neroli

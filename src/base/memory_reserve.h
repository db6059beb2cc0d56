#pragma once

#include <cstddef>

// Address space that the process maps but never touches, and gives up when the system refuses an
// allocation. An exception from an arbitrary allocation could leave shared tables inconsistent.
// With the reserve, that allocation succeeds, and searches end where they can do so safely.
// All functions are thread-safe.
namespace neroli {

// Maps a reserve of `byte_count` bytes, unless one exists or the system refuses it.
// Precondition: `byte_count` is a multiple of the page size.
void restore_memory_reserve(std::size_t byte_count);

// Returns true from a refused allocation that has taken the reserve until its restoration.
[[nodiscard]] bool is_memory_exhausted();

// Calls malloc, or aligned_alloc with a positive `alignment`, and gives up the reserve if that
// fails. Throws std::bad_alloc if it fails again. std::free releases the result.
[[nodiscard]] void* allocate_or_throw(std::size_t byte_count, std::size_t alignment = 0);

}  // namespace neroli

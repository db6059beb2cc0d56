#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace neroli {

// A user's puzzle, option or configuration is invalid: exit status 2, HTTP 400.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Bytes from a disk or a peer are malformed or fail their checksum.
class CorruptDataError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// What a RepresentationError has exceeded. The values are those of wire::RepresentationFailure.
enum class RepresentationLimit : std::uint8_t {
  kPuzzle,         // No node can hold the puzzle in this representation.
  kMemory,         // A node with more memory may.
  kTableBudget,    // This node may, once other searches release their tables.
  kTrace,          // The solution trace needs more retained depths.
  kSolutionCount,  // The optimal solutions have too many positions for this node's memory.
};

// A representation cannot hold a puzzle.
class RepresentationError : public std::runtime_error {
 public:
  explicit RepresentationError(const std::string& message,
                               RepresentationLimit limit = RepresentationLimit::kPuzzle)
      : std::runtime_error(message), limit_(limit) {}

  [[nodiscard]] RepresentationLimit get_limit() const { return limit_; }

 private:
  RepresentationLimit limit_;
};

// Background work has ended early, because nobody needs its result any more.
class TaskStoppedError : public std::runtime_error {
 public:
  TaskStoppedError() : std::runtime_error("the task was stopped") {}
};

// A file or database operation failed.
class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A write failed because the disk has no free space.
class DiskFullError : public StorageError {
 public:
  using StorageError::StorageError;
};

}  // namespace neroli

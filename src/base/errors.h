#pragma once

#include <stdexcept>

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

// A representation cannot hold a puzzle, or cannot within a node's memory. The message of the
// latter names --memory; see depends_on_memory.
class RepresentationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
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

#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace neroli {

// Distinguish clusters that have one ID, as those without a nonce do. Each can change, so notes are
// of one cluster if either tag is equal.
struct NoteTags {
  std::uint64_t secret_digest = 0;
  std::uint64_t address_digest = 0;
};

// A few bytes about one job store, in the user's kernel keyring. They outlive the process and the
// user's sessions, but not a reboot, and no other user can read, write or block them. Unlike files
// in /dev/shm, they are not removed by logind at a logout.
//
// The keyring has a quota, so a new note evicts those that were refreshed longest ago, beyond 64
// per user, or 2,048 for root. Where the keyring is unavailable, as in many containers, the note is
// always absent. Not thread-safe.
class StoreNote {
 public:
  struct Content {
    std::uint64_t path_digest = 0;
    std::filesystem::path directory;
    std::string bytes;
  };

  // `name` identifies the node. A note that was written for another `directory` reads as absent.
  StoreNote(std::string_view name, const std::filesystem::path& directory, NoteTags tags = {});

  // Returns no bytes if the note is absent.
  [[nodiscard]] std::string read_bytes() const;
  // Returns the note of this node if it was written for another directory. That directory is empty
  // if its path is long, if the note has other tags, or if release 0.5.0 has written
  // it.
  [[nodiscard]] std::optional<Content> read_other_note() const;
  // Throws StorageError if the earlier bytes remain readable.
  void write_bytes(std::string bytes);
  // Repeats the last write if it is a minute old, so that a running node's note is evicted last.
  void refresh_bytes();

 private:
  [[nodiscard]] std::optional<Content> read_content() const;

  std::string description_;
  std::string directory_;  // Canonical.
  std::uint64_t path_digest_;
  NoteTags tags_;
  std::string bytes_;
  std::chrono::steady_clock::time_point write_time_;
  std::int64_t key_id_ = 0;  // Of the last write: -1 if it has failed, and 0 before the first.
};

}  // namespace neroli

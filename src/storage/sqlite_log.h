#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

// Reads SQLite's write-ahead log as https://sqlite.org/fileformat.html specifies it.
namespace neroli::sqlite {

inline constexpr std::size_t kPageSize = 4096;  // Of every job store.
inline constexpr std::size_t kLogHeaderSize = 32;
inline constexpr std::size_t kFrameHeaderSize = 24;

inline std::filesystem::path get_log_path(const std::filesystem::path& database_path) {
  return database_path.string() + "-wal";
}

constexpr std::uint64_t get_frame_offset(std::size_t frame_index) {
  return kLogHeaderSize + (frame_index * (kFrameHeaderSize + kPageSize));
}

// One version of a database page.
struct LogFrame {
  std::uint32_t page_number = 0;  // From 1.
  bool is_commit = false;         // It is the last frame of a transaction.
  // The log's header and all frames up to this one match their checksums. A restart discards the
  // log from the first frame that does not.
  bool is_valid = false;
  std::string_view page;
};

using ByteReader = std::function<std::string(std::uint64_t offset, std::size_t size)>;

// Passes the first `frame_count` frames of a log in order. Throws CorruptDataError if it has fewer.
void read_log_frames(const ByteReader& read_log, std::size_t frame_count,
                     const std::function<void(const LogFrame&)>& on_frame);

}  // namespace neroli::sqlite

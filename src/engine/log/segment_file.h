#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "runtime/file_system.h"
#include "search/keys/prefix_interval.h"

namespace neroli {

// Also covers the run format.
inline constexpr std::uint32_t kLogFormatVersion = 7;

// The location of consecutive routed runs in a segment file.
struct LogBlock {
  PrefixInterval bounds = {};  // Of the routed runs' prefixes.
  std::uint64_t destination = 0;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t crc32c = 0;
};
static_assert(sizeof(LogBlock) == 40);

// Returns the blocks of `bytes`, which is an array of them.
std::vector<LogBlock> decode_block_index(std::string_view bytes);

// An append-only file of log entries, each of which is its blocks followed by its footer
// (docs/recovery.md). One thread may append while others read. Every method blocks, and throws
// CorruptDataError or StorageError.
class SegmentFile {
 public:
  struct Footer {
    wire::EntryHeader header;
    std::vector<LogBlock> blocks;
  };

  // The first append creates the file.
  SegmentFile(FileSystem& file_system, std::string name)
      : file_system_(file_system), name_(std::move(name)) {}

  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Returns the size after the last successful append. Thread-safe.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  // Opens the file of an earlier process. Returns the footers before the first one that is
  // truncated, corrupt or of another version.
  std::vector<Footer> read_footers();

  // Returns an empty buffer for append_blocks.
  static std::string create_buffer();

  // Takes `blocks` with their offsets and sizes in `buffer`, and sets their offsets in the file and
  // their checksums. After a failed append, all further ones fail.
  void append_blocks(std::string buffer, std::span<LogBlock> blocks);
  void append_footer(const wire::EntryHeader& header, std::span<const LogBlock> blocks);
  void sync_file();
  // Returns true if any sync_file has failed. A later one does not write the lost bytes again.
  [[nodiscard]] bool has_sync_failed() const { return has_sync_failed_; }
  // Existing blocks stay readable.
  void remove_file();

  [[nodiscard]] std::string read_block(const LogBlock& block) const;

 private:
  std::uint64_t append_record(std::string& buffer, std::uint32_t type, std::uint32_t crc32c);

  FileSystem& file_system_;
  std::string name_;
  std::shared_ptr<File> file_;
  std::uint64_t cached_bytes_ = 0;
  bool is_adopted_ = false;  // From an earlier process.
  bool is_synced_ = true;
  bool has_failed_ = false;
  std::atomic<std::uint64_t> size_ = 0;
  std::atomic<bool> has_sync_failed_ = false;
};

}  // namespace neroli

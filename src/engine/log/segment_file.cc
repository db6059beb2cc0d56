#include "engine/log/segment_file.h"

#include <cstring>
#include <utility>

#include "base/crc32c.h"
#include "engine/protocol/message_codec.h"
#include "engine/resources/read_error.h"
#include "search/moves/position_space.h"

namespace neroli {
namespace {

constexpr std::uint32_t kBlocksRecord = 0x4b4c424e;
constexpr std::uint32_t kFooterRecord = 0x5254464e;
// A growing page cache takes memory that a virtual machine must first obtain from its host.
constexpr std::uint64_t kMaxCachedBytes = std::uint64_t{4} << 20;

struct RecordHeader {
  std::uint32_t type = 0;
  std::uint32_t size = 0;
  std::uint32_t crc32c = 0;  // Of a footer. Each block has its own.
};

}  // namespace

std::vector<LogBlock> decode_block_index(std::string_view bytes) {
  std::vector<LogBlock> blocks(bytes.size() / sizeof(LogBlock));
  bytes.copy(reinterpret_cast<char*>(blocks.data()), blocks.size() * sizeof(LogBlock));
  return blocks;
}

std::vector<SegmentFile::Footer> SegmentFile::read_footers() {
  file_ = file_system_.open_file(name_);
  is_adopted_ = true;
  const std::uint64_t file_size = size_ = file_->get_size();
  std::vector<Footer> footers;
  for (std::uint64_t end = 0; end + sizeof(RecordHeader) <= file_size;) {
    std::string bytes = read_position_file(*file_, end, sizeof(RecordHeader), is_adopted_);
    const auto record = take_trailer<RecordHeader>(bytes);
    end += sizeof(record) + record.size;
    if (record.type == kBlocksRecord) continue;
    if (record.type != kFooterRecord || end > file_size) break;

    bytes = read_position_file(*file_, end - record.size, record.size, is_adopted_);
    wire::EntryFooter footer;
    if (compute_crc32c(bytes) != record.crc32c || !footer.ParseFromString(bytes) ||
        footer.format_version() != kLogFormatVersion ||
        footer.key_encoding_version() != kKeyEncodingVersion) {
      break;
    }
    footers.push_back({footer.header(), decode_block_index(footer.blocks())});
  }
  return footers;
}

std::string SegmentFile::create_buffer() {
  std::string buffer;
  append_trailer(buffer, RecordHeader());
  return buffer;
}

void SegmentFile::append_blocks(std::string buffer, std::span<LogBlock> blocks) {
  if (blocks.empty()) return;
  const std::uint64_t offset = append_record(buffer, kBlocksRecord, 0);
  for (LogBlock& block : blocks) {
    block.crc32c = compute_crc32c(std::string_view(buffer).substr(block.offset, block.size));
    block.offset += offset;
  }
}

void SegmentFile::append_footer(const wire::EntryHeader& header, std::span<const LogBlock> blocks) {
  wire::EntryFooter footer;
  footer.set_format_version(kLogFormatVersion);
  footer.set_key_encoding_version(kKeyEncodingVersion);
  *footer.mutable_header() = header;
  for (const LogBlock& block : blocks) append_trailer(*footer.mutable_blocks(), block);
  const std::string bytes = footer.SerializeAsString();
  std::string buffer = create_buffer() + bytes;
  append_record(buffer, kFooterRecord, compute_crc32c(bytes));
}

std::uint64_t SegmentFile::append_record(std::string& buffer, std::uint32_t type,
                                         std::uint32_t crc32c) {
  if (std::exchange(has_failed_, true))
    throw StorageError(fmt::format("an earlier write of {} has failed", name_));
  const RecordHeader record{type, static_cast<std::uint32_t>(buffer.size() - sizeof(RecordHeader)),
                            crc32c};
  std::memcpy(buffer.data(), &record, sizeof(record));
  if (!file_) file_ = file_system_.create_file(name_);
  const std::uint64_t offset = file_->append_bytes(buffer);
  size_ = offset + buffer.size();
  has_failed_ = false;
  is_synced_ = false;
  cached_bytes_ += buffer.size();
  if (cached_bytes_ >= kMaxCachedBytes) {
    cached_bytes_ = 0;
    file_->release_cache();
  }
  return offset;
}

void SegmentFile::sync_file() {
  try {
    if (!std::exchange(is_synced_, true)) file_->sync_file();
  } catch (const StorageError&) {
    has_sync_failed_ = true;
    throw;
  }
}

void SegmentFile::remove_file() {
  has_failed_ = true;
  is_synced_ = true;
  file_system_.remove_file(name_);
}

std::string SegmentFile::read_block(const LogBlock& block) const {
  std::string bytes = read_position_file(*file_, block.offset, block.size, is_adopted_);
  if (compute_crc32c(bytes) != block.crc32c) {
    const std::string detail = fmt::format("{} is corrupt at offset={}", name_, block.offset);
    // A power loss can damage the files of an earlier process on a healthy disk.
    if (is_adopted_) throw CorruptDataError(detail);
    throw DamagedFileError(detail);
  }
  return bytes;
}

}  // namespace neroli

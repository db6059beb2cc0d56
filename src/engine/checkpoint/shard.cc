#include "engine/checkpoint/shard.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/crc32c.h"
#include "base/deflate.h"
#include "base/errors.h"
#include "engine/protocol/message_codec.h"
#include "search/keys/key_set.h"

namespace neroli {
namespace {

constexpr std::size_t kMinCompressedRunSize = 4096;

struct FileTrailer {
  std::uint32_t footer_size = 0;
  std::uint32_t footer_crc32c = 0;
};

std::string read_verified_bytes(const File& file, std::uint64_t offset, std::size_t size,
                                std::uint32_t crc32c) {
  std::string bytes = file.read_bytes(offset, size);
  if (compute_crc32c(bytes) != crc32c) {
    throw CorruptDataError(fmt::format("shard file is corrupt at offset={}", offset));
  }
  return bytes;
}

}  // namespace

std::string get_shard_file_name(const wire::ShardFooter& footer) {
  return fmt::format("{}-{:016x}-{}.shard", footer.job_id(), footer.description().set().id(),
                     footer.description().index());
}

std::string get_shard_job_id(const std::string& file_name) {
  return file_name.substr(0, file_name.find('-'));
}

Shard open_shard(std::shared_ptr<File> file) {
  const std::uint64_t size = file->get_size();
  const std::uint64_t footer_end = size - std::min<std::uint64_t>(size, sizeof(FileTrailer));
  std::string tail = file->read_bytes(footer_end, size - footer_end);
  const auto trailer = take_trailer<FileTrailer>(tail);
  if (trailer.footer_size > footer_end) {
    throw CorruptDataError(
        fmt::format("shard file of {} bytes has footer_size={}", size, trailer.footer_size));
  }
  Shard shard;
  shard.footer = parse_engine_message<wire::ShardFooter>(read_verified_bytes(
      *file, footer_end - trailer.footer_size, trailer.footer_size, trailer.footer_crc32c));
  if (shard.footer.format_version() != kShardFormatVersion ||
      shard.footer.key_encoding_version() != kKeyEncodingVersion) {
    throw CorruptDataError(fmt::format("shard file has format_version={}, key_encoding_version={}",
                                       shard.footer.format_version(),
                                       shard.footer.key_encoding_version()));
  }
  shard.file = std::move(file);
  return shard;
}

void visit_shard_runs(const Shard& shard, const std::function<bool(const PrefixInterval&)>& filter,
                      const std::function<void(RunRole, const Run&)>& visitor) {
  for (const RunRole role : kRunRoles) {
    for (const auto& run : shard.runs[role]) {
      if (filter(run->get_bounds())) visitor(role, *run->load_run());
    }
  }
  for (const wire::RunLocation& location : shard.footer.runs()) {
    if (!filter({location.first_prefix(), location.last_prefix()})) continue;
    std::string bytes =
        read_verified_bytes(*shard.file, location.offset(), location.size(), location.crc32c());
    if (location.inflated_size() > 0) bytes = inflate_bytes(bytes, location.inflated_size());
    std::string_view input = bytes;
    visitor(kRunRoles.at(location.role()), parse_run(input));
  }
}

std::vector<KeyWord> find_shard_keys(const Shard& shard, std::span<const KeyWord> keys,
                                     PreparedPuzzle& puzzle) {
  const wire::ShardSet& set = shard.footer.description().set();
  return puzzle.get_representation(set.representation_id())
      .find_keys(keys, set.depth(), [&](const RunFilter& filter, const RunVisitor& visitor) {
        visit_shard_runs(shard, filter, [&](RunRole /*role*/, const Run& run) { visitor(run); });
      });
}

ShardSerializer::ShardSerializer(std::shared_ptr<const Shard> shard)
    : shard_(std::move(shard)), footer_(shard_->footer) {}

void ShardSerializer::append_run(const StoredRun& run, std::string& block) {
  const std::size_t start = block.size();
  serialize_run(*run.load_run(), block);
  wire::RunLocation& location = *footer_.add_runs();
  // The gaps between parking positions repeat, and shrink to a quarter. Most others do not repay
  // the time.
  if (const std::size_t size = block.size() - start;
      is_compressible_ && size >= kMinCompressedRunSize) {
    const std::string stream = deflate_bytes(std::string_view(block).substr(start));
    is_compressible_ = stream.size() <= size * 2 / 3;
    if (is_compressible_) {
      location.set_inflated_size(size);
      block.replace(start, size, stream);
    }
  }
  location.set_role(role_);
  location.set_first_prefix(run.get_bounds().first);
  location.set_last_prefix(run.get_bounds().last);
  location.set_offset(offset_ + start);
  location.set_size(block.size() - start);
  location.set_crc32c(compute_crc32c(std::string_view(block).substr(start)));
}

std::string ShardSerializer::read_block(std::size_t size) {
  std::string block;
  if (shard_->file) {
    block = shard_->file->read_bytes(offset_, std::min(size, shard_->file->get_size() - offset_));
    offset_ += block.size();
    is_finished_ = offset_ == shard_->file->get_size();
    return block;
  }
  while (role_ < kRunRoles.size() && block.size() < size) {
    if (run_index_ == shard_->runs[role_].size()) {
      ++role_;
      run_index_ = 0;
      continue;
    }
    append_run(*shard_->runs[role_][run_index_++], block);
  }
  if (role_ == kRunRoles.size()) {
    if (tail_.empty()) {
      tail_ = std::exchange(footer_, {}).SerializeAsString();
      append_trailer(tail_,
                     FileTrailer{static_cast<std::uint32_t>(tail_.size()), compute_crc32c(tail_)});
    }
    block.append(tail_, tail_offset_, size);
    tail_offset_ += size;
    is_finished_ = tail_offset_ >= tail_.size();
  }
  offset_ += block.size();
  return block;
}

}  // namespace neroli

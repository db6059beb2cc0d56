#include "search/runs/run.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <initializer_list>
#include <limits>

#include "base/check.h"
#include "base/errors.h"
#include "search/keys/key_array.h"
#include "search/keys/key_difference.h"
#include "search/runs/chunk_codec.h"
#include "search/runs/run_writer.h"

namespace neroli {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr std::size_t kMaxVarintSize = 10;
constexpr std::size_t kIndexEntryValueCount = 4;
constexpr std::size_t kMaxIndexValue = std::numeric_limits<std::uint32_t>::max();

// Precondition: there are at most kIndexEntryValueCount `values`.
void append_varints(std::initializer_list<std::uint64_t> values, std::string& output) {
  std::array<std::uint8_t, kIndexEntryValueCount * kMaxVarintSize> bytes;
  std::uint8_t* end = bytes.data();
  for (const std::uint64_t value : values)
    end = CodedOutputStream::WriteVarint64ToArray(value, end);
  output.append(reinterpret_cast<const char*>(bytes.data()), end - bytes.data());
}

void append_fixed64(std::uint64_t value, std::string& output) {
  std::array<std::uint8_t, sizeof(value)> bytes{};
  output.append(bytes.data(), CodedOutputStream::WriteLittleEndian64ToArray(value, bytes.data()));
}

std::uint64_t read_varint(CodedInputStream& stream, std::string_view name, std::uint64_t minimum,
                          std::uint64_t maximum) {
  std::uint64_t value = 0;
  if (!stream.ReadVarint64(&value)) {
    throw CorruptDataError(fmt::format("run index has a truncated or malformed {}", name));
  }
  if (value < minimum || value > maximum) {
    throw CorruptDataError(
        fmt::format("run index has {}={}, outside [{}, {}]", name, value, minimum, maximum));
  }
  return value;
}

}  // namespace

void Run::append_chunk(PrefixInterval bounds, std::string_view chunk_payload,
                       KeyDigest chunk_digest) {
  CHECK(payload.size() + chunk_payload.size() <= kMaxIndexValue,
        "payload size {} exceeds the range of payload_offset", payload.size());
  chunks.push_back({.first_prefix = bounds.first,
                    .last_prefix = bounds.last,
                    .payload_offset = static_cast<std::uint32_t>(payload.size()),
                    .payload_size = static_cast<std::uint32_t>(chunk_payload.size()),
                    .key_count = static_cast<std::uint32_t>(chunk_digest.count),
                    .key_offset = static_cast<std::uint32_t>(digest.count)});
  payload += chunk_payload;
  digest += chunk_digest;
}

std::uint32_t PartitionMap::find_owner(KeyWord prefix) const {
  // A step calls this for each record, and the branches of std::upper_bound are unpredictable.
  std::size_t range = 0;
  for (std::size_t count = first_prefixes.size(); count > 1; count -= count / 2)
    range += first_prefixes[range + (count / 2)] <= prefix ? count / 2 : 0;
  return owners[range];
}

Run encode_run(std::span<const KeyWord> keys, std::size_t key_word_count) {
  Run run;
  append_chunks(keys, key_word_count, kMaxPrefix, run);
  run.chunks.shrink_to_fit();
  run.payload.shrink_to_fit();
  return run;
}

void decode_slice(const RunSlice& slice, std::size_t key_word_count, std::vector<KeyWord>& keys) {
  KeyBuffer chunk_keys;
  for (const Chunk& chunk : slice.chunks) {
    chunk_keys.clear();
    decode_chunk(slice, chunk, key_word_count, chunk_keys);
    keys.insert(keys.end(), chunk_keys.get_words().begin(), chunk_keys.get_words().end());
  }
}

std::vector<OwnedRun> split_run(const Run& run, const PartitionMap& partition_map,
                                std::size_t key_word_count, std::span<const KeyWord> removed_keys) {
  std::map<std::uint32_t, Run> parts;
  std::map<std::uint32_t, std::vector<KeyWord>> keys_by_owner;
  KeyBuffer buffer;
  KeySubtractor subtractor(key_word_count);
  KeyDigest digest;
  for (const Chunk& chunk : run.chunks) {
    buffer.clear();
    decode_chunk({run.chunks, run.payload}, chunk, key_word_count, buffer);
    std::span<KeyWord> keys = buffer.get_words();
    const KeyDigest chunk_digest = compute_digest(keys, key_word_count);
    digest += chunk_digest;
    if (chunk.first_prefix > 0) {
      removed_keys = removed_keys.subspan(
          count_words_up_to(removed_keys, key_word_count, chunk.first_prefix - 1));
    }
    if (const std::size_t size =
            count_words_up_to(removed_keys, key_word_count, chunk.last_prefix)) {
      keys = subtractor.subtract_keys(keys, {removed_keys.first(size)});
    }
    keys_by_owner.clear();
    visit_owned_keys(keys, key_word_count, partition_map,
                     [&](std::uint32_t owner, std::span<const KeyWord> owned_keys) {
                       std::vector<KeyWord>& words = keys_by_owner[owner];
                       words.insert(words.end(), owned_keys.begin(), owned_keys.end());
                     });
    for (const auto& [owner, words] : keys_by_owner) {
      Run& part = parts[owner];
      if (words.size() < buffer.get_size()) {
        append_chunks(words, key_word_count, kMaxPrefix, part);
        continue;
      }
      part.append_chunk({chunk.first_prefix, chunk.last_prefix},
                        get_chunk_slice(run, chunk).payload, chunk_digest);
    }
  }
  // The parts have new digests, which must not hide a corrupt payload.
  if (digest != run.digest) {
    throw CorruptDataError(fmt::format("run decodes to checksum={:#x}, expected {:#x}",
                                       digest.checksum, run.digest.checksum));
  }
  std::vector<OwnedRun> owned_runs;
  for (auto& [owner, part] : parts) {
    part.chunks.shrink_to_fit();
    part.payload.shrink_to_fit();
    owned_runs.push_back({.owner = owner, .run = std::move(part)});
  }
  return owned_runs;
}

void serialize_run(const Run& run, std::string& output) {
  append_fixed64(run.digest.checksum, output);
  append_varints({run.chunks.size()}, output);
  KeyWord previous_prefix = 0;
  for (const Chunk& chunk : run.chunks) {
    append_varints({chunk.first_prefix - previous_prefix, chunk.last_prefix - chunk.first_prefix,
                    chunk.key_count, chunk.payload_size},
                   output);
    previous_prefix = chunk.last_prefix;
  }
  // Callers append a trailer, which would otherwise reallocate the payload.
  constexpr std::size_t kTrailerCapacity = 32;
  output.reserve(output.size() + run.payload.size() + kTrailerCapacity);
  output += run.payload;
}

Run parse_run(std::string_view& input) {
  const std::size_t input_size =
      std::min<std::size_t>(input.size(), std::numeric_limits<int>::max());
  CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(input.data()),
                          static_cast<int>(input_size));
  Run run;
  if (!stream.ReadLittleEndian64(&run.digest.checksum)) {
    throw CorruptDataError("run index has a truncated checksum");
  }
  run.chunks.resize(read_varint(stream, "chunk_count", 1, input_size / kIndexEntryValueCount));
  KeyWord prefix = 0;
  std::size_t payload_size = 0;
  for (Chunk& chunk : run.chunks) {
    chunk.first_prefix = prefix += read_varint(stream, "prefix_gap", 0, kMaxPrefix - prefix);
    chunk.last_prefix = prefix += read_varint(stream, "prefix_span", 0, kMaxPrefix - prefix);
    chunk.key_count =
        static_cast<std::uint32_t>(read_varint(stream, "key_count", 1, kMaxIndexValue));
    chunk.payload_size =
        static_cast<std::uint32_t>(read_varint(stream, "payload_size", 0, kMaxIndexValue));
    chunk.payload_offset = static_cast<std::uint32_t>(payload_size);
    chunk.key_offset = static_cast<std::uint32_t>(run.digest.count);
    payload_size += chunk.payload_size;
    run.digest.count += chunk.key_count;
  }
  const auto index_size = static_cast<std::size_t>(stream.CurrentPosition());
  if (payload_size > input_size - index_size) {
    throw CorruptDataError(fmt::format("run has payload_size={}, but only {} bytes remain",
                                       payload_size, input_size - index_size));
  }
  run.payload = std::string(input.substr(index_size, payload_size));
  input.remove_prefix(index_size + payload_size);
  return run;
}

}  // namespace neroli

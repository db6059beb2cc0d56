#pragma once

#include <cstddef>
#include <string>
#include <string_view>

// Compresses the serialized runs of bit matrices into one Zstandard frame.
namespace neroli {

// Appends the frame of `bytes` to `output`.
void compress_bytes(std::string_view bytes, std::string& output);

// Returns the memory that decompress_bytes needs for its result, without decompressing. It is huge
// if `frame` is malformed.
std::size_t bound_decompressed_size(std::string_view frame);

// Throws CorruptDataError, also if the result would be empty or exceed `max_size`.
std::string decompress_bytes(std::string_view frame, std::size_t max_size);

}  // namespace neroli

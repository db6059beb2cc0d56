#pragma once

#include <cstddef>
#include <string>
#include <string_view>

// Compresses bytes that are mostly sparse bit sets, such as the records of bit matrices. Their
// headers, bitmaps and words differ in density, so the input is divided into pieces of 64 bytes,
// and the pieces of each density class get their own Huffman code.
//
// The result is a sequence of Zstandard frames. Their joined content has the pieces in the order of
// their classes, then the incomplete last piece, then one byte per piece with its class. Content of
// fewer than 128 pieces is the input itself.
namespace neroli {

std::string compress_bit_sets(std::string_view bytes);

// Returns the memory that decompress_bit_sets needs for its result, without decompressing. It is
// huge if `frames` are malformed.
std::size_t bound_decompressed_size(std::string_view frames);

// Throws CorruptDataError, also if the result would be empty or exceed `max_size`.
std::string decompress_bit_sets(std::string_view frames, std::size_t max_size);

}  // namespace neroli

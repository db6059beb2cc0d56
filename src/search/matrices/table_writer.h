#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/errors.h"
#include "search/matrices/block_tables.h"

namespace neroli {

// A builder holds each part of a block's tables up to three times.
inline void enforce_table_limit(std::size_t part_bytes, std::size_t max_builder_bytes) {
  if (part_bytes > max_builder_bytes / 3)
    throw RepresentationError("bit matrices cannot hold the tables of one block at this --memory");
}

// Appends zeros to tables.words, and returns their offset.
inline TableOffset allocate_words(BlockTables& tables, std::size_t word_count) {
  tables.words.resize(tables.words.size() + word_count);
  return tables.words.size() - word_count;
}

// Appends the bytes of `values` in the same way.
template <typename Values>
TableOffset append_array(BlockTables& tables, const Values& values) {
  const auto bytes = std::as_bytes(std::span(values));
  const TableOffset offset = allocate_words(tables, (bytes.size() + 3) / 4);
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(tables.words.data() + offset));
  return offset;
}

}  // namespace neroli

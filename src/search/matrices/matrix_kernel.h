#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>
#include "search/matrices/matrix_record.h"

namespace neroli {

// An array of words that only grows, so that the kernel can write past the end of its content.
class WordArray {
 public:
  // Returns space for `word_count` words and a few panels. It keeps its content; new words are 0.
  std::uint32_t* reserve_words(std::size_t word_count) {
    const std::size_t line_count = (word_count / kLineWordCount) + 4;
    if (line_count > lines_.size()) [[unlikely]]
      lines_.resize(line_count + (line_count / 4));
    return get_words();
  }
  std::uint32_t* get_words() { return reinterpret_cast<std::uint32_t*>(lines_.data()); }
  [[nodiscard]] std::size_t get_byte_count() const { return lines_.size() * sizeof(CacheLine); }

 private:
  static constexpr std::size_t kLineWordCount = 16;
  struct alignas(64) CacheLine {
    std::array<std::uint32_t, kLineWordCount> words;
  };
  std::vector<CacheLine> lines_;
};

inline double g_stat[16];
#define STAT(i, n) g_stat[i] += (n)
// One matrix at one depth.
struct MatrixVisit {
  const BlockTables* tables = nullptr;
  BandLayout layout;
  MatrixIndex matrix = 0;
  std::uint32_t row_count = 0;
  std::uint32_t first_column = 0;  // Of the band.
  std::uint32_t move_parity = 0;
  std::vector<PanelRecord> parents;  // The previous depth of the matrix that row moves come from.
  // This matrix at the two previous depths, unless that is `parents`.
  std::vector<PanelRecord> known;
  std::vector<RecordWords> candidates;
};

// The memory of the kernel, which holds the results of the last visit.
struct MatrixScratch {
  // Two panels per panel of the matrix: the successors that need their crossing moves, unless they
  // are also in the second. Zero between visits, like the flags.
  WordArray accumulators;
  WordArray touched_flags;  // A byte per panel.
  WordArray panels;         // Decoded input, and later the positions that need crossing moves.
  WordArray panel_indices;  // Of `panels`.
  WordArray seeds;          // The addresses of the new positions that no row move leads to.
  WordArray record;
  std::array<WordArray, 6> lists;  // Temporary.
  std::size_t crossing_panel_count = 0;
  std::size_t seed_count = 0;
};

struct CompletedMatrix {
  std::string_view record;  // Empty if the matrix has no position of this depth.
  std::uint64_t position_count = 0;
};

// Applies the row moves to the parents, adds the candidates and removes the known positions.
// Throws CorruptDataError.
CompletedMatrix complete_matrix(const MatrixVisit& visit, MatrixScratch& scratch);

// Returns the number of goal positions in `record`. Unless `addresses` is null, appends them to it.
std::uint64_t count_goals(const MatrixVisit& visit, const PanelRecord& record,
                          std::vector<std::uint32_t>* addresses);

// A list of positions in any matrices.
struct MatrixBitList {
  WordArray matrices;
  WordArray addresses;
  std::size_t size = 0;
};

// The functions below list the successors of the completed matrix that are not also row moves of
// another position of its depth.

// Returns the addresses that column moves lead to.
// Precondition: the block has one band.
RecordWords list_column_successors(const MatrixVisit& visit, MatrixScratch& scratch);
// The same for any block.
void append_column_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                              MatrixBitList& successors);
void append_crossing_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                                MatrixBitList& successors);

}  // namespace neroli

#include "search/matrices/successor_buffer.h"
#include <algorithm>
#include <cstring>
#include <utility>
#include "search/matrices/line_set.h"

namespace neroli {

namespace {

// Copies whole cache lines, which saves most batches a branch. Returns the end of the copy.
std::uint32_t* copy_words(const std::uint32_t* source, std::size_t word_count,
                          std::uint32_t* destination) {
  constexpr std::size_t kStepWordCount = 32;
  std::size_t offset = 0;
  do {
    std::memcpy(destination + offset, source + offset, kStepWordCount * sizeof(std::uint32_t));
    offset += kStepWordCount;
  } while (offset < word_count);
  return destination + word_count;
}

}  // namespace

std::string_view SuccessorBuffer::join_batches(MatrixIndex matrix) {
  std::uint32_t* const headers = joined_headers_.get_words();
  std::uint32_t* const words = record_.get_words();
  PanelOutput end{headers, words};
  for (std::uint32_t index = std::exchange(last_batches_[matrix], 0); index != 0;
       index = batches_[index].earlier_batch) {
    const Batch& before = batches_[index - 1];
    end.header = copy_words(headers_.get_words() + before.header_end,
                            batches_[index].header_end - before.header_end, end.header);
    end.word = copy_words(words_.get_words() + before.word_end,
                          batches_[index].word_end - before.word_end, end.word);
  }
  return finish_panel_record(matrix, {headers, words}, end);
}

void SuccessorBuffer::write_records(RecordWriter& writer) {
  joined_headers_.reserve_words(get_panel_count());
  record_.reserve_words((get_byte_count() / sizeof(std::uint32_t)) + kPanelRecordOverhead);
  visit_bits(used_flags_, [&](MatrixIndex matrix) {
    writer.append_record(matrix / kMatricesPerBand, join_batches(matrix));
  });
  std::ranges::fill(used_flags_, 0);
  batches_.resize(1);
  writer.finish_runs();
}

}  // namespace neroli

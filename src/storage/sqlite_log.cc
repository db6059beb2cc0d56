#include "storage/sqlite_log.h"

#include <boost/endian/conversion.hpp>

namespace neroli::sqlite {
namespace {

std::uint32_t load_log_word(std::string_view bytes, std::size_t offset, bool is_big_endian = true) {
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data() + offset);
  return is_big_endian ? boost::endian::load_big_u32(data) : boost::endian::load_little_u32(data);
}

// The cumulative checksum of a log.
struct LogChecksum {
  void add_bytes(std::string_view bytes) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += 8) {
      first += load_log_word(bytes, offset, is_big_endian) + second;
      second += load_log_word(bytes, offset + 4, is_big_endian) + first;
    }
  }

  [[nodiscard]] bool matches_bytes(std::string_view bytes) const {
    return first == load_log_word(bytes, 0) && second == load_log_word(bytes, 4);
  }

  bool is_big_endian = false;
  std::uint32_t first = 0;
  std::uint32_t second = 0;
};

}  // namespace

void read_log_frames(const ByteReader& read_log, std::size_t frame_count,
                     const std::function<void(const LogFrame&)>& on_frame) {
  if (frame_count == 0) return;
  // Bytes 0-3: magic number; 16-23: salt; 24-31: checksum.
  const std::string header_bytes = read_log(0, kLogHeaderSize);
  const std::string_view header = header_bytes;
  LogChecksum checksum{.is_big_endian = (load_log_word(header, 0) & 1U) != 0};
  checksum.add_bytes(header.substr(0, 24));
  bool is_valid = checksum.matches_bytes(header.substr(24));
  for (std::size_t index = 0; index < frame_count; ++index) {
    // Bytes 0-3: page number; 4-7: page count, or 0 unless it commits; 8-15: salt; 16-23: checksum.
    const std::string frame_bytes = read_log(get_frame_offset(index), kFrameHeaderSize + kPageSize);
    const std::string_view frame = frame_bytes;
    const std::string_view page = frame.substr(kFrameHeaderSize);
    checksum.add_bytes(frame.substr(0, 8));
    checksum.add_bytes(page);
    is_valid = is_valid && frame.substr(8, 8) == header.substr(16, 8) &&
               checksum.matches_bytes(frame.substr(16));
    on_frame({load_log_word(frame, 0), load_log_word(frame, 4) != 0, is_valid, page});
  }
}

}  // namespace neroli::sqlite

#include "storage/sqlite_page.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace neroli::sqlite {

bool clear_unallocated_space(std::string& page, std::size_t page_count) {
  // Byte 0: type; bytes 3-4: cell count; 5-6: offset of the first cell.
  const auto* const header = reinterpret_cast<const unsigned char*>(page.data());
  const bool is_interior = header[0] == 2 || header[0] == 5;
  const bool is_leaf = header[0] == 10 || header[0] == 13;
  // An overflow page and a page of the free list start with a page number.
  if ((!is_interior && !is_leaf) || boost::endian::load_big_u32(header) <= page_count) return false;
  const std::size_t begin = (is_leaf ? 8 : 12) + (2 * boost::endian::load_big_u16(header + 3));
  const std::size_t end = boost::endian::load_big_u16(header + 5);
  if (end > page.size() || page.find_first_not_of('\0', begin) >= end) return false;
  std::fill_n(page.data() + begin, end - begin, '\0');
  return true;
}

}  // namespace neroli::sqlite

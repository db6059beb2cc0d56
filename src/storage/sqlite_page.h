#pragma once

#include <cstddef>
#include <string>

// Edits SQLite's database pages as https://sqlite.org/fileformat.html specifies them.
namespace neroli::sqlite {

// Zeroes the space between the cell pointers and the cells of a b-tree page, and returns true if it
// had any other byte. When SQLite rebalances pages, it leaves copies of the moved cells there, even
// with secure_delete. Any other page of a database of `page_count` pages stays unchanged.
// Precondition: `page` has kPageSize bytes.
bool clear_unallocated_space(std::string& page, std::size_t page_count);

}  // namespace neroli::sqlite

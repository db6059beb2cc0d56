#pragma once

#include <cstddef>
#include <vector>

namespace neroli {

// An array for loops without branches, which write an element before they know whether to keep it.
template <typename Element>
struct AppendBuffer {
  std::vector<Element> storage;
  std::size_t count = 0;

  // Returns the end of the elements, with capacity for `added_count` more.
  Element* reserve_elements(std::size_t added_count) {
    if (count + added_count > storage.size()) [[unlikely]] {
      storage.resize(2 * (count + added_count));
    }
    return storage.data() + count;
  }
};

}  // namespace neroli

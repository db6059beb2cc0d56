// Parses and decodes arbitrary bytes as a run, and checks that the same bytes, read as keys,
// survive a round trip. The first byte selects the key width.

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/check.h"
#include "base/errors.h"
#include "search/keys/key_sorter.h"
#include "search/runs/run.h"

namespace neroli {
namespace {

void decode_bytes(std::string_view bytes, std::size_t key_word_count) {
  try {
    const Run run = parse_run(bytes);
    std::vector<KeyWord> keys;
    decode_slice({run.chunks, run.payload}, key_word_count, keys);
    CHECK(keys.size() == run.digest.count * key_word_count, "decoded {} words for {} keys",
          keys.size(), run.digest.count);
  } catch (const CorruptDataError&) {
    return;
  }
}

void check_round_trip(std::string_view bytes, std::size_t key_word_count) {
  std::vector<KeyWord> words(bytes.size() / sizeof(KeyWord) / key_word_count * key_word_count);
  if (words.empty()) return;
  std::memcpy(words.data(), bytes.data(), words.size() * sizeof(KeyWord));
  const std::span<const KeyWord> keys = sort_unique_keys(words, key_word_count);
  std::string serialized_run;
  serialize_run(encode_run(keys, key_word_count), serialized_run);
  std::string_view input = serialized_run;
  const Run run = parse_run(input);
  std::vector<KeyWord> decoded_keys;
  decode_slice({run.chunks, run.payload}, key_word_count, decoded_keys);
  CHECK(std::ranges::equal(keys, decoded_keys), "round trip changed an array of {} words",
        keys.size());

  // A valid run with one changed byte reaches more of the decoder than arbitrary bytes do.
  serialized_run[static_cast<std::uint8_t>(bytes.front()) % serialized_run.size()] ^= bytes.back();
  decode_bytes(serialized_run, key_word_count);
}

}  // namespace
}  // namespace neroli

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const std::size_t key_word_count = std::size_t{1} << (data[0] % 7);
  const std::string_view bytes(reinterpret_cast<const char*>(data) + 1, size - 1);
  neroli::decode_bytes(bytes, key_word_count);
  neroli::check_round_trip(bytes, key_word_count);
  return 0;
}

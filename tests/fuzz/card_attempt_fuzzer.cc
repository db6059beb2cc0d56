#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>

#include "api/generation_route.h"
#include "base/check.h"
#include "base/errors.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto body = nlohmann::ordered_json::parse(data, data + size, nullptr, false);
  nlohmann::ordered_json encoded;
  try {
    encoded = neroli::encode_card_attempt(neroli::decode_card_attempt(body), "1");
  } catch (const neroli::InputError&) {
    return 0;
  }
  CHECK(neroli::encode_card_attempt(neroli::decode_card_attempt(encoded), "1") == encoded,
        "the attempt {} changes in a round trip", encoded.dump());
  return 0;
}

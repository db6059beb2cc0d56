#include "net/openssl_support.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/rand.h>

#include <vector>

namespace neroli {

std::string take_openssl_error() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "closed" : reason;
}

std::string generate_random_hex(std::size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  CHECK_OPENSSL(RAND_bytes(bytes.data(), static_cast<int>(bytes.size())) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace neroli

#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "base/check.h"

namespace neroli {

template <auto FreeFunction>
struct OpenSslDeleter {
  void operator()(auto* object) const { FreeFunction(object); }
};

template <typename Object, auto FreeFunction>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<FreeFunction>>;

// Returns the reason of this thread's oldest OpenSSL error, and clears its error queue.
std::string take_openssl_error();

// Returns `byte_count` bytes of the cryptographic generator as lowercase hexadecimal.
std::string generate_random_hex(std::size_t byte_count);

}  // namespace neroli

// Asserts that an OpenSSL call succeeds that can fail only for lack of memory.
#define CHECK_OPENSSL(call) CHECK(call, "OpenSSL failed: {}", ::neroli::take_openssl_error())

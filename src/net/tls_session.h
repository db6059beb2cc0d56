#pragma once

#include <openssl/ssl.h>

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "net/openssl_support.h"

namespace neroli {

// TLS 1.3 with AES-128-GCM, authenticated by a key that is derived from the cluster's secret, with
// an ephemeral X25519 exchange. No certificate is offered or accepted.
class TlsContext {
 public:
  explicit TlsContext(std::string_view secret);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext() = default;

  // Returns true if `secret` differs from the previous one.
  bool set_secret(std::string_view secret);

 private:
  friend class TlsSession;
  static SSL_SESSION* create_psk_session(SSL* ssl);

  std::array<unsigned char, 32> key_{};
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
};

enum class TlsRole : bool { kClient, kServer };

// One end of a TLS connection, without I/O. The caller owns the ciphertext buffers, so that one
// system call can carry many records. The context must outlive every method call. A method that
// throws CorruptDataError ends the session.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  TlsSession(const TlsContext& context, TlsRole role,
             std::uint64_t max_records_per_key = std::uint64_t{1} << 22);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession() = default;

  // Consumes all of `ciphertext`, and appends this end's handshake messages to `output`. A client
  // starts the handshake with empty `ciphertext`.
  void decrypt_bytes(std::string_view ciphertext, std::string& output,
                     const std::function<void(std::string_view)>& on_plaintext);

  // Appends records to `output`. Precondition: is_established().
  void encrypt_bytes(std::string_view plaintext, std::string& output);

  [[nodiscard]] bool is_established() const { return is_established_; }
  // True once the peer has used the key. A server knows that from the client's first message.
  [[nodiscard]] bool has_verified_key() const { return SSL_session_reused(ssl_.get()) == 1; }

 private:
  static const BIO_METHOD* get_bio_method();

  OpenSslPointer<SSL, SSL_free> ssl_;
  std::uint64_t max_records_per_key_;
  bool is_established_ = false;
  std::uint64_t record_count_ = 0;  // Encrypted under the current key.
  // The BIO's source and sink during one call.
  std::string_view input_;
  std::string* output_ = nullptr;
};

}  // namespace neroli

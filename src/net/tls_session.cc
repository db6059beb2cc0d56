#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/sha.h>

#include "base/errors.h"

namespace neroli {
namespace {

constexpr std::string_view kPskIdentity = "neroli";
constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};

}  // namespace

TlsContext::TlsContext(std::string_view secret) : context_(SSL_CTX_new(TLS_method())) {
  set_secret(secret);
  SSL_CTX* const context = context_.get();
  CHECK_OPENSSL(context && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                SSL_CTX_set_num_tickets(context, 0) == 1 &&
                SSL_CTX_set_app_data(context, this) == 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_psk_use_session_callback(
      context, [](SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                  std::size_t* identity_size, SSL_SESSION** session) {
        *identity = reinterpret_cast<const unsigned char*>(kPskIdentity.data());
        *identity_size = kPskIdentity.size();
        *session = create_psk_session(ssl);
        return 1;
      });
  SSL_CTX_set_psk_find_session_callback(
      context, [](SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                  SSL_SESSION** session) {
        const std::string_view offered(reinterpret_cast<const char*>(identity), identity_size);
        *session = offered == kPskIdentity ? create_psk_session(ssl) : nullptr;
        return 1;
      });
}

bool TlsContext::set_secret(std::string_view secret) {
  const auto previous_key = key_;
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), key_.data());
  return key_ != previous_key;
}

SSL_SESSION* TlsContext::create_psk_session(SSL* ssl) {
  const auto& key = static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->key_;
  SSL_SESSION* const session = SSL_SESSION_new();
  CHECK_OPENSSL(session && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
                SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) ==
                    1 &&
                SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    CHECK_OPENSSL(method);
    BIO_meth_set_read_ex(
        method, [](BIO* bio, char* data, std::size_t size, std::size_t* read_size) {
          std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
          *read_size = input.copy(data, size);
          input.remove_prefix(*read_size);
          BIO_clear_retry_flags(bio);
          if (*read_size == 0) BIO_set_retry_read(bio);
          return *read_size == 0 ? 0 : 1;
        });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* data, std::size_t size, std::size_t* written_size) {
          static_cast<TlsSession*>(BIO_get_data(bio))->output_->append(data, size);
          *written_size = size;
          return 1;
        });
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return kMethod;
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, std::uint64_t max_records_per_key)
    : ssl_(SSL_new(context.context_.get())), max_records_per_key_(max_records_per_key) {
  BIO* const bio = BIO_new(get_bio_method());
  CHECK_OPENSSL(ssl_ && bio);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (role == TlsRole::kClient) {
    // With an empty trust store, a server's certificate cannot substitute for the key.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  } else {
    // A server has no certificate, so it can complete only a handshake with the key.
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::decrypt_bytes(std::string_view ciphertext, std::string& output,
                               const std::function<void(std::string_view)>& on_plaintext) {
  input_ = ciphertext;
  output_ = &output;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> plaintext;  // NOLINT(*-member-init): output only.
  ERR_clear_error();
  do {
    std::size_t size = 0;
    if (SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1) {
      on_plaintext({plaintext.data(), size});
    } else if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ) {
      throw CorruptDataError(fmt::format("TLS: {}{}", take_openssl_error(),
                                         is_established_ ? "" : " (is the secret the same?)"));
    }
  } while (!input_.empty());
  is_established_ = is_established_ || SSL_is_init_finished(ssl_.get()) == 1;
}

void TlsSession::encrypt_bytes(std::string_view plaintext, std::string& output) {
  output_ = &output;
  ERR_clear_error();
  record_count_ += (plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH) + 1;
  if (record_count_ > max_records_per_key_ &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;
  }
  std::size_t written_size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_size) != 1) {
    throw CorruptDataError("TLS: " + take_openssl_error());
  }
}

}  // namespace neroli

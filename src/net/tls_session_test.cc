#include "net/tls_session.h"

#include <gmock/gmock.h>

#include <boost/asio/ssl/context.hpp>
#include <utility>

#include "base/errors.h"
#include "net/certificate.h"

namespace neroli {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::ThrowsMessage;

struct Endpoint {
  Endpoint(std::string_view secret, TlsRole role) : context(secret), session(context, role) {}

  void receive_bytes(std::string_view ciphertext) {
    session.decrypt_bytes(ciphertext, output,
                          [this](std::string_view bytes) { received += bytes; });
  }
  std::string take_output() { return std::exchange(output, {}); }

  TlsContext context;
  TlsSession session;
  std::string output;
  std::string received;
};

void perform_handshake(Endpoint& client, Endpoint& server) {
  client.receive_bytes({});
  server.receive_bytes(client.take_output());
  client.receive_bytes(server.take_output());
  server.receive_bytes(client.take_output());
}

// Runs a handshake of `endpoint` with a peer that has a certificate and no pre-shared key.
void perform_certificate_handshake(Endpoint& endpoint, TlsRole peer_role) {
  const CertificateFiles files = create_self_signed_certificate({"localhost"});
  boost::asio::ssl::context context(boost::asio::ssl::context::tls);
  context.use_certificate_chain(boost::asio::buffer(files.certificate_pem));
  context.use_private_key(boost::asio::buffer(files.private_key_pem),
                          boost::asio::ssl::context::pem);
  const OpenSslPointer<SSL, SSL_free> peer(SSL_new(context.native_handle()));
  SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  (peer_role == TlsRole::kClient ? SSL_set_connect_state : SSL_set_accept_state)(peer.get());
  for (int flight = 0; flight < 4; ++flight) {
    const std::string input = endpoint.take_output();
    BIO_write(SSL_get_rbio(peer.get()), input.data(), static_cast<int>(input.size()));
    SSL_do_handshake(peer.get());
    std::string output(BIO_ctrl_pending(SSL_get_wbio(peer.get())), '\0');
    BIO_read(SSL_get_wbio(peer.get()), output.data(), static_cast<int>(output.size()));
    endpoint.receive_bytes(output);
  }
}

class TlsSessionTest : public ::testing::Test {
 protected:
  Endpoint client_{"secret", TlsRole::kClient};
  Endpoint server_{"secret", TlsRole::kServer};
};

TEST_F(TlsSessionTest, EncryptsAndAcceptsAnyChunking) {
  perform_handshake(client_, server_);
  ASSERT_TRUE(client_.session.is_established() && server_.session.is_established());
  const std::string plaintext(50'000, 'p');
  for (const std::size_t chunk_size : {1, 777, 100'000}) {
    client_.session.encrypt_bytes(plaintext, client_.output);
    const std::string ciphertext = client_.take_output();
    EXPECT_THAT(ciphertext, Not(HasSubstr("pppppppp")));
    for (std::size_t offset = 0; offset < ciphertext.size(); offset += chunk_size) {
      server_.receive_bytes(ciphertext.substr(offset, chunk_size));
    }
    EXPECT_EQ(std::exchange(server_.received, {}), plaintext);
  }
}

TEST(TlsKeyUpdateTest, ContinuesUnderANewKey) {
  const TlsContext context("secret");
  TlsSession client(context, TlsRole::kClient, /*max_records_per_key=*/2);
  Endpoint server("secret", TlsRole::kServer);
  std::string ciphertext;
  for (int flight = 0; flight < 2; ++flight) {
    client.decrypt_bytes(server.take_output(), ciphertext, nullptr);
    server.receive_bytes(std::exchange(ciphertext, {}));
  }
  client.encrypt_bytes("x", ciphertext);
  const std::size_t record_size = ciphertext.size();
  for (int index = 1; index < 10; ++index) client.encrypt_bytes("x", ciphertext);
  EXPECT_GT(ciphertext.size(), 10 * record_size) << "no KeyUpdate message was sent";
  server.receive_bytes(ciphertext);
  EXPECT_EQ(server.received, "xxxxxxxxxx");
}

TEST_F(TlsSessionTest, RejectsAnotherSecret) {
  Endpoint mismatched_client("other", TlsRole::kClient);
  EXPECT_THROW(perform_handshake(mismatched_client, server_), CorruptDataError);
  EXPECT_FALSE(server_.session.is_established());
}

TEST_F(TlsSessionTest, RejectsAModifiedRecord) {
  perform_handshake(client_, server_);
  client_.session.encrypt_bytes("message", client_.output);
  client_.output[7] ^= 1;
  EXPECT_THROW(server_.receive_bytes(client_.output), CorruptDataError);
  EXPECT_EQ(server_.received, "");
}

TEST_F(TlsSessionTest, RejectsAServerCertificateInsteadOfTheKey) {
  EXPECT_THAT([&] { perform_certificate_handshake(client_, TlsRole::kServer); },
              ThrowsMessage<CorruptDataError>(HasSubstr("certificate verify failed")));
}

TEST_F(TlsSessionTest, RejectsAClientCertificateInsteadOfTheKey) {
  EXPECT_THROW(perform_certificate_handshake(server_, TlsRole::kClient), CorruptDataError);
}

}  // namespace
}  // namespace neroli

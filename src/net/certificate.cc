#include "net/certificate.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <vector>

#include "net/network_address.h"
#include "net/openssl_support.h"

namespace neroli {
namespace {

constexpr const char* kCommonNamePrefix = "neroli ";
constexpr std::size_t kCommonNameRandomSize = 8;
constexpr long kSecondsPerDay = 24L * 60 * 60;
constexpr long kValidityDays = 820;  // Apple's systems refuse more than 825 in total.

void add_extension(X509* certificate, int extension_id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
  CHECK_OPENSSL(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

std::string write_pem(const auto& write_object) {
  const OpenSslPointer<BIO, BIO_free> bio(BIO_new(BIO_s_mem()));
  CHECK_OPENSSL(bio && write_object(bio.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(bio.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

OpenSslPointer<BIO, BIO_free> create_pem_reader(const std::string& pem) {
  OpenSslPointer<BIO, BIO_free> bio(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  CHECK_OPENSSL(bio);
  return bio;
}

// Returns null unless `files` has a certificate and its unencrypted private key.
OpenSslPointer<X509, X509_free> parse_key_pair(const CertificateFiles& files) {
  pem_password_cb* const refuse_passphrase = [](char*, int, int, void*) { return -1; };
  OpenSslPointer<X509, X509_free> certificate(PEM_read_bio_X509(
      create_pem_reader(files.certificate_pem).get(), nullptr, refuse_passphrase, nullptr));
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(PEM_read_bio_PrivateKey(
      create_pem_reader(files.private_key_pem).get(), nullptr, refuse_passphrase, nullptr));
  if (certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1) {
    return certificate;
  }
  ERR_clear_error();
  return nullptr;
}

}  // namespace

CertificateFiles create_self_signed_certificate(const std::set<std::string>& hosts) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const OpenSslPointer<X509, X509_free> owned_certificate(X509_new());
  X509* const certificate = owned_certificate.get();
  CHECK_OPENSSL(key && certificate);

  // Clients reject two certificates with the same issuer and serial number.
  const std::string common_name = kCommonNamePrefix + generate_random_hex(kCommonNameRandomSize);
  X509_NAME* const name = X509_get_subject_name(certificate);
  CHECK_OPENSSL(X509_NAME_add_entry_by_txt(
                    name, "CN", MBSTRING_ASC,
                    reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1);
  CHECK_OPENSSL(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
                X509_set_issuer_name(certificate, name) == 1 &&
                X509_set_pubkey(certificate, key.get()) == 1 &&
                X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) &&
                X509_gmtime_adj(X509_getm_notAfter(certificate), kValidityDays * kSecondsPerDay));

  std::vector<std::string> alternative_names;
  alternative_names.reserve(hosts.size());
  for (const std::string& host : hosts) {
    alternative_names.push_back((is_ip_literal(host) ? "IP:" : "DNS:") + host);
  }
  add_extension(certificate, NID_subject_alt_name,
                fmt::format("{}", fmt::join(alternative_names, ",")));
  add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate, NID_ext_key_usage, "serverAuth");
  CHECK_OPENSSL(X509_sign(certificate, key.get(), EVP_sha256()) > 0);

  CertificateFiles files;
  files.certificate_pem = write_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
  files.private_key_pem = write_pem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return files;
}

bool is_key_pair(const CertificateFiles& files) { return parse_key_pair(files) != nullptr; }

bool is_generated_key_pair(const CertificateFiles& files) {
  const OpenSslPointer<X509, X509_free> certificate = parse_key_pair(files);
  if (!certificate || X509_self_signed(certificate.get(), /*verify_signature=*/0) != 1)
    return false;
  std::array<char, 128> buffer{};
  const std::string_view subject =
      X509_NAME_oneline(X509_get_subject_name(certificate.get()), buffer.data(), buffer.size());
  const std::string prefix = std::string("/CN=") + kCommonNamePrefix;
  return subject.starts_with(prefix) &&
         subject.size() == prefix.size() + (2 * kCommonNameRandomSize) &&
         subject.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos;
}

}  // namespace neroli

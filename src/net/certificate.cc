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

using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_write*/, void* /*data*/) {
  return -1;
}

// Returns null at the end of `reader`, or if its text is invalid.
CertificatePointer read_certificate(BIO* reader) {
  CertificatePointer certificate(PEM_read_bio_X509(reader, nullptr, refuse_passphrase, nullptr));
  ERR_clear_error();
  return certificate;
}

KeyPointer parse_key(const std::string& pem) {
  return KeyPointer(
      PEM_read_bio_PrivateKey(create_pem_reader(pem).get(), nullptr, refuse_passphrase, nullptr));
}

// Returns null unless `files` has a certificate and its unencrypted private key.
CertificatePointer parse_key_pair(const CertificateFiles& files) {
  CertificatePointer certificate = read_certificate(create_pem_reader(files.certificate_pem).get());
  const KeyPointer key = parse_key(files.private_key_pem);
  if (certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1) {
    return certificate;
  }
  ERR_clear_error();
  return nullptr;
}

std::string format_certificate(X509* certificate) {
  return write_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

bool is_generated_certificate(X509* certificate) {
  if (certificate == nullptr || X509_self_signed(certificate, /*verify_signature=*/0) != 1)
    return false;
  std::array<char, 128> buffer{};
  const std::string_view subject =
      X509_NAME_oneline(X509_get_subject_name(certificate), buffer.data(), buffer.size());
  const std::string prefix = std::string("/CN=") + kCommonNamePrefix;
  return subject.starts_with(prefix) &&
         subject.size() == prefix.size() + (2 * kCommonNameRandomSize) &&
         subject.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos;
}

bool names_host(X509* certificate, const std::string& host) {
  return (is_ip_literal(host)
              ? X509_check_ip_asc(certificate, host.c_str(), 0)
              : X509_check_host(certificate, host.data(), host.size(), 0, nullptr)) == 1;
}

std::string sign_certificate(EVP_PKEY* key, const std::set<std::string>& hosts) {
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
                X509_set_pubkey(certificate, key) == 1 &&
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
  CHECK_OPENSSL(X509_sign(certificate, key, EVP_sha256()) > 0);

  return format_certificate(certificate);
}

}  // namespace

CertificateFiles create_self_signed_certificate(const std::set<std::string>& hosts) {
  const KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CertificateFiles files;
  files.certificate_pem = sign_certificate(key.get(), hosts);
  files.private_key_pem = write_pem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return files;
}

std::string append_self_signed_certificate(const CertificateFiles& files,
                                           const std::set<std::string>& hosts) {
  const std::string separator = files.certificate_pem.ends_with('\n') ? "" : "\n";
  return files.certificate_pem + separator +
         sign_certificate(parse_key(files.private_key_pem).get(), hosts);
}

std::string select_certificate_chain(const std::string& pem, const std::string& host) {
  const auto reader = create_pem_reader(pem);
  while (const CertificatePointer certificate = read_certificate(reader.get())) {
    if (!is_generated_certificate(certificate.get())) break;
    if (names_host(certificate.get(), host)) return format_certificate(certificate.get());
  }
  return pem;
}

bool has_certificate_for_host(const std::string& pem, const std::string& host) {
  const std::string chain = select_certificate_chain(pem, host);
  const CertificatePointer certificate = read_certificate(create_pem_reader(chain).get());
  return certificate && names_host(certificate.get(), host);
}

bool is_key_pair(const CertificateFiles& files) { return parse_key_pair(files) != nullptr; }

bool is_generated_key_pair(const CertificateFiles& files) {
  return is_generated_certificate(parse_key_pair(files).get());
}

}  // namespace neroli

#include "net/certificate.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <vector>

#include "net/network_address.h"
#include "net/openssl_support.h"

namespace neroli {
namespace {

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

}  // namespace

CertificateFiles create_self_signed_certificate(const std::set<std::string>& hosts) {
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const OpenSslPointer<X509, X509_free> owned_certificate(X509_new());
  X509* const certificate = owned_certificate.get();
  CHECK_OPENSSL(key && certificate);

  // Clients reject two certificates with the same issuer and serial number.
  const std::string common_name = "neroli " + generate_random_hex(8);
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

}  // namespace neroli

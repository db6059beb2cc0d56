#pragma once

#include <set>
#include <string>

namespace neroli {

struct CertificateFiles {
  std::string certificate_pem;
  std::string private_key_pem;
};

// Returns a self-signed P-256 server certificate for `hosts` that is valid for 820 days. It cannot
// sign other certificates. Precondition: `hosts` is not empty, and is_valid_host holds for each.
CertificateFiles create_self_signed_certificate(const std::set<std::string>& hosts);

// Returns true if `files` has a certificate and its unencrypted private key.
bool is_key_pair(const CertificateFiles& files);

// Returns true if `files` is a result of create_self_signed_certificate.
bool is_generated_key_pair(const CertificateFiles& files);

}  // namespace neroli

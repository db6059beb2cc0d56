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

// Returns the certificates of `files`, followed by a self-signed one for `hosts` with the same key.
// Clients that trust only the earlier ones still reach their hosts.
// Precondition: is_generated_key_pair(files), and as above.
std::string append_self_signed_certificate(const CertificateFiles& files,
                                           const std::set<std::string>& hosts);

// Returns what a server on `host` presents: the first generated certificate of `pem` that names
// `host`, or `pem` as a whole if there is none.
std::string select_certificate_chain(const std::string& pem, const std::string& host);

// Returns true if the first certificate of select_certificate_chain names `host`.
bool has_certificate_for_host(const std::string& pem, const std::string& host);

// Returns true if `files` has a certificate and its unencrypted private key.
bool is_key_pair(const CertificateFiles& files);

// Returns true if `files` starts with a result of create_self_signed_certificate.
bool is_generated_key_pair(const CertificateFiles& files);

}  // namespace neroli

#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "jobs/principal.h"
#include "node/cluster_config.h"

namespace neroli {

struct ApiToken {
  std::string value;
  Role role = Role::kAdmin;
};

struct ApiTokens {
  std::map<std::string, ApiToken> valid_tokens;                  // By name.
  std::map<std::string, std::set<std::string>> revoked_digests;  // By the name that the token had.

  [[nodiscard]] std::vector<std::string> list_revoked_digests() const;
};

// The name of the token in ClusterConfig::token_file.
inline constexpr const char* kMainTokenName = "main";

// Returns the file of the further tokens. Each line is "NAME TOKEN" for an admin, "NAME TOKEN
// ROLE", "NAME DIGEST revoked" or "# COMMENT". Release 0.4.1 and earlier refuse a line of three
// fields.
std::filesystem::path get_client_tokens_path(const ClusterConfig& config);

// Returns no token if the file is absent. Passes the error of each malformed line to
// `on_invalid_line` and skips the line, or, without that function, throws it as InputError.
ApiTokens read_client_tokens(const ClusterConfig& config,
                             const std::function<void(std::string_view)>& on_invalid_line = {});

// Keeps the file's comments. Throws InputError for an invalid name, and StorageError.
void write_client_tokens(const ClusterConfig& config, const ApiTokens& tokens);

// Returns the main token and the client tokens. Throws InputError.
ApiTokens read_all_tokens(const ClusterConfig& config);

std::optional<Role> parse_role(std::string_view name);
std::string compute_token_digest(std::string_view token);

// Returns a digest of the arguments. A node accepts the digest of the credentials that it has
// loaded, with and without `certificate_files`, in place of the main token, which is part of it.
// So a request confirms a reload, and no reply depends on the secret in any other way.
std::string derive_confirmation_token(const ApiTokens& tokens, const std::string& secret,
                                      const CertificateFiles& certificate_files);

// Returns true if the value of an Authorization header has `token`. The time that it takes reveals
// only the token's length.
bool has_bearer_token(std::string_view authorization, std::string_view token);
bool has_bearer_scheme(std::string_view authorization);

// Returns the holder of the token in such a value. The main token takes precedence.
// Precondition: `tokens` has the main token.
std::optional<Principal> find_principal(const ApiTokens& tokens, std::string_view authorization);

}  // namespace neroli

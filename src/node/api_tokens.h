#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "node/cluster_config.h"

namespace neroli {

// Maps the name of each token to the token.
using ApiTokens = std::map<std::string, std::string>;

// The name of the token in ClusterConfig::token_file.
inline constexpr const char* kMainTokenName = "main";

// Returns the file of the further tokens, which has one "NAME TOKEN" or "# COMMENT" per line.
std::filesystem::path get_client_tokens_path(const ClusterConfig& config);

// Returns no token if the file is absent. Passes the error of each malformed line to
// `on_invalid_line` and skips the line, or, without that function, throws it as InputError.
ApiTokens read_client_tokens(const ClusterConfig& config,
                             const std::function<void(std::string_view)>& on_invalid_line = {});

// Keeps the file's comments. Throws InputError for an invalid name, and StorageError.
void write_client_tokens(const ClusterConfig& config, const ApiTokens& tokens);

// Returns the main token and the client tokens. Throws InputError.
ApiTokens read_all_tokens(const ClusterConfig& config);

// Returns a digest of the arguments. A node accepts the digest of the credentials that it has
// loaded, with and without `certificate_files`, in place of the main token, which is part of it.
// So a request confirms a reload, and no reply depends on the secret in any other way.
std::string derive_confirmation_token(const ApiTokens& tokens, const std::string& secret,
                                      const CertificateFiles& certificate_files);

// Returns the name of the token in the value of an Authorization header. The time that it takes
// reveals only the tokens' lengths.
std::optional<std::string> find_token_name(const ApiTokens& tokens, std::string_view authorization);

}  // namespace neroli

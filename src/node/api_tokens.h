#pragma once

#include <filesystem>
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

// Returns the file of the further tokens, which has one "NAME TOKEN" per line.
std::filesystem::path get_client_tokens_path(const ClusterConfig& config);

// Returns no token if the file is absent. Throws InputError if it is malformed.
ApiTokens read_client_tokens(const ClusterConfig& config);

// Throws InputError for an invalid name, and StorageError.
void write_client_tokens(const ClusterConfig& config, const ApiTokens& tokens);

// Returns the main token and the client tokens. Throws InputError.
ApiTokens read_all_tokens(const ClusterConfig& config);

// Returns the name of the token in the value of an Authorization header. The time that it takes
// reveals only the tokens' lengths.
std::optional<std::string> find_token_name(const ApiTokens& tokens, std::string_view authorization);

}  // namespace neroli

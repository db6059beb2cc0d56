#include "node/api_tokens.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "base/errors.h"
#include "puzzle/text.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTokenFileSize = std::size_t{1} << 20;

void validate_token_name(std::string_view name) {
  if (name.empty() || name == kMainTokenName ||
      !boost::all(name, boost::is_alnum() || boost::is_any_of("._-@"))) {
    throw InputError(fmt::format(
        "token name {:?} must have only letters, digits and ._-@, and differ from \"{}\"", name,
        kMainTokenName));
  }
}

}  // namespace

std::filesystem::path get_client_tokens_path(const ClusterConfig& config) {
  return config.token_file.parent_path() / "client_tokens";
}

ApiTokens read_client_tokens(const ClusterConfig& config) {
  const std::filesystem::path path = get_client_tokens_path(config);
  if (!std::filesystem::exists(path)) return {};
  ApiTokens tokens;
  const std::string text = read_small_file(path, kMaxTokenFileSize);
  for (const TextLine& line : split_lines(text)) {
    const std::vector<std::string_view> fields = split_fields(line.text, " \t");
    if (fields.empty()) continue;
    if (fields.size() != 2 || fields[1].size() < kMinCredentialSize) {
      throw InputError(fmt::format("{}:{}: expected a name and a token of at least {} characters",
                                   path.string(), line.number, kMinCredentialSize));
    }
    validate_token_name(fields[0]);
    tokens.emplace(fields[0], fields[1]);
  }
  return tokens;
}

void write_client_tokens(const ClusterConfig& config, const ApiTokens& tokens) {
  std::string text;
  for (const auto& [name, token] : tokens) {
    validate_token_name(name);
    text += fmt::format("{} {}\n", name, token);
  }
  write_file_durably(get_client_tokens_path(config), text, kSecretFileMode);
}

ApiTokens read_all_tokens(const ClusterConfig& config) {
  ApiTokens tokens = read_client_tokens(config);
  tokens[kMainTokenName] = read_api_token(config);
  return tokens;
}

std::optional<std::string> find_token_name(const ApiTokens& tokens,
                                           std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  if (!boost::istarts_with(authorization, kScheme)) return std::nullopt;
  const std::string_view offered_token = authorization.substr(kScheme.size());
  for (const auto& [name, token] : tokens) {
    if (offered_token.size() == token.size() &&
        CRYPTO_memcmp(offered_token.data(), token.data(), token.size()) == 0) {
      return name;
    }
  }
  return std::nullopt;
}

}  // namespace neroli

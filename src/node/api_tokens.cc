#include "node/api_tokens.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "base/errors.h"
#include "puzzle/text.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTokenFileSize = std::size_t{1} << 20;

bool is_valid_token_name(std::string_view name) {
  return !name.empty() && name != kMainTokenName &&
         boost::all(name, boost::is_alnum() || boost::is_any_of("._-@"));
}

std::string describe_token_name_rule() {
  return fmt::format("must have only letters, digits and ._-@, and differ from \"{}\"",
                     kMainTokenName);
}

// Returns an empty text if the file is absent.
std::string read_token_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  return std::string(remove_byte_order_mark(read_small_file(path, kMaxTokenFileSize)));
}

bool is_token_comment(const TextLine& line) { return trim_whitespace(line.text).starts_with('#'); }

}  // namespace

std::filesystem::path get_client_tokens_path(const ClusterConfig& config) {
  return config.token_file.parent_path() / "client_tokens";
}

ApiTokens read_client_tokens(const ClusterConfig& config,
                             const std::function<void(std::string_view)>& on_invalid_line) {
  const std::filesystem::path path = get_client_tokens_path(config);
  ApiTokens tokens;
  const std::string text = read_token_file(path);
  for (const TextLine& line : split_lines(text)) {
    const std::vector<std::string_view> fields = split_fields(line.text, " \t");
    if (fields.empty() || is_token_comment(line)) continue;
    if (fields.size() == 2 && is_valid_token_name(fields[0]) &&
        fields[1].size() >= kMinCredentialSize) {
      tokens.emplace(fields[0], fields[1]);
      continue;
    }
    // The line is not quoted, because any field could be a token.
    const std::string message =
        fmt::format("{}:{}: expected a name and a token of at least {} characters; a name {}",
                    path.string(), line.number, kMinCredentialSize, describe_token_name_rule());
    if (!on_invalid_line) throw InputError(message);
    on_invalid_line(message);
  }
  return tokens;
}

void write_client_tokens(const ClusterConfig& config, const ApiTokens& tokens) {
  std::string text;
  const std::string previous_text = read_token_file(get_client_tokens_path(config));
  for (const TextLine& line : split_lines(previous_text)) {
    if (is_token_comment(line)) text += fmt::format("{}\n", line.text);
  }
  for (const auto& [name, token] : tokens) {
    if (!is_valid_token_name(name)) {
      throw InputError(fmt::format("token name {:?} {}", name, describe_token_name_rule()));
    }
    text += fmt::format("{} {}\n", name, token);
  }
  write_file_durably(get_client_tokens_path(config), text, kSecretFileMode);
}

ApiTokens read_all_tokens(const ClusterConfig& config) {
  ApiTokens tokens = read_client_tokens(config);
  tokens[kMainTokenName] = read_api_token(config);
  return tokens;
}

std::string derive_confirmation_token(const ApiTokens& tokens, const std::string& secret,
                                      const CertificateFiles& certificate_files) {
  std::string text;
  for (const auto& [name, token] : tokens) text += fmt::format("{} {}\n", name, token);
  text += fmt::format("\n{}\n{}\n{}", secret, certificate_files.certificate_pem,
                      certificate_files.private_key_pem);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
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

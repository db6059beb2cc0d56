#include "node/api_tokens.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "base/errors.h"
#include "jobs/job.h"
#include "node/cluster_directory.h"
#include "puzzle/text.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxTokenFileSize = std::size_t{1} << 20;
constexpr std::string_view kRevokedField = "revoked";
constexpr std::string_view kBearerScheme = "Bearer ";

bool is_valid_token_name(std::string_view name, Role role) {
  return !name.empty() && name != kMainTokenName &&
         (role != Role::kDesigner || name.size() <= kMaxOwnerBytes) &&
         boost::all(name, boost::is_alnum() || boost::is_any_of("._-@"));
}

std::string describe_token_name_rule() {
  return fmt::format(
      "must have only letters, digits and ._-@, at most {} for a designer, and "
      "differ from \"{}\"",
      kMaxOwnerBytes, kMainTokenName);
}

// Returns an empty text if the file is absent.
std::string read_token_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  return std::string(remove_byte_order_mark(read_small_file(path, kMaxTokenFileSize)));
}

bool is_token_comment(const TextLine& line) { return trim_whitespace(line.text).starts_with('#'); }

// Returns false if the line is malformed.
bool add_token_line(const std::vector<std::string_view>& fields, ApiTokens& tokens) {
  if (fields.size() < 2 || fields.size() > 3) return false;
  const bool is_revoked = fields.size() == 3 && fields[2] == kRevokedField;
  const std::optional<Role> role =
      fields.size() == 2 || is_revoked ? Role::kAdmin : parse_role(fields[2]);
  if (!role || !is_valid_token_name(fields[0], *role)) return false;
  if (is_revoked ? !is_token_digest(fields[1]) : fields[1].size() < kMinCredentialSize)
    return false;
  if (is_revoked) {
    tokens.revoked_digests[std::string(fields[0])].emplace(fields[1]);
  } else {
    tokens.valid_tokens.emplace(fields[0], ApiToken{std::string(fields[1]), *role});
  }
  return true;
}

std::string format_token_lines(const ApiTokens& tokens) {
  std::string text;
  for (const auto& [name, token] : tokens.valid_tokens) {
    text += token.role == Role::kAdmin
                ? fmt::format("{} {}\n", name, token.value)
                : fmt::format("{} {} {}\n", name, token.value, get_role_name(token.role));
  }
  for (const auto& [name, digests] : tokens.revoked_digests) {
    for (const std::string& digest : digests)
      text += fmt::format("{} {} {}\n", name, digest, kRevokedField);
  }
  return text;
}

}  // namespace

std::vector<std::string> ApiTokens::list_revoked_digests() const {
  std::vector<std::string> all_digests;
  for (const auto& [name, digests] : revoked_digests)
    all_digests.insert(all_digests.end(), digests.begin(), digests.end());
  return all_digests;
}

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
    if (fields.empty() || is_token_comment(line) || add_token_line(fields, tokens)) continue;
    // The line is not quoted, because any field could be a token.
    const std::string message = fmt::format(
        "{}:{}: expected a name, a token of at least {} characters and optionally one of "
        "the roles {}; a name {}",
        path.string(), line.number, kMinCredentialSize, fmt::join(kRoleNames, ", "),
        describe_token_name_rule());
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
  for (const auto& [name, token] : tokens.valid_tokens) {
    if (!is_valid_token_name(name, token.role)) {
      throw InputError(fmt::format("token name {:?} {}", name, describe_token_name_rule()));
    }
  }
  write_cluster_file(get_client_tokens_path(config), text + format_token_lines(tokens),
                     kSecretFileMode);
}

ApiTokens read_all_tokens(const ClusterConfig& config) {
  ApiTokens tokens = read_client_tokens(config);
  tokens.valid_tokens[kMainTokenName] = {read_api_token(config)};
  return tokens;
}

std::optional<Role> parse_role(std::string_view name) {
  const auto* const found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

std::string compute_token_digest(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string derive_confirmation_token(const ApiTokens& tokens, const std::string& secret,
                                      const CertificateFiles& certificate_files) {
  return compute_token_digest(fmt::format("{}\n{}\n{}\n{}", format_token_lines(tokens), secret,
                                          certificate_files.certificate_pem,
                                          certificate_files.private_key_pem));
}

bool has_bearer_scheme(std::string_view authorization) {
  return boost::istarts_with(authorization, kBearerScheme);
}

bool has_bearer_token(std::string_view authorization, std::string_view token) {
  return authorization.size() == kBearerScheme.size() + token.size() &&
         has_bearer_scheme(authorization) &&
         CRYPTO_memcmp(authorization.data() + kBearerScheme.size(), token.data(), token.size()) ==
             0;
}

std::optional<Principal> find_principal(const ApiTokens& tokens, std::string_view authorization) {
  if (has_bearer_token(authorization, tokens.valid_tokens.at(kMainTokenName).value))
    return Principal{kMainTokenName, Role::kAdmin};
  for (const auto& [name, token] : tokens.valid_tokens) {
    if (has_bearer_token(authorization, token.value))
      return Principal{name, token.role, compute_token_digest(token.value)};
  }
  return std::nullopt;
}

}  // namespace neroli

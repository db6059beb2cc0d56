#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace neroli {

enum class Role : std::uint8_t {
  kReader,    // Reads every job, and changes nothing.
  kDesigner,  // Submits jobs, and reaches only its own.
  kAdmin,
};
// Indexed by Role.
inline constexpr std::array<std::string_view, 3> kRoleNames{"reader", "designer", "admin"};

inline std::string_view get_role_name(Role role) {
  return kRoleNames.at(static_cast<std::size_t>(role));
}

// A token's digest is its SHA-256 in lowercase hexadecimal.
inline bool is_token_digest(std::string_view text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// The sender of a request.
struct Principal {
  std::string name;  // Of its token.
  Role role = Role::kReader;
  std::string token_digest{};  // Identifies a revocation. Empty for the main token, which has none.
};

}  // namespace neroli

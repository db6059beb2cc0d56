#include "web/assets.h"

#include <array>

namespace neroli {
namespace {

struct EmbeddedFile {
  std::string_view path;
  WebAsset asset;
};

using namespace std::string_view_literals;

constexpr std::array kEmbeddedFiles = {
#include "web/embedded_files.inc"
};

}  // namespace

std::optional<WebAsset> find_web_asset(std::string_view path) {
  if (path == "/") path = "/index.html";
  for (const EmbeddedFile& file : kEmbeddedFiles) {
    if (file.path == path) return file.asset;
  }
  return std::nullopt;
}

}  // namespace neroli

#include "web/assets.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <iterator>

namespace neroli {
namespace {

TEST(WebAssetsTest, EmbedsEveryPageFileUnchanged) {
  const std::filesystem::path page_directory = NEROLI_SOURCE_DIRECTORY "/web";
  for (const auto& entry : std::filesystem::recursive_directory_iterator(page_directory)) {
    if (entry.is_directory()) continue;
    std::ifstream file(entry.path(), std::ios::binary);
    const std::string expected_body(std::istreambuf_iterator<char>(file), {});
    const auto asset =
        find_web_asset(("/" / entry.path().lexically_relative(page_directory)).string());
    ASSERT_TRUE(asset) << entry.path();
    EXPECT_EQ(asset->body, expected_body) << entry.path();
  }
}

TEST(WebAssetsTest, ServesPageAtRoot) {
  EXPECT_EQ(find_web_asset("/").value().content_type, "text/html; charset=utf-8");
  EXPECT_EQ(find_web_asset("/").value().body, find_web_asset("/index.html").value().body);
}

TEST(WebAssetsTest, EmbedsChartLibrary) {
  EXPECT_EQ(find_web_asset("/chart.min.js").value().content_type, "text/javascript; charset=utf-8");
}

TEST(WebAssetsTest, FindsNothingForOtherPaths) {
  for (const std::string_view path : {"", "index.html", "/../CMakeLists.txt", "/v1/jobs"}) {
    EXPECT_FALSE(find_web_asset(path)) << path;
  }
}

}  // namespace
}  // namespace neroli

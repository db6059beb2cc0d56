#include "cli/terminal.h"

#include <gtest/gtest.h>

namespace neroli::cli {
namespace {

TEST(TerminalTest, EscapesControlCharactersAndKeepsOtherText) {
  EXPECT_EQ(escape_for_terminal("a\x1b[2J\r\n"), R"(a\u001b[2J\u000d\u000a)");
  EXPECT_EQ(escape_for_terminal("\u009b"), R"(\u009b)");
  EXPECT_EQ(escape_for_terminal("\x9b"), "\uFFFD");
  EXPECT_EQ(escape_for_terminal("华容道"), "华容道");
}

TEST(TerminalTest, QuotesCsvFieldsAndDisablesFormulas) {
  EXPECT_EQ(escape_for_csv(""), "");
  EXPECT_EQ(escape_for_csv("a-b"), "a-b");
  EXPECT_EQ(escape_for_csv(R"(a,"b")"), R"("a,""b""")");
  EXPECT_EQ(escape_for_csv("=1+1"), "'=1+1");
  EXPECT_EQ(escape_for_csv(" @A1"), "' @A1");
}

TEST(TerminalTest, FormatsCountsAndSizes) {
  EXPECT_EQ(format_count(38'762'477'044), "38,762,477,044");
  EXPECT_EQ(format_byte_count(1023), "1023 B");
  EXPECT_EQ(format_byte_count(1536U << 20U), "1.5 GiB");
}

}  // namespace
}  // namespace neroli::cli

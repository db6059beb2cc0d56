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

TEST(TerminalTest, FormatsCounts) { EXPECT_EQ(format_count(38'762'477'044), "38,762,477,044"); }

TEST(TerminalTest, RoundsCountsToTwoDigits) {
  EXPECT_EQ(format_rounded_count(7), "7");
  EXPECT_EQ(format_rounded_count(25955), "26,000");
  EXPECT_EQ(format_rounded_count(999'999'999), "1 billion");
  EXPECT_EQ(format_rounded_count(1.54e9), "1.5 billion");
  EXPECT_EQ(format_rounded_count(1.876e16), "1.9e+16");
}

TEST(TerminalTest, FormatsDurationsAndProgressBars) {
  EXPECT_EQ(format_duration(119), "119 s");
  EXPECT_EQ(format_duration(720), "12 min");
  EXPECT_EQ(format_duration(3.2e14), "10 million years");
  EXPECT_EQ(format_progress_bar(0.4), "[####------]");
  EXPECT_EQ(format_progress_bar(1.5), "[##########]");
}

}  // namespace
}  // namespace neroli::cli

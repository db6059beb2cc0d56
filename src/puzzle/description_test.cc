#include "puzzle/description.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "puzzle/resolver.h"

namespace neroli {
namespace {

TEST(DescriptionTest, DescribesPiecesClassesGoalsAndWarnings) {
  const ParsedPuzzle parsed =
      resolve_puzzle({.name = "<b>", .start = "AA\n#-", .goals = {"AA\n._"}, .horizontal = {"A"}});
  EXPECT_EQ(describe_puzzle(parsed.puzzle, parsed.warnings), nlohmann::ordered_json::parse(R"({
    "name": "<b>", "kind": "sliding", "metric": "piece", "row_count": 2, "column_count": 2,
    "start": ["AA", "#-"], "terrain": ["..", "#-"],
    "pieces": [{"label": "A", "class_index": 0, "cells": [[0, 0], [0, 1]]}],
    "classes": [{"labels": ["A"], "moves_horizontally": true, "moves_vertically": false,
                 "allowed": ["++", ".+"]}],
    "goals": [{"grid": ["AA", "#_"],
               "placements": [{"class_index": 0, "labels": ["A"],
                               "alternatives": [[[0, 0], [0, 1]]]}],
               "empty_cells": [[1, 1]]}],
    "warnings": [{"key": "start", "row": null, "column": null,
                  "message": "start: the start has no legal move"}]})"));
}

}  // namespace
}  // namespace neroli

#include "design/generation/generator.h"

#include <gtest/gtest.h>

#include <latch>
#include <map>

#include "design/generation/attempt_round.h"
#include "puzzle/canonical_form.h"
#include "puzzle/position.h"
#include "puzzle/resolver.h"
#include "reference/solver.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

TEST(AttemptRoundTest, PrefersAnEarlierAttemptThatFinishesLater) {
  AttemptRound round;
  round.search_count = 1;
  round.attempts_per_search = 2;
  round.create_attempt = [](std::size_t /*search_index*/, std::mt19937_64& random) {
    return LotAttempt{{}, random()};
  };
  round.is_successful = [](const Cards&) { return true; };
  GeneratorOptions options;
  options.run_attempt = [](std::size_t, const CardAttempt& attempt, const std::stop_token&) {
    return Cards{{{}, 1, std::get<LotAttempt>(attempt).seed}};
  };
  const std::uint64_t first_seed = run_attempt_round(round, options).at(0).at(0).component_id;

  std::latch has_second_finished(1);
  round.is_successful = [&](const Cards& cards) {
    if (cards[0].component_id != first_seed) has_second_finished.count_down();
    return true;
  };
  options.thread_count = 2;
  options.run_attempt = [&](std::size_t, const CardAttempt& attempt, const std::stop_token&) {
    const std::uint64_t seed = std::get<LotAttempt>(attempt).seed;
    if (seed == first_seed) has_second_finished.wait();
    return Cards{{{}, 1, seed}};
  };
  EXPECT_EQ(run_attempt_round(round, options).at(0).at(0).component_id, first_seed);
}

TEST(LotGeneratorTest, ReturnsALotThatFinishedBeforeTheEarlierAttempts) {
  // The first attempt aims at 188 moves and runs until its work limit; the last aims at 13.
  std::stop_source stop_source;
  const Cards lots = generate_parking_lots(
      {.board_size = 7},
      {.puzzle_count = 8,
       .max_moves = 200,
       .seed = 1,
       .thread_count = 8,
       .stop_token = stop_source.get_token(),
       .on_puzzle = [&](const GeneratedPuzzle&) { stop_source.request_stop(); }});
  ASSERT_FALSE(lots.empty());
  EXPECT_LE(lots[0].optimal_moves, 38U);
}

// Returns the class of each label without its pieces.
std::map<std::string, PieceClass> map_labels_to_rules(const Puzzle& puzzle) {
  std::map<std::string, PieceClass> rules;
  for (const PieceView& view : list_pieces(puzzle)) {
    (rules[view.piece->label] = *view.piece_class).pieces.clear();
  }
  return rules;
}

void expect_card_of_design(const ParsedPuzzle& design, const GeneratedPuzzle& card) {
  const Puzzle defined = resolve_puzzle(define_variant(design.definition, card.puzzle)).puzzle;
  Puzzle transferred = deserialize_puzzle(serialize_compact_puzzle(card.puzzle));
  transferred.name = card.puzzle.name;
  EXPECT_EQ(transferred, card.puzzle);
  EXPECT_EQ(solve_reference(defined, {.thread_count = 1}).optimal_moves, card.optimal_moves);
  EXPECT_EQ(std::tie(defined.terrain, defined.thin_walls, defined.can_carry, defined.metric),
            std::tie(design.puzzle.terrain, design.puzzle.thin_walls, design.puzzle.can_carry,
                     design.puzzle.metric));
  const std::map<std::string, PieceClass> expected_rules = map_labels_to_rules(design.puzzle);
  for (const auto& [label, rules] : map_labels_to_rules(defined)) {
    EXPECT_EQ(rules, expected_rules.at(label)) << label;
  }
}

TEST(TrayGeneratorTest, KeepsTheCardsOfAnInterruptedAttempt) {
  const Puzzle design = resolve_puzzle({.start = "Ta\n..", .goals = {"..\n.T"}}).puzzle;
  std::stop_source stop_source;
  GeneratorOptions options{.puzzle_count = 5, .stop_token = stop_source.get_token()};
  options.run_attempt = [&](std::size_t, const CardAttempt& attempt, const std::stop_token&) {
    stop_source.request_stop();
    return run_card_attempt(attempt, {});
  };
  EXPECT_EQ(generate_tray_cards(design, options).size(), 2U);
}

TEST(TrayGeneratorTest, ReportsProgressUntilTheEndOfARoundWithANewCard) {
  const Puzzle design = resolve_puzzle({.start = "Ta\n..", .goals = {"..\n.T"}}).puzzle;
  std::size_t attempt_count = 0;
  std::size_t progress_count = 0;
  GeneratorOptions options{.on_progress = [&] { ++progress_count; }};
  options.run_attempt = [&](std::size_t, const CardAttempt&, const std::stop_token&) {
    ++attempt_count;
    return Cards{{design, 1, 1}};
  };
  EXPECT_EQ(generate_tray_cards(design, options).size(), 1U);
  EXPECT_GT(attempt_count, 1U);
  EXPECT_EQ(progress_count, attempt_count);
}

TEST(TrayAttemptTest, NoPieceStartsBehindAGateThatItCannotPass) {
  const ParsedPuzzle design =
      resolve_puzzle({.start = "Taa\nb.c\n#-#\n...", .goals = {"...\n...\n...\n..T"}});
  const Cards cards = run_attempt(TrayAttempt{design.puzzle, 1, 5000, 1'000'000}, {});
  ASSERT_GT(cards.size(), 1U);
  for (const GeneratedPuzzle& card : cards) {
    for (const PieceView& view : list_pieces(card.puzzle)) {
      EXPECT_TRUE(view.piece->label == "T" || view.piece->start_anchor < 6) << view.piece->label;
    }
  }
}

TEST(TrayAttemptTest, FindsACardOfMillionsOfPositions) {
  const ParsedPuzzle design = resolve_puzzle({.metric = Metric::kStep,
                                              .start = "Tabcd..\n.......\n.......",
                                              .goals = {".......\n.......\n......T"},
                                              .distinct = true});
  const Cards cards = run_attempt(TrayAttempt{.design = design.puzzle, .max_work_count = 1}, {});
  ASSERT_EQ(cards.size(), 1U);
  EXPECT_EQ(list_pieces(cards[0].puzzle).size(), 5U);
}

TEST(TrayAttemptTest, CardsOfRandomDesignsHaveTheirRulesAndTheStatedMoveCount) {
  std::size_t card_count = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const ParsedPuzzle design =
        resolve_puzzle(seed % 2 == 0 ? generate_random_rule_definition(seed / 2)
                                     : generate_random_definition(seed, BoardSize::kSmall));
    if (design.puzzle.goals.empty()) continue;
    for (const GeneratedPuzzle& card :
         run_attempt(TrayAttempt{design.puzzle, seed, 500, 400'000}, {})) {
      expect_card_of_design(design, card);
      ++card_count;
    }
  }
  EXPECT_GT(card_count, 100U);
}

}  // namespace
}  // namespace neroli

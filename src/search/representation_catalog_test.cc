#include "search/representation_catalog.h"

#include <gmock/gmock.h>

#include <deque>
#include <vector>

#include "base/errors.h"
#include "puzzle/formats/test_helpers.h"
#include "search/matrices/band_builder.h"
#include "search/matrices/matrix_choice.h"
#include "tests/support/workloads.h"

namespace neroli {
namespace {

auto throws_limit(RepresentationLimit limit) {
  return ::testing::Throws<RepresentationError>(
      ::testing::Property(&RepresentationError::get_limit, limit));
}

class RepresentationCatalogTest : public ::testing::Test {
 protected:
  RepresentationCatalog& add_catalog(const Puzzle& puzzle = read_workload("sliding-step-2g")) {
    return catalogs_.emplace_back(puzzles_.emplace_back(puzzle), create_position_space(puzzle),
                                  accountant_, budget_);
  }

  static void build_matrices(RepresentationCatalog& catalog, const std::stop_token& token = {}) {
    catalog.get_representation(
        catalog.choose_first(RepresentationKind::kMatrices, UINT64_MAX, 1, token), token);
  }

  MemoryAccountant accountant_{std::uint64_t{128} << 20};
  MemoryAccountant budget_ = create_table_budget(accountant_);
  std::deque<Puzzle> puzzles_;
  std::deque<RepresentationCatalog> catalogs_;
};

TEST_F(RepresentationCatalogTest, EvictsOnlyUnpinnedRepresentations) {
  RepresentationCatalog& catalog = add_catalog();
  RepresentationCatalog::Pin pin = catalog.pin_representations();
  build_matrices(catalog);
  const std::uint64_t capacity_bytes = accountant_.get_capacity_bytes();
  EXPECT_FALSE(accountant_.reserve_bytes_evicting(capacity_bytes, MemoryClass::kTransient));
  pin = nullptr;
  EXPECT_TRUE(accountant_.reserve_bytes_evicting(capacity_bytes, MemoryClass::kTransient));
  EXPECT_EQ(budget_.get_reserved_bytes(), 0);
}

TEST_F(RepresentationCatalogTest, RefusesANewPlanWhilePinnedOnesFillTheBudget) {
  std::vector<RepresentationCatalog::Pin> pins;
  const auto fill_budget = [&] {
    while (accountant_.get_available_bytes(MemoryClass::kEvictable) > 0) {
      pins.push_back(add_catalog().pin_representations());
      build_matrices(catalogs_.back());
    }
  };
  EXPECT_THAT(fill_budget, throws_limit(RepresentationLimit::kTableBudget));
  ASSERT_GT(pins.size(), 1);
  catalogs_.back().set_has_share(true);
  build_matrices(catalogs_.back());
  EXPECT_THAT(fill_budget, throws_limit(RepresentationLimit::kTableBudget));
  pins.erase(pins.begin(), pins.end() - 1);
  build_matrices(catalogs_.back());
  EXPECT_LE(budget_.get_reserved_bytes(), budget_.get_capacity_bytes());
}

TEST_F(RepresentationCatalogTest, RefusesMatricesWhoseBandsExceedTheMemory) {
  RepresentationCatalog& catalog = add_catalog(
      parse_puzzle(R"({"start": ["ABCDEFGHI", "JKLMNOP.#"], "distinct": true, "metric": "step"})"));
  const RepresentationCatalog::Pin pin = catalog.pin_representations();
  EXPECT_THAT([&] { build_matrices(catalog); }, throws_limit(RepresentationLimit::kMemory));
}

TEST_F(RepresentationCatalogTest, RefusesABandWhoseTablesExceedTheMemory) {
  const auto plan =
      choose_matrix_plan(read_workload("sliding-step-2g"), get_matrix_plan_limits(1 << 30));
  const auto build_all_tables = [&](std::size_t max_bytes) {
    WordPool pool;
    BandBuilder builder(*plan, pool, max_bytes);
    for (BandIndex band = 0; band < 200; ++band) builder.build_tables(band);
  };
  build_all_tables(16 << 20);
  EXPECT_THAT([&] { build_all_tables(1 << 10); }, throws_limit(RepresentationLimit::kMemory));
}

TEST_F(RepresentationCatalogTest, ConvertsOnlyIfNoMemberOrPendingGoalSuffers) {
  accountant_ = MemoryAccountant(std::uint64_t{16} << 30);
  budget_ = create_table_budget(accountant_);
  RepresentationCatalog& catalog = add_catalog(parse_puzzle(
      R"({"start": ["ABCDE", "FGHIJ", "KLMN."], "distinct": true, "metric": "step"})"));
  const RepresentationCatalog::Pin pin = catalog.pin_representations();
  const auto choose_kind = [&](bool awaits_goal) {
    const std::vector<std::uint64_t> histogram{1, 1'000'000, 2'000'000, 4'000'000};
    return catalog.choose_next(histogram, UINT64_MAX, 1, awaits_goal, {}).kind;
  };
  EXPECT_EQ(choose_kind(false), RepresentationKind::kMatrices);
  EXPECT_EQ(choose_kind(true), RepresentationKind::kPositions);
  catalog.set_member_capacity(1 << 20);
  EXPECT_EQ(choose_kind(false), RepresentationKind::kPositions);
}

TEST_F(RepresentationCatalogTest, StopsBuildingAPlanOnRequest) {
  RepresentationCatalog& catalog = add_catalog();
  const RepresentationCatalog::Pin pin = catalog.pin_representations();
  const std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_THROW(build_matrices(catalog, stop_source.get_token()), TaskStoppedError);
  EXPECT_EQ(accountant_.get_reserved_bytes(), 0);
}

}  // namespace
}  // namespace neroli

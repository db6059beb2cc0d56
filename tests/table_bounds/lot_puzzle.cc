#include "lot_puzzle.h"

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "puzzle/diagnostic.h"
#include "puzzle/resolver.h"

namespace neroli {
namespace {

class GoalLotGenerator {
 public:
  explicit GoalLotGenerator(std::uint64_t seed)
      : random_(seed), row_count_(4 + draw_index(4)), column_count_(4 + draw_index(4)) {}

  // The result can be invalid.
  PuzzleDefinition generate_definition() {
    definition_.kind = PuzzleKind::kParking;
    definition_.metric = static_cast<Metric>(draw_index(3));
    definition_.distinct = draw_index(4) == 0;
    std::string cells(row_count_ * column_count_, '.');
    for (int count = draw_index(5) - 2; count > 0; --count)
      cells[draw_index(cells.size())] = draw_index(2) == 0 ? '#' : '-';
    const int empty_count = static_cast<int>(cells.size()) * (20 + draw_index(20)) / 100;
    for (int count = 0; count < 200 && std::ranges::count(cells, '.') > empty_count; ++count)
      add_car(cells);
    definition_.start = format_cells(cells);
    if (draw_index(4) == 0) restrict_car(cells);
    if (draw_index(3) == 0) add_interchangeable_cars();
    if (draw_index(2) == 0) {
      choose_exit();
    } else {
      for (int count = 1 + (draw_index(2) * draw_index(6)); count > 0; --count) add_goal(cells);
    }
    return definition_;
  }

 private:
  struct Car {
    char label = 0;
    bool is_horizontal = true;
    int length = 0;
    int lane = 0;
    int offset = 0;
  };

  int draw_index(std::size_t count) { return static_cast<int>(random_() % count); }

  [[nodiscard]] int count_offsets(const Car& car) const {
    return (car.is_horizontal ? column_count_ : row_count_) - car.length + 1;
  }

  [[nodiscard]] std::string format_cells(const std::string& cells) const {
    std::string text;
    for (int row = 0; row < row_count_; ++row)
      text += cells.substr(row * column_count_, column_count_) + '\n';
    return text;
  }

  // Returns false, with `cells` unchanged, unless the car covers only '.'.
  bool write_car(const Car& car, std::string& cells) const {
    std::string result = cells;
    for (int offset = car.offset; offset < car.offset + car.length; ++offset) {
      char& cell = result[car.is_horizontal ? (car.lane * column_count_) + offset
                                            : (offset * column_count_) + car.lane];
      if (cell != '.') return false;
      cell = car.label;
    }
    cells = result;
    return true;
  }

  void add_car(std::string& cells) {
    Car car{.label = static_cast<char>('A' + cars_.size()),
            .is_horizontal = draw_index(2) == 0,
            .length = draw_index(30) == 0 ? 1 : 2 + (draw_index(3) / 2)};
    car.lane = draw_index(car.is_horizontal ? row_count_ : column_count_);
    car.offset = draw_index(count_offsets(car));
    if (car.label > 'Z' || !write_car(car, cells)) return;
    cars_.push_back(car);
    if (car.length == 1)
      (car.is_horizontal ? definition_.horizontal : definition_.vertical)
          .emplace_back(1, car.label);
  }

  void restrict_car(const std::string& cells) {
    const char label = cars_[draw_index(cars_.size())].label;
    std::string mask = cells;
    for (char& cell : mask) cell = cell == label || draw_index(4) != 0 ? '+' : '.';
    definition_.allowed[{label}] = format_cells(mask);
  }

  void add_interchangeable_cars() {
    const Car first = cars_[draw_index(cars_.size())];
    std::vector<std::string> labels;
    for (const Car& car : cars_) {
      if (car.length == first.length && car.is_horizontal == first.is_horizontal)
        labels.emplace_back(1, car.label);
    }
    if (labels.size() > 1) definition_.interchangeable = {labels};
  }

  // The exit is the one that is farther from the target.
  void choose_exit() {
    const Car& car = cars_[draw_index(cars_.size())];
    definition_.target = std::string{car.label};
    const bool is_at_start = 2 * car.offset < count_offsets(car);
    const Edge side_edge = is_at_start ? Edge::kRight : Edge::kLeft;
    const Edge other_edge = is_at_start ? Edge::kBottom : Edge::kTop;
    definition_.exit = car.is_horizontal ? side_edge : other_edge;
  }

  void add_goal(const std::string& start_cells) {
    std::string cells = start_cells;
    for (char& cell : cells) cell = cell == '#' ? '#' : '.';
    for (int count = draw_index(4); count > 0; --count) {
      Car car = cars_[draw_index(cars_.size())];
      car.offset = draw_index(count_offsets(car));
      if (cells.find(car.label) == std::string::npos) write_car(car, cells);
    }
    for (int count = draw_index(4); count > 0; --count) {
      char& cell = cells[draw_index(cells.size())];
      if (cell == '.') cell = '_';
    }
    definition_.goals.push_back(format_cells(cells));
  }

  std::mt19937_64 random_;
  int row_count_;
  int column_count_;
  PuzzleDefinition definition_;
  std::vector<Car> cars_;
};

}  // namespace

Puzzle generate_goal_lot(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  while (true) {
    try {
      return resolve_puzzle(GoalLotGenerator(random()).generate_definition()).puzzle;
    } catch (const PuzzleError&) {
      continue;
    }
  }
}

}  // namespace neroli

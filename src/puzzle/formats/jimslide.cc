// Configuration files of JimSlide and js2.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <set>

#include "puzzle/cell_grid.h"
#include "puzzle/formats/importers.h"

namespace neroli {
namespace {

struct Syntax {
  std::string_view keyword;
  std::size_t argument_count;  // `piece` accepts further pairs.
  std::string_view usage;
};

// In the order of execution, so that a file's lines can be in any order.
constexpr std::array<Syntax, 12> kSyntaxes{{{"xsize", 1, "WIDTH"},
                                            {"ysize", 1, "HEIGHT"},
                                            {"wall", 2, "(X,Y)"},
                                            {"hwall", 3, "Y (X1,X2)"},
                                            {"vwall", 3, "X (Y1,Y2)"},
                                            {"piece", 3, "TYPE (X,Y)..."},
                                            {"lockx", 1, "TYPE"},
                                            {"locky", 1, "TYPE"},
                                            {"xstep", 2, "TYPE STEP"},
                                            {"ystep", 2, "TYPE STEP"},
                                            {"put", 3, "TYPE (X,Y) ['C']"},
                                            {"win", 3, "TYPE (X,Y)"}}};

// Settings of the other program's search and output.
constexpr std::array<std::string_view, 13> kIgnoredKeywords{
    "bigmem",     "smallmem", "numthreads",   "diskthreads", "cachepercent",
    "useletters", "hexprint", "winonly",      "nograph",     "noconcurrent",
    "cutoff",     "directed", "checkfulltree"};

struct Command {
  const Syntax* syntax = nullptr;
  TextPosition position{};
  std::vector<int> arguments{};
  std::string label{};
};

std::string parse_keyword(std::string_view line) {
  const std::size_t colon = line.find(':');
  if (colon == std::string_view::npos) return "";
  return boost::to_lower_copy(std::string(trim_whitespace(line.substr(0, colon))));
}

// A label and ";" end the arguments, so a command or a cell behind them would be lost.
void check_single_command(std::string_view text) {
  text.remove_prefix(text.find(':') + 1);
  bool has_second_command = false;
  if (const std::size_t quote = text.find('\''); quote < text.find_first_of("!#;")) {
    text.remove_prefix(std::min(quote + 3, text.size()));
    const std::string_view rest = text.substr(0, text.find_first_of("!#;"));
    const std::vector<std::string_view> cell =
        split_fields(rest.substr(std::min(rest.find('('), rest.size())), " \t(),");
    has_second_command = cell.size() >= 2 && parse_integer(cell[0]) && parse_integer(cell[1]);
  }
  text = text.substr(0, text.find_first_of("!#"));
  for (std::size_t colon = text.find(':'); colon != std::string_view::npos;
       colon = text.find(':')) {
    const std::vector<std::string_view> words = split_fields(text.substr(0, colon), " \t;)");
    text.remove_prefix(colon + 1);
    has_second_command |= !words.empty() && is_jimslide_command(std::string(words.back()) + ":") &&
                          trim_whitespace(text).find_first_of("(0123456789") == 0;
  }
  if (has_second_command) {
    throw PuzzleError("", "the line has a second command; write one command per line");
  }
}

// Returns nullopt for a comment or an ignored setting.
std::optional<Command> parse_command(const TextLine& line) {
  std::string_view text = trim_whitespace(line.text);
  const std::string keyword = parse_keyword(text);
  if (text.starts_with('!') || text.starts_with('#')) return std::nullopt;
  if (!keyword.empty()) check_single_command(text);
  if (std::ranges::find(kIgnoredKeywords, keyword) != kIgnoredKeywords.end()) return std::nullopt;
  const auto* const syntax = std::ranges::find(kSyntaxes, keyword, &Syntax::keyword);
  if (syntax == kSyntaxes.end()) {
    throw PuzzleError("", fmt::format("{} is not a JimSlide command", quote_text(text)));
  }
  const auto make_error = [&] {
    return PuzzleError("", fmt::format("expected \"{}: {}\", found {}", keyword, syntax->usage,
                                       quote_text(trim_whitespace(line.text))));
  };
  Command command{.syntax = syntax, .position = locate_part(line, text)};
  text.remove_prefix(text.find(':') + 1);
  const std::size_t end = std::min(text.find_first_of("!#;'"), text.size());
  if (const std::string_view rest = text.substr(end); rest.starts_with('\'')) {
    if (rest.size() < 3 || rest[2] != '\'') throw make_error();
    command.label = rest[1];
  }
  for (const std::string_view field : split_fields(text.substr(0, end), " \t(),")) {
    constexpr std::int64_t kMaxMagnitude = 1'000'000'000;  // A sum of two fits in an int.
    const std::optional<std::int64_t> value = parse_integer(field);
    if (!value || *value < -kMaxMagnitude || *value > kMaxMagnitude) throw make_error();
    command.arguments.push_back(static_cast<int>(*value));
  }
  const std::size_t count = command.arguments.size();
  if (count != syntax->argument_count && !(keyword == "piece" && count > 3 && count % 2 == 1)) {
    throw make_error();
  }
  return command;
}

struct PieceType {
  std::vector<CellOffset> offsets{};
  bool is_x_locked = false;
  bool is_y_locked = false;
  std::optional<int> x_step{};
  std::optional<int> y_step{};
  CellOffset first_start{};  // The first cell of the first piece.
  std::vector<std::string> labels{};
  std::set<CellOffset> goal_anchors{};
};

class Interpreter {
 public:
  explicit Interpreter(const std::vector<Command>& commands) {
    for (const Command& command : commands) reserved_labels_.insert(command.label);
  }

  void execute_command(const Command& command) {
    const std::string_view keyword = command.syntax->keyword;
    const std::vector<int>& arguments = command.arguments;
    if (keyword == "xsize" || keyword == "ysize") {
      set_size(keyword, arguments[0]);
    } else if (keyword == "wall") {
      draw_wall(arguments[1], arguments[0]);
    } else if (keyword == "hwall" || keyword == "vwall") {
      const auto [first, last] = std::minmax(arguments[1], arguments[2]);
      for (int index = first; index <= last; ++index) {
        keyword == "hwall" ? draw_wall(arguments[0], index) : draw_wall(index, arguments[0]);
      }
    } else if (keyword == "piece") {
      define_type(arguments);
    } else if (keyword == "lockx") {
      get_type(arguments[0]).is_x_locked = true;
    } else if (keyword == "locky") {
      get_type(arguments[0]).is_y_locked = true;
    } else if (keyword == "put") {
      put_piece(command);
    } else if (keyword == "win") {
      add_goal_condition(arguments);
    } else {
      set_step(keyword, get_type(arguments[0]), arguments[1]);
    }
  }

  [[nodiscard]] PuzzleDefinition build_definition() const {
    PuzzleDefinition definition{.start = format_grid_text(start_), .distinct = true};
    if (has_goal_) definition.goals.push_back(format_grid_text(goal_));
    for (const auto& [number, type] : types_) {
      if (type.labels.size() > 1) definition.interchangeable.push_back(type.labels);
      for (const std::string& label : type.labels) {
        if (type.x_step > 1 || type.y_step > 1) definition.stops[label] = format_stop_mask(type);
        if (type.is_x_locked && type.is_y_locked) {
          definition.allowed[label] = format_start_mask(type);
        } else if (type.is_x_locked || type.is_y_locked) {
          (type.is_x_locked ? definition.vertical : definition.horizontal).push_back(label);
        }
      }
    }
    return definition;
  }

 private:
  void set_size(std::string_view keyword, int size) {
    if (size < 1 || size > kMaxBoardSide) {
      throw PuzzleError("",
                        fmt::format("{} is {}; expected 1 to {}", keyword, size, kMaxBoardSide));
    }
    int& dimension = keyword == "xsize" ? start_.column_count : start_.row_count;
    if (dimension != 0) throw PuzzleError("", fmt::format("{} is set more than once", keyword));
    dimension = size;
    start_ = make_empty_grid("start", start_.row_count, start_.column_count);
    goal_ = make_empty_grid("goal", start_.row_count, start_.column_count);
  }

  static void set_step(std::string_view keyword, PieceType& type, int step) {
    if (step < 1)
      throw PuzzleError("", fmt::format("{} is {}; expected at least 1", keyword, step));
    std::optional<int>& type_step = keyword == "xstep" ? type.x_step : type.y_step;
    if (type_step.value_or(step) != step) {
      throw PuzzleError("", fmt::format("{} of this type is already {}", keyword, *type_step));
    }
    type_step = step;
  }

  static bool is_stop(const PieceType& type, CellOffset cell) {
    return (cell.column - type.first_start.column) % type.x_step.value_or(1) == 0 &&
           (cell.row - type.first_start.row) % type.y_step.value_or(1) == 0;
  }

  void put_piece(const Command& command) {
    const std::vector<int>& arguments = command.arguments;
    PieceType& type = get_type(arguments[0]);
    type.labels.push_back(choose_label(command.label));
    draw_piece(start_, type, arguments, type.labels.back());
    const CellOffset offset = std::ranges::min(type.offsets);
    const CellOffset start{.row = arguments[2] + offset.row,
                           .column = arguments[1] + offset.column};
    if (type.labels.size() == 1) type.first_start = start;
    if (is_stop(type, start)) return;
    throw PuzzleError(
        "", fmt::format("pieces {} and {} of type {} have different stops: their distance is not a "
                        "multiple of xstep and ystep",
                        type.labels.front(), type.labels.back(), arguments[0]));
  }

  [[nodiscard]] std::string format_stop_mask(const PieceType& type) const {
    CellGrid mask = start_;
    for (int cell = 0; cell < std::ssize(mask.cells); ++cell)
      mask.cells[cell] =
          is_stop(type, {cell / mask.column_count, cell % mask.column_count}) ? '+' : '.';
    return format_grid_text(mask);
  }

  void draw_wall(int row, int column) { draw_cell(start_, row, column, "#"); }

  void define_type(const std::vector<int>& arguments) {
    if (arguments[0] == 0 || types_.contains(arguments[0])) {
      throw PuzzleError("",
                        fmt::format("piece type {} is reserved or already defined", arguments[0]));
    }
    PieceType& type = types_[arguments[0]];
    for (std::size_t index = 1; index < arguments.size(); index += 2) {
      type.offsets.push_back({.row = arguments[index + 1], .column = arguments[index]});
    }
  }

  PieceType& get_type(int number) {
    const auto match = types_.find(number);
    if (match != types_.end()) return match->second;
    throw PuzzleError("", fmt::format("piece type {} is not defined", number));
  }

  // Returns the designer's label, with a number if it is taken, or else an unused one.
  std::string choose_label(const std::string& requested) {
    const bool is_valid = is_piece_label(requested);
    if (is_valid && used_labels_.insert(requested).second) return requested;
    for (int index = 0;; ++index) {
      const std::string label = !is_valid && index < 26
                                    ? std::string(1, static_cast<char>('A' + index))
                                    : fmt::format("{}{}", is_valid ? requested : "P", index + 2);
      if (!reserved_labels_.contains(label) && used_labels_.insert(label).second) return label;
    }
  }

  static void draw_piece(CellGrid& grid, const PieceType& type, const std::vector<int>& arguments,
                         const std::string& label) {
    for (const CellOffset offset : type.offsets) {
      draw_cell(grid, arguments[2] + offset.row, arguments[1] + offset.column, label);
    }
  }

  void add_goal_condition(const std::vector<int>& arguments) {
    has_goal_ = true;
    if (arguments[0] == 0) {
      draw_cell(goal_, arguments[2], arguments[1], "_");
      return;
    }
    PieceType& type = get_type(arguments[0]);
    if (!type.goal_anchors.insert({.row = arguments[2], .column = arguments[1]}).second) return;
    if (type.goal_anchors.size() > type.labels.size()) {
      throw PuzzleError("", fmt::format("type {} has more win lines than put lines", arguments[0]));
    }
    draw_piece(goal_, type, arguments, type.labels[type.goal_anchors.size() - 1]);
  }

  // Returns a mask that allows only the cells that the type covers, so that it cannot move.
  [[nodiscard]] std::string format_start_mask(const PieceType& type) const {
    CellGrid mask = start_;
    for (std::string& cell : mask.cells) {
      cell = std::ranges::find(type.labels, cell) == type.labels.end() ? '.' : '+';
    }
    return format_grid_text(mask);
  }

  CellGrid start_;
  CellGrid goal_;
  bool has_goal_ = false;
  std::map<int, PieceType> types_;
  std::set<std::string> reserved_labels_;
  std::set<std::string> used_labels_;
};

}  // namespace

bool is_jimslide_command(std::string_view line) {
  return std::ranges::find(kSyntaxes, parse_keyword(line), &Syntax::keyword) != kSyntaxes.end();
}

PuzzleDefinition import_jimslide(std::span<const TextLine> lines) {
  std::vector<Command> commands;
  for (const TextLine& line : lines) {
    try {
      if (auto command = parse_command(line)) commands.push_back(std::move(*command));
    } catch (const PuzzleError& error) {
      throw add_text_position(error, locate_part(line, trim_whitespace(line.text)));
    }
  }
  for (const Syntax& required : std::span(kSyntaxes).first(2)) {
    if (std::ranges::find(commands, &required, &Command::syntax) != commands.end()) continue;
    throw PuzzleError("", fmt::format("the JimSlide file has no {} line", required.keyword));
  }
  std::ranges::stable_sort(commands, {}, &Command::syntax);
  Interpreter interpreter(commands);
  for (const Command& command : commands) {
    try {
      interpreter.execute_command(command);
    } catch (const PuzzleError& error) {
      throw add_text_position(error, command.position);
    }
  }
  return interpreter.build_definition();
}

}  // namespace neroli

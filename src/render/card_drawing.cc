#include "render/card_drawing.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "puzzle/diagnostic.h"
#include "puzzle/solution.h"
#include "render/panels.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

// Lengths are in points. The contents of a card with a shorter side than this are scaled down.
constexpr double kMinUnscaledCardSide = 175;
constexpr double kCardFrameWidth = 7;
constexpr double kCardPadding = 13;  // From the cut to the contents.
constexpr double kCardHeadingHeight = 32;
constexpr double kCardFooterLineHeight = 10;
constexpr int kMaxBackTextSize = 11;
constexpr int kMinBackTextSize = 5;

std::string describe_difficulty(const StyledCard& card) {
  const std::optional<PuzzleResult>& result = card.card.result;
  if (!result) return card.tier.name;
  const char* const absence = result->solvable.has_value() ? "Unsolvable" : "No goal";
  return fmt::format(
      "{}{}{}", card.tier.name, card.tier.name.empty() ? "" : " · ",
      result->optimal_moves ? format_move_quantity(*result->optimal_moves) : absence);
}

std::string describe_task(const Puzzle& puzzle) {
  if (puzzle.goals.empty()) return "";
  if (puzzle.goals.size() > 1) return "Reach any one of the goals.";
  if (!has_single_placement_goal(puzzle)) return "Reach the goal.";
  const PieceClass& target = puzzle.classes[puzzle.goals[0].placements[0].class_index];
  return fmt::format("Bring {} to the {}.",
                     target.pieces.size() == 1 ? target.pieces[0].label : "a red piece",
                     find_board_exits(puzzle).empty() ? "dashed outline" : "exit");
}

std::vector<std::string_view> describe_move_rules(const Puzzle& puzzle) {
  // Indexed by Metric.
  constexpr std::array kRules{
      "A move takes one piece one cell.", "A move slides one piece in a straight line.",
      "A move slides one piece along any path.", "A move slides one piece in a straight line,"};
  std::vector<std::string_view> lines{kRules.at(static_cast<std::size_t>(puzzle.metric))};
  if (puzzle.metric == Metric::kPush) lines.emplace_back("with the pieces that it pushes.");
  if (puzzle.can_carry) lines.emplace_back("A piece can carry pieces that it encloses.");
  if (!puzzle.thin_walls.empty()) lines.emplace_back("No piece crosses a thick line.");
  if (!list_classes_with_stops(puzzle).empty())
    lines.emplace_back("Dots show where a label may stop.");
  return lines;
}

Box expand_box(const Box& box, double margin) {
  return {box.x - margin, box.y - margin, box.width + 2 * margin, box.height + 2 * margin};
}

// Draws one side of a card. For its lifetime, the canvas has the coordinates of the card.
class CardSide {
 public:
  CardSide(Canvas& canvas, const StyledCard& card, const Box& trim_box, double bleed)
      : canvas_(canvas), card_(card) {
    canvas.draw_path({trace_box(expand_box(trim_box, bleed))}, {.fill = card.tier.color});
    const double scale =
        std::min(1.0, std::min(trim_box.width, trim_box.height) / kMinUnscaledCardSide);
    canvas.push_transform({trim_box.x, trim_box.y}, scale);
    content_ = expand_box({0, 0, trim_box.width / scale, trim_box.height / scale}, -kCardPadding);
  }
  CardSide(const CardSide&) = delete;
  CardSide& operator=(const CardSide&) = delete;
  ~CardSide() { canvas_.pop_transform(); }

  void draw_front() const {
    const Puzzle& puzzle = card_.card.puzzle;
    draw_heading();
    const std::vector<std::string_view> rules = describe_move_rules(puzzle);
    const double task_baseline =
        content_.height - static_cast<double>(rules.size()) * kCardFooterLineHeight;
    draw_line(task_baseline, describe_task(puzzle), {.size = 8});
    double baseline = task_baseline;
    for (const std::string_view rule : rules)
      draw_line(baseline += kCardFooterLineHeight, rule, {.size = 7, .color = kMutedTextColor});
    draw_boards({content_.x, content_.y + kCardHeadingHeight, content_.width,
                 task_baseline - kCardFooterLineHeight - kCardHeadingHeight});
  }

  void draw_plain_back() const {
    draw_line(content_.height / 2 + 8, std::to_string(card_.number), {.size = 48, .is_bold = true});
    draw_line(content_.height / 2 + 34, card_.tier.name, {.size = 16});
  }

  // Uses the largest text size at which all moves fit.
  void draw_solution_back() const {
    draw_heading();
    const std::vector<std::string> moves = card_.format_moves();
    if (moves.empty()) return;
    draw_line(content_.height, kNotationLegend, {.size = 7, .color = kMutedTextColor});
    const double free_height = content_.height - kCardHeadingHeight - kCardFooterLineHeight;
    for (int size = kMaxBackTextSize; size >= kMinBackTextSize; --size) {
      const TextStyle style{.size = static_cast<double>(size)};
      const std::vector<std::string> lines = wrap_words(canvas_, moves, style, content_.width);
      const double line_height = kLineSpacing * style.size;
      if (static_cast<double>(lines.size()) * line_height > free_height) continue;
      Point origin{content_.x, content_.y + kCardHeadingHeight};
      for (const std::string& line : lines) {
        origin.y += line_height;
        draw_scaled_text(canvas_, origin, line, style, content_.width);
      }
      return;
    }
    throw InputError(fmt::format(
        "the {} moves of {} do not fit its back; pass --backs plain or a larger --card-size",
        moves.size(), quote_text(card_.card.puzzle.name)));
  }

 private:
  void draw_line(double baseline, std::string_view text, TextStyle style) const {
    style.anchor = TextAnchor::kMiddle;
    draw_elided_text(canvas_, {content_.x + content_.width / 2, content_.y + baseline}, text, style,
                     content_.width);
  }

  // Also clears the area inside the frame.
  void draw_heading() const {
    canvas_.draw_path({trace_box(expand_box(content_, kCardPadding - kCardFrameWidth))},
                      {.fill = 0xffffff});
    draw_line(11, card_.format_title(), {.is_bold = true});
    draw_line(26, describe_difficulty(card_), {.size = 10});
  }

  // Centers the start in `box`, with the goals unless the start's own board shows them.
  void draw_boards(const Box& box) const {
    const Puzzle& puzzle = card_.card.puzzle;
    const std::vector<Panel> panels =
        list_start_panels(puzzle, /*includes_goals=*/!has_single_placement_goal(puzzle));
    const PanelLayout layout = plan_panel_layout(puzzle, panels.size(),
                                                 {.width = box.width,
                                                  .height = box.height,
                                                  .max_cell_size = 40,
                                                  .has_captions = panels.size() > 1});
    draw_panels(canvas_, puzzle, panels, layout,
                {box.x + (box.width - layout.get_width()) / 2,
                 box.y + (box.height - layout.get_height(panels.size())) / 2},
                card_.piece_colors);
  }

  Canvas& canvas_;
  const StyledCard& card_;
  Box content_;
};

}  // namespace

std::string StyledCard::format_title() const {
  std::string name = card.puzzle.name;
  // `generate` ends a name with the move count, which a card and its solution state themselves.
  if (card.result && card.result->optimal_moves) {
    const std::string suffix = fmt::format(", {} moves", *card.result->optimal_moves);
    if (name.ends_with(suffix)) name.resize(name.size() - suffix.size());
  }
  if (name.ends_with(fmt::format(" {}", number))) return name;
  return fmt::format("{}. {}", number, name);
}

std::vector<std::string> StyledCard::format_moves() const {
  std::vector<std::string> moves;
  if (!card.result || !card.result->solution) return moves;
  moves.reserve(card.result->solution->size());
  for (const Move& move : *card.result->solution)
    moves.push_back(format_card_move(card.puzzle, move));
  return moves;
}

void draw_card_front(Canvas& canvas, const StyledCard& card, const Box& trim_box, double bleed) {
  CardSide(canvas, card, trim_box, bleed).draw_front();
}

void draw_card_back(Canvas& canvas, const StyledCard& card, CardBack back, const Box& trim_box,
                    double bleed) {
  const CardSide side(canvas, card, trim_box, bleed);
  if (back == CardBack::kPlain) return side.draw_plain_back();
  side.draw_solution_back();
}

}  // namespace neroli

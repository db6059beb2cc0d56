#include "render/booklet.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "puzzle/diagnostic.h"
#include "render/board_style.h"
#include "render/panels.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

// Lengths are in points.
constexpr double kPaperMargin = 40;
constexpr double kCardPadding = 12;
constexpr double kCardHeadingHeight = 32;
constexpr double kCardFooterHeight = 22;
constexpr double kSolutionHeadingHeight = 20;
constexpr double kSolutionGap = 14;
constexpr int kMaxSmallCardSide = 12;  // In cells.
constexpr std::size_t kMaxSmallCardGoalCount = 5;
constexpr std::size_t kMaxCardGoalCount = 200;
constexpr int kMaxPageCount = 2000;

std::string describe_difficulty(const PuzzleResult& result) {
  if (!result.optimal_moves) return result.solvable.has_value() ? "Unsolvable" : "No goal";
  constexpr std::array kLevels{"Beginner", "Intermediate", "Advanced", "Expert", "Master"};
  constexpr std::uint64_t kMovesPerLevel = 10;
  const std::uint64_t level = std::min(*result.optimal_moves / kMovesPerLevel, kLevels.size() - 1);
  return fmt::format("{} · {}", kLevels.at(level), format_move_quantity(*result.optimal_moves));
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

std::string_view describe_metric(Metric metric) {
  // Indexed by Metric.
  constexpr std::array kRules{
      "A move takes one piece one cell.", "A move slides one piece in a straight line.",
      "A move slides one piece along any path.",
      "A move slides one piece in a straight line, with the pieces that it pushes."};
  return kRules.at(static_cast<std::size_t>(metric));
}

class BookletWriter {
 public:
  explicit BookletWriter(const PdfOptions& options)
      : canvas_(create_pdf_canvas(options)),
        content_{kPaperMargin, kPaperMargin, options.paper.width - 2 * kPaperMargin,
                 options.paper.height - 2 * kPaperMargin} {}

  PdfDocument write_booklet(std::span<const BookletCard> cards) && {
    write_cards(cards);
    for (std::size_t index = 0; index < cards.size(); ++index) {
      const auto& [puzzle, result] = cards[index];
      if (result && result->solution) write_solution(index + 1, puzzle, *result->solution);
    }
    return canvas_->finish_document();
  }

 private:
  void start_page(std::string_view section) {
    if (++page_count_ > kMaxPageCount) {
      throw InputError(fmt::format("the booklet exceeds the limit of {} pages", kMaxPageCount));
    }
    canvas_->add_page();
    canvas_->draw_text(
        {content_.x + content_.width / 2, content_.y + content_.height + kPaperMargin / 3},
        fmt::format("{} · page {}", section, page_count_),
        {.size = 8, .color = kMutedTextColor, .anchor = TextAnchor::kMiddle});
  }

  // All cards have one size: six fit a page, or one if any has a large board or many goals.
  void write_cards(std::span<const BookletCard> cards) {
    const bool are_small = std::ranges::all_of(cards, [](const BookletCard& card) {
      return std::max(card.puzzle.row_count, card.puzzle.column_count) <= kMaxSmallCardSide &&
             card.puzzle.goals.size() <= kMaxSmallCardGoalCount;
    });
    const int column_count = are_small ? 2 : 1;
    const int row_count = are_small ? 3 : 1;
    const double width = content_.width / column_count;
    const double height = content_.height / row_count;
    for (int index = 0; index < std::ssize(cards); ++index) {
      const int row = index / column_count % row_count;
      const int column = index % column_count;
      if (row == 0 && column == 0) start_page("Cards");
      draw_card(index + 1, cards[index],
                {content_.x + column * width, content_.y + row * height, width, height});
    }
  }

  void draw_card(int number, const BookletCard& card, const Box& outline) {
    canvas_->draw_path({trace_box(outline)},
                       {.fill = 0xffffff, .stroke = 0xaaaaaa, .stroke_width = 0.5});
    const Box box{outline.x + kCardPadding, outline.y + kCardPadding,
                  outline.width - 2 * kCardPadding, outline.height - 2 * kCardPadding};
    const auto draw_line = [&](double baseline, std::string_view text, TextStyle style) {
      style.anchor = TextAnchor::kMiddle;
      draw_elided_text(*canvas_, {box.x + box.width / 2, box.y + baseline}, text, style, box.width);
    };
    draw_line(11, fmt::format("{}. {}", number, card.puzzle.name), {.is_bold = true});
    if (card.result) draw_line(26, describe_difficulty(*card.result), {.size = 10});
    draw_line(box.height - 10, describe_task(card.puzzle), {.size = 8});
    draw_line(box.height, describe_metric(card.puzzle.metric),
              {.size = 8, .color = kMutedTextColor});
    draw_card_boards(card.puzzle, {box.x, box.y + kCardHeadingHeight, box.width,
                                   box.height - kCardHeadingHeight - kCardFooterHeight});
  }

  // Centers the start in `box`, with the goals unless the start's own board shows them.
  void draw_card_boards(const Puzzle& puzzle, const Box& box) {
    const std::vector<Panel> panels =
        list_start_panels(puzzle, /*includes_goals=*/!has_single_placement_goal(puzzle));
    const PanelLayout layout = plan_panel_layout(puzzle, panels.size(),
                                                 {.width = box.width,
                                                  .height = box.height,
                                                  .max_cell_size = 40,
                                                  .has_captions = panels.size() > 1});
    draw_panels(*canvas_, puzzle, panels, layout,
                {box.x + (box.width - layout.get_width()) / 2,
                 box.y + (box.height - layout.get_height(panels.size())) / 2});
  }

  // Starts a page of solutions unless `height` remains on the current one.
  void require_height(double height) {
    if (height <= free_height_) return;
    start_page("Solutions");
    free_height_ = content_.height;
  }

  // Returns the top of the next `height` points.
  double allocate_height(double height) {
    require_height(height);
    free_height_ -= height;
    return content_.y + content_.height - free_height_ - height;
  }

  // Only a solution that is longer than a page is split, and only between rows.
  void write_solution(std::size_t number, const Puzzle& puzzle, std::span<const Move> solution) {
    const std::vector<Panel> panels = list_solution_panels(puzzle, solution);
    const PanelLayout layout =
        plan_panel_layout(puzzle, panels.size(),
                          {.width = content_.width,
                           .height = content_.height / 2 - kSolutionHeadingHeight - kSolutionGap,
                           .min_cell_size = 9.5,
                           .max_cell_size = 12});
    require_height(
        std::min(kSolutionHeadingHeight + layout.get_height(panels.size()), content_.height));
    const double baseline = allocate_height(kSolutionHeadingHeight) + 12;
    draw_elided_text(*canvas_, {content_.x, baseline}, fmt::format("{}. {}", number, puzzle.name),
                     {.is_bold = true}, 0.8 * content_.width);
    canvas_->draw_text({content_.x + content_.width, baseline},
                       format_move_quantity(solution.size()),
                       {.size = 10, .anchor = TextAnchor::kEnd});
    for (std::size_t index = 0; index < panels.size(); index += layout.column_count) {
      const std::size_t panel_count = std::min(layout.column_count, panels.size() - index);
      draw_panels(*canvas_, puzzle, std::span(panels).subspan(index, panel_count), layout,
                  {content_.x, allocate_height(layout.panel_height)});
    }
    free_height_ -= kSolutionGap;
  }

  std::unique_ptr<PdfCanvas> canvas_;
  Box content_;
  int page_count_ = 0;
  double free_height_ = 0;  // On the current page, for solutions.
};

}  // namespace

void check_card_goals(const Puzzle& puzzle) {
  if (puzzle.goals.size() <= kMaxCardGoalCount) return;
  throw InputError(fmt::format("{} has {} goals, and a card shows at most {}; render it as SVG",
                               quote_text(puzzle.name), puzzle.goals.size(), kMaxCardGoalCount));
}

PdfDocument render_booklet(std::span<const BookletCard> cards, const PdfOptions& options) {
  for (const BookletCard& card : cards) check_card_goals(card.puzzle);
  return BookletWriter(options).write_booklet(cards);
}

}  // namespace neroli

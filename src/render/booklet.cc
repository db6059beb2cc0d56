#include "render/booklet.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "puzzle/diagnostic.h"
#include "render/card_drawing.h"
#include "render/card_sheet.h"
#include "render/panels.h"
#include "render/piece_colors.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

// Lengths are in points.
constexpr double kPaperMargin = 40;
constexpr double kSolutionHeadingHeight = 20;
constexpr double kSolutionGap = 14;
constexpr int kMaxSmallCardSide = 12;  // In cells.
constexpr std::size_t kMaxSmallCardPanelCount = 6;
constexpr std::size_t kMaxCardGoalCount = 200;
constexpr int kMaxPageCount = 2000;

Box get_content_box(PaperSize paper) {
  return {kPaperMargin, kPaperMargin, paper.width - 2 * kPaperMargin,
          paper.height - 2 * kPaperMargin};
}

// Without a card_size, six cards fill a page, or one if any has a large board or many panels.
CardSheet choose_card_sheet(std::span<const BookletCard> cards, const BookletOptions& options) {
  const PaperSize paper = options.pdf.paper;
  if (options.card_size) return plan_card_sheet(paper, *options.card_size, options.bleed);
  const bool are_small = std::ranges::all_of(cards, [](const BookletCard& card) {
    return std::max(card.puzzle.row_count, card.puzzle.column_count) <= kMaxSmallCardSide &&
           count_start_panels(card.puzzle) <= kMaxSmallCardPanelCount;
  });
  const Box content = get_content_box(paper);
  if (!are_small) return {paper, {content.width, content.height}};
  return {paper, {content.width / 2, content.height / 3}, /*bleed=*/0, 2, 3};
}

std::vector<StyledCard> style_cards(std::span<const BookletCard> cards,
                                    const BookletOptions& options) {
  const std::vector<CardTier> tiers = assign_card_tiers(cards, options.tier_names);
  std::vector<PieceColors> piece_colors(cards.size());
  if (options.color_scheme == ColorScheme::kByPiece) {
    std::vector<const Puzzle*> puzzles(cards.size());
    std::ranges::transform(cards, puzzles.begin(),
                           [](const BookletCard& card) { return &card.puzzle; });
    piece_colors = choose_piece_colors(
        puzzles, std::ranges::any_of(cards, &BookletCard::has_positional_labels));
  }
  std::vector<StyledCard> styled_cards;
  styled_cards.reserve(cards.size());
  for (std::size_t index = 0; index < cards.size(); ++index)
    styled_cards.push_back({cards[index], index + 1, tiers[index], std::move(piece_colors[index])});
  return styled_cards;
}

class BookletWriter {
 public:
  explicit BookletWriter(const BookletOptions& options)
      : options_(options),
        canvas_(create_pdf_canvas(options.pdf)),
        content_(get_content_box(options.pdf.paper)) {}

  PdfDocument write_booklet(std::span<const StyledCard> cards, const CardSheet& sheet) && {
    for (std::size_t index = 0; index < cards.size(); index += sheet.get_card_count()) {
      const auto sheet_cards =
          cards.subspan(index, std::min(sheet.get_card_count(), cards.size() - index));
      write_card_page(sheet_cards, sheet, /*is_back=*/false);
      if (options_.card_back != CardBack::kNone)
        write_card_page(sheet_cards, sheet, /*is_back=*/true);
    }
    for (const StyledCard& card : cards) {
      const std::optional<PuzzleResult>& result = card.card.result;
      if (!result || !result->solution) continue;
      if (options_.solution_style == SolutionStyle::kDiagrams)
        write_solution_diagrams(card, *result->solution);
      if (options_.solution_style == SolutionStyle::kText) write_solution_text(card);
    }
    return canvas_->finish_document();
  }

 private:
  void start_page() {
    if (++page_count_ > kMaxPageCount) {
      throw InputError(fmt::format("the booklet exceeds the limit of {} pages", kMaxPageCount));
    }
    canvas_->add_page();
  }

  void draw_footer(std::string_view section) {
    canvas_->draw_text(
        {content_.x + content_.width / 2, content_.y + content_.height + kPaperMargin / 3},
        fmt::format("{} · page {}", section, page_count_),
        {.size = 8, .color = kMutedTextColor, .anchor = TextAnchor::kMiddle});
  }

  void write_card_page(std::span<const StyledCard> cards, const CardSheet& sheet, bool is_back) {
    start_page();
    std::vector<Polyline> outlines;
    for (std::size_t index = 0; index < cards.size(); ++index) {
      const Box trim_box = sheet.get_trim_box(index, is_back);
      if (is_back) {
        draw_card_back(*canvas_, cards[index], options_.card_back, trim_box, sheet.bleed);
      } else {
        draw_card_front(*canvas_, cards[index], trim_box, sheet.bleed);
      }
      Polyline& outline = outlines.emplace_back(trace_box(trim_box));
      outline.push_back(outline.front());
    }
    if (options_.card_size) {
      canvas_->draw_path(sheet.trace_crop_marks(), {.stroke = 0x000000, .stroke_width = 0.25});
      return;
    }
    if (!is_back) canvas_->draw_path(outlines, {.stroke = kMutedTextColor, .stroke_width = 0.5});
    draw_footer(is_back ? "Backs" : "Cards");
  }

  // Starts a page of solutions unless `height` remains on the current one.
  void require_height(double height) {
    if (height <= free_height_) return;
    start_page();
    draw_footer(options_.solution_style == SolutionStyle::kText
                    ? fmt::format("Solutions · {}", kNotationLegend)
                    : "Solutions");
    free_height_ = content_.height;
  }

  // Returns the top of the next `height` points.
  double allocate_height(double height) {
    require_height(height);
    free_height_ -= height;
    return content_.y + content_.height - free_height_ - height;
  }

  // Only a solution that is longer than a page is split.
  void write_solution_heading(const StyledCard& card, std::size_t move_count, double body_height) {
    require_height(std::min(kSolutionHeadingHeight + body_height, content_.height));
    const double baseline = allocate_height(kSolutionHeadingHeight) + 12;
    draw_elided_text(*canvas_, {content_.x, baseline}, card.format_title(), {.is_bold = true},
                     0.8 * content_.width);
    canvas_->draw_text({content_.x + content_.width, baseline}, format_move_quantity(move_count),
                       {.size = 10, .anchor = TextAnchor::kEnd});
  }

  void write_solution_diagrams(const StyledCard& card, std::span<const Move> solution) {
    const Puzzle& puzzle = card.card.puzzle;
    const std::vector<Panel> panels = list_solution_panels(puzzle, solution);
    const PanelLayout layout =
        plan_panel_layout(puzzle, panels.size(),
                          {.width = content_.width,
                           .height = content_.height / 2 - kSolutionHeadingHeight - kSolutionGap,
                           .min_cell_size = 9.5,
                           .max_cell_size = 12});
    write_solution_heading(card, solution.size(), layout.get_height(panels.size()));
    for (std::size_t index = 0; index < panels.size(); index += layout.column_count) {
      const std::size_t panel_count = std::min(layout.column_count, panels.size() - index);
      draw_panels(*canvas_, puzzle, std::span(panels).subspan(index, panel_count), layout,
                  {content_.x, allocate_height(layout.panel_height)}, card.piece_colors);
    }
    free_height_ -= kSolutionGap;
  }

  void write_solution_text(const StyledCard& card) {
    constexpr TextStyle kStyle{.size = 9};
    constexpr double kLineHeight = kLineSpacing * kStyle.size;
    const std::vector<std::string> moves = card.format_moves();
    const std::vector<std::string> lines = wrap_words(*canvas_, moves, kStyle, content_.width);
    write_solution_heading(card, moves.size(), static_cast<double>(lines.size()) * kLineHeight);
    for (const std::string& line : lines) {
      draw_scaled_text(*canvas_, {content_.x, allocate_height(kLineHeight) + kStyle.size}, line,
                       kStyle, content_.width);
    }
    free_height_ -= kSolutionGap / 2;
  }

  const BookletOptions& options_;
  std::unique_ptr<PdfCanvas> canvas_;
  Box content_;
  int page_count_ = 0;
  double free_height_ = 0;  // On the current page, for solutions.
};

}  // namespace

void check_booklet(std::span<const BookletCard> cards, const BookletOptions& options) {
  for (const BookletCard& card : cards) {
    const Puzzle& puzzle = card.puzzle;
    if (puzzle.goals.size() <= kMaxCardGoalCount) continue;
    throw InputError(fmt::format("{} has {} goals, and a card shows at most {}; render it as SVG",
                                 quote_text(puzzle.name), puzzle.goals.size(), kMaxCardGoalCount));
  }
  choose_card_sheet(cards, options);
}

PdfDocument render_booklet(std::span<const BookletCard> cards, const BookletOptions& options) {
  check_booklet(cards, options);
  return BookletWriter(options).write_booklet(style_cards(cards, options),
                                              choose_card_sheet(cards, options));
}

}  // namespace neroli

#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "render/canvas.h"

namespace neroli {

// In points.
struct PaperSize {
  double width = 0;
  double height = 0;
};

inline constexpr PaperSize kA4Paper{595.276, 841.89};
inline constexpr PaperSize kLetterPaper{612, 792};

struct PdfOptions {
  PaperSize paper = kA4Paper;
  std::filesystem::path font_file{};  // A TrueType font to embed. Empty: DejaVu Sans.
};

struct PdfDocument {
  std::string bytes;
  std::string missing_characters;  // UTF-8: those that the font lacks, and that are drawn as "?".
};

// A PDF document. Lengths are points from the top left corner of the current page.
class PdfCanvas : public Canvas {
 public:
  // Must precede the first drawing operation. Precondition: no transform is pushed.
  virtual void add_page() = 0;

  // Throws std::runtime_error if the library has reported an error.
  [[nodiscard]] virtual PdfDocument finish_document() = 0;
};

// Throws InputError if the font cannot be used, and std::runtime_error if libharu is not installed.
[[nodiscard]] std::unique_ptr<PdfCanvas> create_pdf_canvas(const PdfOptions& options);

}  // namespace neroli

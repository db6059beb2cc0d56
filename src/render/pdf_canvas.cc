#include "render/pdf_canvas.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <hpdf.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <span>
#include <stdexcept>
#include <utility>

#include "base/errors.h"
#include "render/text_drawing.h"

// Evaluates to a function of libharu, which is loaded at its first use. Debian has no archive of
// it, and a node must start on a machine that lacks it (journal/booklet.md).
#define NEROLI_HARU(name)                                                                   \
  [] {                                                                                      \
    static const auto kFunction = load_haru_function<decltype(HPDF_##name)>("HPDF_" #name); \
    return kFunction;                                                                       \
  }()

namespace neroli {
namespace {

template <typename Function>
Function* load_haru_function(const char* name) {
  void* const library = dlopen(NEROLI_HARU_LIBRARY, RTLD_NOW);
  void* const symbol = library == nullptr ? nullptr : dlsym(library, name);
  if (symbol == nullptr) {
    throw std::runtime_error("cannot load " NEROLI_HARU_LIBRARY ": install libharu to write a PDF");
  }
  return reinterpret_cast<Function*>(symbol);
}

HPDF_REAL get_color_channel(Color color, unsigned shift) {
  return static_cast<HPDF_REAL>((color >> shift) & 0xffU) / 0xff;
}

// Returns a ToUnicode CMap for text whose two-byte codes are its code points.
std::string format_identity_cmap() {
  std::string cmap =
      "/CIDInit /ProcSet findresource begin 12 dict begin begincmap\n"
      "/CMapName /Adobe-Identity-UCS def /CMapType 2 def\n"
      "1 begincodespacerange <0000> <FFFF> endcodespacerange\n";
  for (int high_byte = 0; high_byte <= 0xff; ++high_byte) {
    cmap +=
        fmt::format("1 beginbfrange <{0:02X}00> <{0:02X}FF> <{0:02X}00> endbfrange\n", high_byte);
  }
  return cmap + "endcmap CMapName currentdict /CMap defineresource pop end end\n";
}

// Reads an entry of a TrueType `glyf` table. Returns no glyph ID unless it is a composite.
std::vector<std::size_t> read_glyph_components(std::istream& file) {
  constexpr unsigned kHasWordArguments = 0x01;
  constexpr unsigned kHasScale = 0x08;
  constexpr unsigned kHasNextComponent = 0x20;
  constexpr unsigned kHasTwoScales = 0x40;
  constexpr unsigned kHasMatrix = 0x80;
  const auto read_word = [&file] {
    const auto high_byte = static_cast<unsigned>(file.get());
    return (high_byte << 8U) | static_cast<unsigned>(file.get());
  };
  const bool is_composite = read_word() >= 0x8000;  // A negative count of contours.
  file.ignore(8);                                   // The bounding box.
  std::vector<std::size_t> component_ids;
  for (bool has_next = is_composite; has_next && file;) {
    const unsigned flags = read_word();
    component_ids.push_back(read_word());
    file.ignore((flags & kHasWordArguments) != 0 ? 4 : 2);
    if ((flags & kHasScale) != 0) file.ignore(2);
    if ((flags & kHasTwoScales) != 0) file.ignore(4);
    if ((flags & kHasMatrix) != 0) file.ignore(8);
    has_next = (flags & kHasNextComponent) != 0;
  }
  return component_ids;
}

class HaruCanvas final : public PdfCanvas {
 public:
  explicit HaruCanvas(const PdfOptions& options)
      : paper_(options.paper),
        font_path_(options.font_file.empty() ? NEROLI_DEFAULT_FONT : options.font_file),
        document_(NEROLI_HARU(New)(nullptr, nullptr), NEROLI_HARU(Free)) {
    if (!document_) throw std::bad_alloc();
    NEROLI_HARU(SetCompressionMode)(document_.get(), HPDF_COMP_ALL);
    NEROLI_HARU(UseUTFEncodings)(document_.get());
    const char* path = font_path_.c_str();
    const char* name = NEROLI_HARU(LoadTTFontFromFile)(document_.get(), path, HPDF_TRUE);
    if (name != nullptr) font_ = NEROLI_HARU(GetFont)(document_.get(), name, "UTF-8");
    if (font_ == nullptr) {
      throw InputError(fmt::format("{}: not a readable TrueType font that allows embedding", path));
    }
    font_definition_ = NEROLI_HARU(GetFontDef)(document_.get(), name);
    replace_unicode_map();
  }

  void add_page() override {
    page_ = NEROLI_HARU(AddPage)(document_.get());
    check_document();
    call_on_page(NEROLI_HARU(Page_SetWidth), paper_.width);
    call_on_page(NEROLI_HARU(Page_SetHeight), paper_.height);
    call_on_page(NEROLI_HARU(Page_Concat), 1, 0, 0, -1, 0, paper_.height);
    NEROLI_HARU(Page_SetLineJoin)(page_, HPDF_ROUND_JOIN);
    NEROLI_HARU(Page_SetLineCap)(page_, HPDF_ROUND_END);
  }

  void draw_path(const std::vector<Polyline>& polylines, const PathStyle& style) override {
    if (polylines.empty()) return;
    apply_style(style);
    for (const Polyline& polyline : polylines) {
      for (const Point& point : polyline) {
        call_on_page(
            &point == polyline.data() ? NEROLI_HARU(Page_MoveTo) : NEROLI_HARU(Page_LineTo),
            point.x, point.y);
      }
      if (style.fill) call_on_page(NEROLI_HARU(Page_ClosePath));
    }
    if (style.fill && style.stroke) {
      call_on_page(NEROLI_HARU(Page_FillStroke));
    } else {
      call_on_page(style.fill ? NEROLI_HARU(Page_Fill) : NEROLI_HARU(Page_Stroke));
    }
  }

  void draw_text(Point origin, std::string_view text, const TextStyle& style) override {
    // Measuring also adds the glyphs to the embedded subset of the font.
    const double width = measure_text_width(text, style);
    if (style.anchor == TextAnchor::kMiddle) origin.x -= width / 2;
    if (style.anchor == TextAnchor::kEnd) origin.x -= width;
    // Bold text is stroked, so that one font file suffices.
    apply_style({.fill = style.color,
                 .stroke = style.is_bold ? std::optional(style.color) : std::nullopt,
                 .stroke_width = style.size / 25});
    call_on_page(NEROLI_HARU(Page_BeginText));
    NEROLI_HARU(Page_SetTextRenderingMode)(page_,
                                           style.is_bold ? HPDF_FILL_THEN_STROKE : HPDF_FILL);
    NEROLI_HARU(Page_SetFontAndSize)(page_, font_, static_cast<HPDF_REAL>(style.size));
    call_on_page(NEROLI_HARU(Page_SetTextMatrix), 1, 0, 0, -1, origin.x, origin.y);
    NEROLI_HARU(Page_ShowText)(page_, encode_code_points(map_to_font(text)).c_str());
    call_on_page(NEROLI_HARU(Page_EndText));
  }

  double measure_text_width(std::string_view text, const TextStyle& style) override {
    double width = 0;  // In thousandths of an em.
    for (const char32_t code : map_to_font(text)) {
      width += NEROLI_HARU(TTFontDef_GetCharWidth)(font_definition_, code);
    }
    return width * style.size / 1000;
  }

  void push_transform(Point origin, double scale) override {
    call_on_page(NEROLI_HARU(Page_GSave));
    call_on_page(NEROLI_HARU(Page_Concat), scale, 0, 0, scale, origin.x, origin.y);
  }

  void pop_transform() override { call_on_page(NEROLI_HARU(Page_GRestore)); }

  PdfDocument finish_document() override {
    check_document();
    embed_glyph_components();
    NEROLI_HARU(SaveToStream)(document_.get());
    HPDF_UINT32 byte_count = NEROLI_HARU(GetStreamSize)(document_.get());
    std::string bytes(byte_count, '\0');
    auto* const buffer = reinterpret_cast<HPDF_BYTE*>(bytes.data());
    NEROLI_HARU(ReadFromStream)(document_.get(), buffer, &byte_count);
    check_document();
    return {std::move(bytes), encode_code_points({missing_codes_.begin(), missing_codes_.end()})};
  }

 private:
  void call_on_page(auto function, auto... numbers) {
    function(page_, static_cast<HPDF_REAL>(numbers)...);
  }

  // libharu keeps an error until it is reset, so one check covers all earlier calls.
  void check_document() const {
    if (const HPDF_STATUS status = NEROLI_HARU(GetError)(document_.get())) {
      throw std::runtime_error(fmt::format("libharu failed with status={:#x}", status));
    }
  }

  // The map that libharu 2.3 writes is invalid, so the text could not be searched or copied.
  void replace_unicode_map() {
    HPDF_Stream stream = static_cast<HPDF_FontAttr>(font_->attr)->cmap_stream->stream;
    NEROLI_HARU(MemStream_FreeData)(stream);
    NEROLI_HARU(Stream_WriteStr)(stream, format_identity_cmap().c_str());
  }

  // libharu 2.3 embeds the components of a composite glyph, but not those of a component.
  void embed_glyph_components() {
    const auto& font = *static_cast<HPDF_TTFontDefAttr>(font_definition_->attr);
    const std::span is_embedded(font.glyph_tbl.flgs, font.num_glyphs);
    std::vector<std::size_t> glyph_ids;
    for (std::size_t id = 0; id < is_embedded.size(); ++id) {
      if (is_embedded[id] != 0) glyph_ids.push_back(id);
    }
    std::ifstream file(font_path_, std::ios::binary);
    const std::streamoff offset_scale = font.header.index_to_loc_format == 0 ? 2 : 1;
    while (!glyph_ids.empty()) {
      const std::size_t id = glyph_ids.back();
      glyph_ids.pop_back();
      if (font.glyph_tbl.offsets[id] == font.glyph_tbl.offsets[id + 1]) continue;
      file.seekg(font.glyph_tbl.base_offset + (font.glyph_tbl.offsets[id] * offset_scale));
      for (const std::size_t component_id : read_glyph_components(file)) {
        if (component_id < is_embedded.size() && std::exchange(is_embedded[component_id], 1) == 0) {
          glyph_ids.push_back(component_id);
        }
      }
    }
  }

  void apply_style(const PathStyle& style) {
    const auto set_color = [&](auto function, Color color) {
      function(page_, get_color_channel(color, 16), get_color_channel(color, 8),
               get_color_channel(color, 0));
    };
    if (style.fill) set_color(NEROLI_HARU(Page_SetRGBFill), *style.fill);
    if (!style.stroke) return;
    set_color(NEROLI_HARU(Page_SetRGBStroke), *style.stroke);
    call_on_page(NEROLI_HARU(Page_SetLineWidth), style.stroke_width);
    const auto dash_length = static_cast<HPDF_UINT16>(style.dash_length);
    const bool is_dashed = dash_length > 0;
    NEROLI_HARU(Page_SetDash)(page_, is_dashed ? &dash_length : nullptr, is_dashed ? 1 : 0, 0);
  }

  // Returns the code points of `text`, with "?" for each one that the font lacks.
  std::u32string map_to_font(std::string_view text) {
    std::u32string codes = decode_printable_text(text);
    for (char32_t& code : codes) {
      if (code <= 0xffff && NEROLI_HARU(TTFontDef_GetGlyphid)(font_definition_, code) != 0)
        continue;
      missing_codes_.insert(code);
      code = U'?';
    }
    return codes;
  }

  PaperSize paper_;
  std::filesystem::path font_path_;
  std::unique_ptr<std::remove_pointer_t<HPDF_Doc>, decltype(&HPDF_Free)> document_;
  // The document owns these three.
  HPDF_Font font_ = nullptr;
  HPDF_FontDef font_definition_ = nullptr;
  HPDF_Page page_ = nullptr;
  std::set<char32_t> missing_codes_;
};

}  // namespace

std::unique_ptr<PdfCanvas> create_pdf_canvas(const PdfOptions& options) {
  return std::make_unique<HaruCanvas>(options);
}

}  // namespace neroli

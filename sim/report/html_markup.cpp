#include "sim/report/html_markup.hpp"

#include <fmt/format.h>

namespace ras::sim {
namespace {

constexpr const char* style_sheet = R"(
body { font: 14px/1.45 system-ui, sans-serif; color: #1d2329; max-width: 1160px; margin: 24px auto;
       padding: 0 16px; }
h1 { font-size: 22px; margin-bottom: 2px; }
h2 { font-size: 16px; margin: 28px 0 8px; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 3px 22px 3px 0; text-align: left; vertical-align: top;
         border-bottom: 1px solid #e1e4e8; }
.abnormal { color: #b3261e; font-weight: 600; }
.charts { display: grid; grid-template-columns: repeat(auto-fill, minmax(min(480px, 100%), 1fr));
          gap: 12px 24px; }
figure { margin: 0; break-inside: avoid; }
figcaption { font-weight: 600; }
svg text { font-size: 11px; fill: #4b555f; }
.grid { stroke: #e1e4e8; }
.limit { stroke: #b3261e; stroke-dasharray: 5 3; }
.primary { fill: #23527c; }
.secondary { fill: #c3cad1; }
polyline { fill: none; stroke: #23527c; stroke-width: 1.5; }
.secondary polyline { stroke: #98a2ab; }
)";

}  // namespace

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_special = std::string_view("<>&\"'").find(character) != std::string_view::npos;
    escaped += is_special ? fmt::format("&#{};", int{character}) : std::string{character};
  }
  return escaped;
}

std::string start_page(std::string_view title) {
  return fmt::format(
      R"(<!DOCTYPE html><html lang="en"><meta charset="utf-8">)"
      R"(<meta name="viewport" content="width=device-width"><title>{}</title><style>{}</style>)",
      title, style_sheet);
}

std::string render_table(std::string_view title, const HtmlRow& header,
                         const std::vector<HtmlRow>& rows) {
  std::string markup =
      fmt::format("<h2>{}</h2><table><tr><th>{}", title, fmt::join(header, "<th>"));
  for (const HtmlRow& row : rows) {
    markup += fmt::format("\n<tr><td>{}", fmt::join(row, "<td>"));
  }
  return rows.empty() ? "" : markup + "</table>\n";
}

}  // namespace ras::sim

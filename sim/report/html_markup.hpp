#pragma once

// The parts of a self-contained report. Every parameter is markup, except that of escape_html.

#include <string>
#include <vector>

namespace ras::sim {

using HtmlRow = std::vector<std::string>;

std::string escape_html(std::string_view text);
/// Everything before the page's content, with the styles of its tables and charts.
std::string start_page(std::string_view title);
/// With its heading; empty if there are no rows.
std::string render_table(std::string_view title, const HtmlRow& header,
                         const std::vector<HtmlRow>& rows);

}  // namespace ras::sim

#pragma once

#include <string>
#include <vector>

namespace ras::sim {

struct ChartPoint {
  double x = 0;
  double y = 0;
};

struct ChartSeries {
  enum class Style : std::uint8_t { line, dots, bars };

  Style style = Style::line;
  /// In ascending order of x. Bars are evenly spaced, and start at their x.
  std::vector<ChartPoint> points;
  /// A secondary series is drawn in grey.
  bool is_secondary = false;
};

/// A labelled line at one value of an axis. Without a label, it only extends the axis.
struct ChartLimit {
  double value = 0;
  std::string label;
  bool is_vertical = false;
};

/// The labels are markup: escape any text that comes from a record.
struct Chart {
  std::string title;
  std::string x_label;
  std::vector<ChartSeries> series;
  ChartLimit limit;
  /// The axes include these points as well as the data and the limit.
  std::vector<ChartPoint> extent;
};

/// An HTML figure with an inline SVG, styled by the classes in html_markup.cpp.
std::string render_chart(const Chart& chart);

}  // namespace ras::sim

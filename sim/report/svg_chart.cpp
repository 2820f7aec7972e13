#include "sim/report/svg_chart.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <span>

namespace ras::sim {
namespace {

constexpr double width_px = 560;
constexpr double height_px = 250;
constexpr double left_px = 52;
constexpr double right_px = width_px - 16;
constexpr double top_px = 14;
constexpr double bottom_px = height_px - 40;
constexpr double max_tick_count = 7;

/// Maps a range, widened to whole ticks of 1, 2 or 5 times a power of ten, to pixels.
class Axis {
 public:
  Axis(const std::vector<double>& values, double start_px, double end_px)
      : start_px_(start_px), end_px_(end_px) {
    auto [low, high] =
        values.empty() ? std::ranges::minmax({0.0, 1.0}) : std::ranges::minmax(values);
    high = high > low ? high : low + 1;
    const double decade = std::pow(10, std::floor(std::log10((high - low) / max_tick_count)));
    for (const double multiple : {10, 5, 2, 1}) {
      step_ = (high - low) / (multiple * decade) <= max_tick_count ? multiple * decade : step_;
    }
    first_tick_ = std::lround(std::floor(low / step_));
    last_tick_ = std::lround(std::ceil(high / step_));
  }

  double to_pixels(double value) const {
    return std::lerp(start_px_, end_px_,
                     (value / step_ - static_cast<double>(first_tick_)) /
                         static_cast<double>(last_tick_ - first_tick_));
  }

  std::vector<double> list_ticks() const {
    std::vector<double> ticks;
    for (long tick = first_tick_; tick <= last_tick_; ++tick) {
      ticks.push_back(static_cast<double>(tick) * step_);
    }
    return ticks;
  }

 private:
  double start_px_;
  double end_px_;
  double step_ = 1;
  long first_tick_ = 0;
  long last_tick_ = 1;
};

std::string draw_line(const char* style, double x1, double y1, double x2, double y2) {
  return fmt::format(R"(<path class="{}" d="M{:.1f} {:.1f}L{:.1f} {:.1f}"/>)", style, x1, y1, x2,
                     y2);
}

std::string draw_text(const char* anchor, double x, double y, const std::string& text) {
  return fmt::format(R"(<text text-anchor="{}" x="{:.1f}" y="{:.1f}">{}</text>)", anchor, x, y,
                     text);
}

/// Keeps the lowest and the highest point of each pixel column, so that no extreme is lost.
std::string draw_polyline(std::span<const ChartPoint> points, const Axis& x, const Axis& y) {
  std::string coordinates;
  const std::size_t bucket_size = 1 + points.size() / static_cast<std::size_t>(width_px);
  for (std::size_t start = 0; start < points.size(); start += bucket_size) {
    const auto bucket = points.subspan(start, std::min(bucket_size, points.size() - start));
    const auto [low, high] = std::ranges::minmax_element(bucket, {}, &ChartPoint::y);
    for (const auto point : {std::min(low, high), std::max(low, high)}) {
      coordinates += fmt::format("{:.1f},{:.1f} ", x.to_pixels(point->x), y.to_pixels(point->y));
    }
  }
  return fmt::format(R"(<polyline points="{}"/>)", coordinates);
}

std::string draw_series(const ChartSeries& series, const Axis& x, const Axis& y) {
  std::string shapes;
  if (series.style == ChartSeries::Style::line) {
    shapes = draw_polyline(series.points, x, y);
  }
  for (const ChartPoint& point : series.points) {
    const double x_px = x.to_pixels(point.x);
    const double y_px = y.to_pixels(point.y);
    if (series.style == ChartSeries::Style::dots) {
      shapes += fmt::format(R"(<circle cx="{:.1f}" cy="{:.1f}" r="{}"/>)", x_px, y_px,
                            series.is_secondary ? 4.5 : 2.5);
    } else if (series.style == ChartSeries::Style::bars && point.y > 0) {
      // A single late sample must stay visible beside thousands of timely ones.
      const double bar_height_px = std::max(bottom_px - y_px, 2.0);
      const double pitch_px = x.to_pixels(series.points.at(1).x) - x.to_pixels(series.points[0].x);
      shapes += fmt::format(R"(<rect x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"/>)", x_px,
                            bottom_px - bar_height_px, 0.85 * pitch_px, bar_height_px);
    }
  }
  return fmt::format(R"(<g class="{}">{}</g>)", series.is_secondary ? "secondary" : "primary",
                     shapes);
}

Axis make_axis(const Chart& chart, bool is_x) {
  std::vector<double> values;
  const auto include = [&](const std::vector<ChartPoint>& points) {
    for (const ChartPoint& point : points) {
      values.push_back(is_x ? point.x : point.y);
    }
  };
  include(chart.extent);
  for (const ChartSeries& series : chart.series) {
    include(series.points);
  }
  if (chart.limit.is_vertical == is_x) {
    values.push_back(chart.limit.value);
  }
  return is_x ? Axis(values, left_px, right_px) : Axis(values, bottom_px, top_px);
}

std::string draw_limit(const ChartLimit& limit, const Axis& x, const Axis& y) {
  if (limit.is_vertical) {
    const double x_px = x.to_pixels(limit.value);
    return draw_line("limit", x_px, top_px, x_px, bottom_px) +
           draw_text("start", x_px + 4, top_px + 12, limit.label);
  }
  const double y_px = y.to_pixels(limit.value);
  return draw_line("limit", left_px, y_px, right_px, y_px) +
         draw_text("end", right_px, y_px - 4, limit.label);
}

}  // namespace

std::string render_chart(const Chart& chart) {
  const Axis x = make_axis(chart, true);
  const Axis y = make_axis(chart, false);
  std::string body;
  for (const double tick : y.list_ticks()) {
    const double y_px = y.to_pixels(tick);
    body += draw_line("grid", left_px, y_px, right_px, y_px) +
            draw_text("end", left_px - 6, y_px + 4, fmt::format("{:g}", tick));
  }
  for (const double tick : x.list_ticks()) {
    body += draw_text("middle", x.to_pixels(tick), bottom_px + 16, fmt::format("{:g}", tick));
  }
  body += draw_text("middle", (left_px + right_px) / 2, height_px - 6, chart.x_label);
  for (const ChartSeries& series : chart.series) {
    body += draw_series(series, x, y);
  }
  return fmt::format(
      R"(<figure><figcaption>{0}</figcaption><svg role="img" aria-label="{0}" viewBox="0 0 {1} {2}">{3}{4}</svg></figure>)",
      chart.title, width_px, height_px, body,
      chart.limit.label.empty() ? "" : draw_limit(chart.limit, x, y));
}

}  // namespace ras::sim

#include "admin/rasctl/text_table.hpp"

#include <algorithm>
#include <cmath>

#include "base/time_format.hpp"

namespace ras::rasctl {
namespace {

std::size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xC0) != 0x80; });
}

bool is_numeric(std::string_view text) {
  return text.find_first_not_of("0123456789.-+") == std::string_view::npos;
}

}  // namespace

std::string format_value(const nlohmann::json& value) {
  if (value.is_string()) {
    // A name or a comment must not send escape sequences to the terminal.
    std::string text = value;
    std::ranges::replace_if(
        text, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
    return text;
  }
  if (value.is_array() && !value.empty()) {
    std::vector<std::string> elements;
    std::ranges::transform(value, std::back_inserter(elements), format_value);
    return fmt::format("{}", fmt::join(elements, ", "));
  }
  if (value.is_boolean()) {
    return value.get<bool>() ? "yes" : "no";
  }
  if (value.is_number_float()) {
    return fmt::to_string(std::round(value.get<double>() * 1000) / 1000);
  }
  return value.empty() ? "-" : value.dump();
}

std::string format_time(const nlohmann::json& time_us) {
  if (time_us == 0) {
    return "-";
  }
  std::string text = format_utc_time(TimePoint(Duration(time_us.get<std::int64_t>())));
  std::ranges::replace(text, 'T', ' ');
  return text.erase(text.size() - 4, 3);
}

std::string format_decimal(const nlohmann::json& value) {
  return value.is_null() ? "-" : fmt::format("{:.1f}", value.get<double>());
}

TextTable::TextTable(std::vector<std::string> headers) : has_headers_(!headers.empty()) {
  if (has_headers_) {
    rows_.push_back(std::move(headers));
  }
}

void TextTable::add_row(const std::vector<nlohmann::json>& cells) {
  std::ranges::transform(cells, std::back_inserter(rows_.emplace_back()), format_value);
}

void TextTable::print(std::string_view empty_text) const {
  if (rows_.size() == (has_headers_ ? 1 : 0)) {
    fmt::print("{}\n", empty_text);
    return;
  }
  const std::size_t column_count = rows_.front().size();
  std::vector<std::size_t> widths(column_count);
  std::vector<bool> is_right_aligned(column_count, has_headers_);
  for (const auto& row : rows_) {
    for (std::size_t column = 0; column < column_count; ++column) {
      widths[column] = std::max(widths[column], count_characters(row.at(column)));
      if (&row != &rows_.front() && !is_numeric(row[column])) {
        is_right_aligned[column] = false;
      }
    }
  }
  for (const auto& row : rows_) {
    std::string line;
    for (std::size_t column = 0; column < column_count; ++column) {
      const std::string padding(widths[column] - count_characters(row[column]), ' ');
      line += (is_right_aligned[column] ? padding + row[column] : row[column] + padding) + "  ";
    }
    fmt::print("{}\n", line.erase(line.find_last_not_of(' ') + 1));
  }
}

}  // namespace ras::rasctl

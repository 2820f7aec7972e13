#include "sim/study/state_times.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <regex>

namespace ras::study {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t max_hour_count = 1'000'000;
/// std::regex recurses for each character.
constexpr std::size_t max_time_text_size = 48;

/// The numbers of a cell, before the order of the day and the month is known.
struct WrittenTime {
  int year = 0;
  /// The month and the day, unless is_order_open.
  unsigned first = 0;
  unsigned second = 0;
  bool is_order_open = false;
  StateTime time_of_day{};
  /// The last number has two digits, so it could also be the day of a date with the year first.
  bool has_short_year = false;
};

/// 0 for a word that is no month.
unsigned parse_month(const std::string& text) {
  if (std::isdigit(static_cast<unsigned char>(text.front())) != 0) {
    return std::stoul(text);
  }
  constexpr std::array<std::string_view, 12> names = {"jan", "feb", "mar", "apr", "may", "jun",
                                                      "jul", "aug", "sep", "oct", "nov", "dec"};
  const auto* const name = std::ranges::find(names, text.substr(0, 3));
  return name == names.end() ? 0 : name - names.begin() + 1;
}

/// Such as "13:00", "1:00:00 pm" or "13:00+01:00". text is in lower case.
std::optional<StateTime> parse_time_of_day(const std::string& text) {
  static const std::regex pattern(
      R"((\d\d?):([0-5]\d)(?::00(?:\.0+)?)? ?([ap]m)? ?(?:z|utc|([+-]\d\d):?(\d\d)?)?)");
  std::smatch match;
  if (text.size() > max_time_text_size || !std::regex_match(text, match, pattern)) {
    return std::nullopt;
  }
  int hour = std::stoi(match[1]);
  if (hour > (match[3].matched ? 12 : 24)) {
    return std::nullopt;
  }
  if (match[3].matched) {
    hour = hour % 12 + (match[3] == "pm" ? 12 : 0);
  }
  StateTime offset{};
  if (match[4].matched) {
    const StateTime minutes(match[5].matched ? std::stoi(match[5]) : 0);
    offset = std::stoi(match[4]) * 1h + (*match[4].first == '-' ? -minutes : minutes);
  }
  return hour * 1h + StateTime(std::stoi(match[2])) - offset;
}

std::optional<WrittenTime> parse_written_time(const std::string& text) {
  static const std::regex year_first(R"((\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:[ t](.+))?)");
  static const std::regex year_last(
      R"((\d\d?|[a-z]+)([-/. ]) ?(\d\d?|[a-z]+)[-/., ] ?(\d{4}|\d\d)(?:,? (.+))?)");
  std::smatch match;
  WrittenTime written;
  if (text.size() > max_time_text_size) {
    return std::nullopt;
  }
  if (std::regex_match(text, match, year_first)) {
    written = {std::stoi(match[1]), parse_month(match[2]), parse_month(match[3])};
  } else if (std::regex_match(text, match, year_last)) {
    const auto is_word = [&](std::size_t group) { return *match[group].first >= 'a'; };
    written = {std::stoi(match[4]) + (match[4].length() == 2 ? 2000 : 0), parse_month(match[1]),
               parse_month(match[3])};
    written.has_short_year = match[4].length() == 2;
    // No country writes the month first with points.
    if (is_word(3) || (!is_word(1) && match[2] == ".")) {
      std::swap(written.first, written.second);
    } else {
      written.is_order_open = !is_word(1);
    }
  } else {
    return std::nullopt;
  }
  const auto& clock = match[match.size() - 1];
  const auto time_of_day = clock.matched ? parse_time_of_day(clock) : 0min;
  written.time_of_day = time_of_day.value_or(0min);
  return time_of_day ? std::optional(written) : std::nullopt;
}

StateTime convert_date(const CsvTable& table, const CsvRow& row, std::string_view column,
                       const WrittenTime& written) {
  const std::chrono::year_month_day date{std::chrono::year(written.year),
                                         std::chrono::month(written.first),
                                         std::chrono::day(written.second)};
  if (!date.ok()) {
    table.throw_error(row, column, "which is no day of the calendar");
  }
  return std::chrono::sys_days(date).time_since_epoch() + written.time_of_day;
}

std::vector<StateTime> read_dates(const CsvTable& table, std::string_view column, DateOrder order) {
  table.reject_data_above_header(column, [](std::string_view text) {
    return text.find(':') != std::string_view::npos && parse_written_time(fold_name(text));
  });
  const bool is_order_stated = order != DateOrder::unstated;
  std::vector<WrittenTime> cells;
  for (const CsvRow& row : table.get_rows()) {
    const auto written = parse_written_time(fold_name(table.get_text(row, column)));
    if (!written) {
      table.throw_error(row, column, "but must be a date and a time such as 2020-01-31 13:00");
    }
    if (!is_order_stated && written->has_short_year && !cells.empty() &&
        written->year != cells.back().year && written->first == cells.back().first &&
        written->second == cells.back().second) {
      table.throw_error(
          row, column,
          "whose last number can be the day or the year; write years with four digits");
    }
    if (order == DateOrder::unstated && written->is_order_open &&
        std::max(written->first, written->second) > 12) {
      order = written->first > 12 ? DateOrder::day_first : DateOrder::month_first;
    }
    cells.push_back(*written);
  }
  std::vector<StateTime> times;
  for (WrittenTime& cell : cells) {
    const CsvRow& row = table.get_rows()[times.size()];
    if (cell.is_order_open && cell.first != cell.second && order == DateOrder::unstated) {
      table.throw_error(row, column,
                        "which is ambiguous; give --date-order day-first or month-first");
    }
    if (cell.is_order_open && order == DateOrder::day_first) {
      std::swap(cell.first, cell.second);
    }
    times.push_back(convert_date(table, row, column, cell));
  }
  return times;
}

std::vector<StateTime> read_split_dates(const CsvTable& table) {
  table.reject_data_above_header("year", [](std::string_view text) {
    return text.size() == 4 && text.find_first_not_of("0123456789") == std::string_view::npos;
  });
  std::vector<StateTime> times;
  for (const CsvRow& row : table.get_rows()) {
    times.push_back(convert_date(
        table, row, "day",
        {static_cast<int>(table.get_integer(row, "year", 1900, 2200)),
         table.get_integer(row, "month", 1, 12), table.get_integer(row, "day", 1, 31)}));
  }
  return times;
}

void add_clock_times(const CsvTable& table, std::string_view column,
                     std::vector<StateTime>& times) {
  for (std::size_t index = 0; index < times.size(); ++index) {
    const CsvRow& row = table.get_rows()[index];
    const auto time_of_day = parse_time_of_day(fold_name(table.get_text(row, column)));
    if (!time_of_day) {
      table.throw_error(row, column, "but must be a time of day such as 13:00");
    }
    times[index] += *time_of_day;
  }
}

/// Periods count from 1, and the highest one ends the day. So do hours, if one of them is 24.
void add_periods(const CsvTable& table, std::string_view column, StateTimes& times) {
  const bool is_hour = column == "hour";
  const std::uint32_t max_number = !times.has_dates ? max_hour_count : is_hour ? 24 : 1440;
  std::vector<std::uint32_t> numbers;
  for (const CsvRow& row : table.get_rows()) {
    numbers.push_back(table.get_integer(row, column, is_hour ? 0 : 1, max_number));
  }
  const auto [lowest, highest] = std::ranges::minmax_element(numbers);
  const std::uint32_t period_count = times.has_dates ? std::max(*highest, 24U) : 24;
  if (period_count % 24 != 0 || 1440 % period_count != 0) {
    table.throw_error(table.get_rows()[highest - numbers.begin()], column,
                      "but a day must have 24, 48, 96 or 288 periods; use a time column in UTC");
  }
  const int first_number = times.has_dates && (!is_hour || (*lowest > 0 && *highest == 24)) ? 1 : 0;
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    times.starts[index] +=
        (static_cast<int>(numbers[index]) - first_number) * (1440min / period_count);
  }
}

}  // namespace

std::span<const CsvColumn> get_time_columns() {
  static const std::vector<CsvColumn> columns = {
      {"time", "timestamp", "datetime", "utc", "time_utc", "start", "start_time"},
      {"date"},
      {"year"},
      {"month"},
      {"day"},
      {"hour"},
      {"period", "hour_ending", "he"}};
  return columns;
}

StateTimes read_state_times(const CsvTable& table, DateOrder order) {
  StateTimes times;
  const bool has_day = table.has_column("date") || table.has_column("year");
  if (!has_day && table.has_column("time")) {
    return {read_dates(table, "time", order)};
  }
  if (has_day) {
    times.starts =
        table.has_column("date") ? read_dates(table, "date", order) : read_split_dates(table);
  } else {
    table.require_column({"time", "date", "hour", "period"});
    times = {std::vector<StateTime>(table.get_rows().size()), false};
  }
  if (table.has_column("time")) {
    add_clock_times(table, "time", times.starts);
  } else if (table.has_column("period")) {
    add_periods(table, "period", times);
  } else if (table.get_text(table.get_rows().front(), "hour").find(':') != std::string_view::npos) {
    add_clock_times(table, "hour", times.starts);
  } else if (table.has_column("hour")) {
    add_periods(table, "hour", times);
  }
  return times;
}

std::string format_state_time(StateTime time, bool has_dates) {
  if (!has_dates) {
    return fmt::format("hour {:g}", static_cast<double>(time.count()) / 60);
  }
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date{std::chrono::sys_days(day)};
  return fmt::format("{}-{:02}-{:02} {:02}:{:02}", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     (time - day) / 1h, (time - day) % 1h / 1min);
}

}  // namespace ras::study

#pragma once

#include <chrono>

#include "base/csv/csv_table.hpp"

namespace ras::study {

/// Since 1970 on the series' own clock, or in UTC if its times state an offset.
using StateTime = std::chrono::minutes;

enum class DateOrder : std::uint8_t { unstated, day_first, month_first };

/// The columns that can give a row's time.
std::span<const CsvColumn> get_time_columns();

struct StateTimes {
  /// The start of each row's state, in the order of the rows.
  std::vector<StateTime> starts;
  /// False if the rows only count hours.
  bool has_dates = true;
};

/// Throws InputError, also for a date such as 01/02/2024 whose order nothing decides.
StateTimes read_state_times(const CsvTable& table, DateOrder order);

/// Such as "2020-01-31 13:00", or without dates "hour 37".
std::string format_state_time(StateTime time, bool has_dates);

}  // namespace ras::study

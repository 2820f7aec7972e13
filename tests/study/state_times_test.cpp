#include "sim/study/state_times.hpp"

#include "tests/support/input_errors.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::study {
namespace {

using testing::ElementsAre;

std::vector<std::string> read_times(std::string_view text, DateOrder order = DateOrder::unstated) {
  const StateTimes times = read_state_times(
      CsvTable(text, "states.csv", get_time_columns(), CsvTable::Layout::series), order);
  std::vector<std::string> texts;
  texts.reserve(times.starts.size());
  for (const StateTime start : times.starts) {
    texts.push_back(format_state_time(start, times.has_dates));
  }
  return texts;
}

TEST(StateTimes, EverySpellingGivesTheSameTime) {
  for (const std::string_view text :
       {"time,load\n2020-01-31 13:00,1", "Timestamp,load\n2020-01-31T13:00:00Z,1",
        "time,load\n2020-01-31T14:30+01:30,1", "time,load\n2020/1/31 13:00,1",
        "time;load\n31.01.2020 13:00;1", "time,load\n1/31/2020 1:00:00 PM,1",
        "time,load\n31/01/20 13:00,1", "time,load\n31-Jan-2020 13:00,1",
        "time,load\n\"January 31, 2020 13:00\",1", "Date,Time,load\n2020-01-31,13:00,1",
        "date,hour,load\n2020-01-31,13,1", "date,hour ending,load\n2020-01-31,14,1",
        "Load forecast\n\nYear,Month,Day,Period,load\n2020,1,31,14,1"}) {
    EXPECT_THAT(read_times(text), ElementsAre("2020-01-31 13:00")) << text;
  }
}

TEST(StateTimes, TheLastPeriodOrHourEndsTheDay) {
  EXPECT_THAT(read_times("date,period,load\n2020-02-29,2,1\n2020-02-29,288,1"),
              ElementsAre("2020-02-29 00:05", "2020-02-29 23:55"));
  EXPECT_THAT(read_times("date,hour,load\n2020-02-29,1,1\n2020-02-29,24,1"),
              ElementsAre("2020-02-29 00:00", "2020-02-29 23:00"));
  EXPECT_THAT(read_times("hour,load\n1,1\n8760,1"), ElementsAre("hour 1", "hour 8760"));
  EXPECT_THAT([] { read_times("date,period,load\n2020-10-25,25,1"); },
              throws_input_error("states.csv:2: period is '25'"));
}

TEST(StateTimes, AnAmbiguousDateNeedsAnotherRowOrTheOption) {
  constexpr std::string_view text = "time,load\n01/02/2024 00:00,1\n";
  EXPECT_THAT([&] { read_times(text); }, throws_input_error("--date-order"));
  EXPECT_THAT(read_times(text, DateOrder::month_first), ElementsAre("2024-01-02 00:00"));
  EXPECT_THAT(read_times(std::string(text) + "13/02/2024 00:00,1"),
              ElementsAre("2024-02-01 00:00", "2024-02-13 00:00"));
  EXPECT_THAT([] { read_times("time,load\n2021-02-29 00:00,1"); },
              throws_input_error("no day of the calendar"));
}

TEST(StateTimes, ShortYearsThatAdvanceLikeDaysAreRefused) {
  for (const std::string_view text :
       {"date,load\n24-01-01,1\n24-01-02,1", "date,load\n24/01/01,1\n24/01/02,1"}) {
    EXPECT_THAT([&] { read_times(text); }, throws_input_error("the day or the year"));
  }
  EXPECT_THAT(read_times("date,load\n31-12-23,1\n01-01-24,1"),
              ElementsAre("2023-12-31 00:00", "2024-01-01 00:00"));
}

TEST(StateTimes, AnHourThatTwoColumnsStateCountsOnce) {
  EXPECT_KNOWN_BUG(read_times("date,hour,load\n2020-01-31 05:00,5,1").at(0) == "2020-01-31 05:00");
}

TEST(StateTimes, AnIntervalIsDatedByItsStart) {
  EXPECT_KNOWN_BUG(read_times("date,time,load\n2020-01-31,05:00-06:00,1").at(0) ==
                   "2020-01-31 05:00");
}

}  // namespace
}  // namespace ras::study

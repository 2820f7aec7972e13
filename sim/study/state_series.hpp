#pragma once

// A series of states of one grid, from CSV files that each have a row for every time.

#include "arming/estimation/grid_snapshot.hpp"
#include "sim/study/series_targets.hpp"
#include "sim/study/state_times.hpp"

namespace ras::study {

struct SeriesFiles {
  std::vector<std::string> paths;
  std::string encoding = "UTF-8";
  DateOrder date_order = DateOrder::unstated;
  std::vector<std::string> ignored_columns;
};

struct GridState {
  GridSnapshot snapshot;
  double load_mw = 0;
  /// What the stated units have been lowered by, or if negative raised by.
  double curtailed_mw = 0;
  /// The load that the units in service cannot supply.
  double unserved_mw = 0;
};

class StateSeries {
 public:
  /// Two years in steps of five minutes.
  static constexpr std::size_t max_state_count = 220'000;

  /// grid must outlive this. Throws InputError.
  StateSeries(const GridModel& grid, const TargetIndex& targets, const SeriesFiles& files);

  /// In ascending order.
  const std::vector<StateTime>& get_times() const { return times_.starts; }
  std::string format_time(std::size_t state) const {
    return format_state_time(times_.starts[state], times_.has_dates);
  }
  /// How long each state lasts: the most common step between two of them, or else an hour.
  double get_step_h() const { return step_h_; }
  /// What the files state, and what is taken from the grid, in sentences.
  std::vector<std::string> describe_columns() const;
  /// Keeps every stride-th state, each of which then stands for that many.
  void keep_sample(std::size_t stride);

  /// output_share multiplies each stated output of a unit that is no interconnector.
  GridState make_state(std::size_t state, double output_share = 1) const;

 private:
  struct Column {
    /// "FILE: 'HEADER'".
    std::string location;
    SeriesTarget target;
    /// By state.
    std::vector<float> values_mw;
    /// Of a load: its feeders that no narrower column has.
    std::vector<FeederId> own_feeders;
    /// Of a load: the indices of the widest columns within it.
    std::vector<std::size_t> inner_columns;
  };

  void read_file(const std::string& path, const TargetIndex& targets, const SeriesFiles& files);
  /// Returns the index of each state's row.
  std::vector<std::size_t> match_times(const CsvTable& table, const std::string& path,
                                       const SeriesFiles& files);
  void assign_feeders();
  /// Throws InputError if the total load is so low in every state that it cannot be in MW.
  void check_load_magnitude(const SeriesFiles& files) const;
  /// The load of the column's own feeders.
  double get_own_load_mw(const Column& column, std::size_t state) const;
  void balance_units(const std::vector<bool>& is_stated, GridState& state) const;

  const GridModel& grid_;
  StateTimes times_;
  double step_h_ = 1;
  /// The units, and then the loads from the narrowest to the widest.
  std::vector<Column> columns_;
};

}  // namespace ras::study

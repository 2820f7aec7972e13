#pragma once

// The safe import of one state, with and without the scheme. Both are searches with the probe of
// the controllers' own limit; without the scheme, no feeder may be shed.

#include "sim/study/corridors.hpp"
#include "sim/study/limit_scan.hpp"
#include "sim/study/state_series.hpp"

namespace ras::study {

struct StateResult {
  double load_mw = 0;
  double curtailed_mw = 0;
  /// Of the state as it is given; negative for an export.
  double import_mw = 0;
  SafeImport without_scheme;
  SafeImport with_scheme;

  /// A state with no secure import counts as importing nothing.
  double get_gain_mw() const {
    return with_scheme.limit_mw.value_or(0) - without_scheme.limit_mw.value_or(0);
  }
};

class ImportStudy {
 public:
  /// grid and series must outlive this. With may_curtail, the stated outputs are lowered until some
  /// import is secure without the scheme, and both limits are those of that state.
  ImportStudy(const GridModel& grid, Settings settings, const StateSeries& series,
              bool may_curtail);

  /// May be called from several threads.
  StateResult study_state(std::size_t index, const Corridor& corridor) const;

 private:
  const GridModel& grid_;
  const StateSeries& series_;
  Settings settings_;
  Settings settings_without_shed_;
  bool may_curtail_;
};

}  // namespace ras::study

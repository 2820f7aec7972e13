#pragma once

#include <optional>

#include "base/time.hpp"

namespace ras {

/// Finds the faults in one relay's voltage, which is compared only with its own earlier values and
/// so can have any unit. Times are those of InputHistory.
class VoltageDips {
 public:
  /// power_mw is the element's power before this voltage was measured.
  void add_voltage(double voltage, double power_mw, Duration received_at);
  /// The power from before the latest dip, if that lasted until the time or later.
  std::optional<double> find_pre_fault_mw(Duration time) const;

 private:
  struct Dip {
    Duration started_at{};
    Duration ended_at = Duration::max();
    double pre_fault_mw = 0;
  };

  double normal_voltage_ = 0;
  std::optional<Dip> dip_;
};

}  // namespace ras

#pragma once

#include <array>

#include "base/time.hpp"

namespace ras {

/// The analogue values of one relay over at least the last 3 s. Times are those of InputHistory.
class PowerHistory {
 public:
  /// Starts with a value that is taken to have held at all earlier times.
  explicit PowerHistory(double power_mw = 0) : latest_mw_(power_mw) {}

  void add_value(double power_mw, Duration received_at);
  double get_latest_mw() const { return latest_mw_; }
  /// The value that was the latest one at time, or up to 100 ms after it.
  double get_value_mw(Duration time) const;

 private:
  struct ReplacedValue {
    Duration replaced_at = Duration::min();
    double power_mw = 0;
  };

  double latest_mw_;
  /// The newest is the last.
  std::array<ReplacedValue, 32> replaced_values_{};
};

}  // namespace ras

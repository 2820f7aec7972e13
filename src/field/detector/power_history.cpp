#include "field/detector/power_history.hpp"

#include <algorithm>

#include "field/detector/detector_parameters.hpp"

namespace ras {

void PowerHistory::add_value(double power_mw, Duration received_at) {
  if (received_at >=
      replaced_values_.back().replaced_at + DetectorParameters::min_history_interval) {
    std::shift_left(replaced_values_.begin(), replaced_values_.end(), 1);
    replaced_values_.back() = {received_at, latest_mw_};
  }
  latest_mw_ = power_mw;
}

double PowerHistory::get_value_mw(Duration time) const {
  const auto* const value =
      std::ranges::upper_bound(replaced_values_, time, {}, &ReplacedValue::replaced_at);
  return value != replaced_values_.end() ? value->power_mw : latest_mw_;
}

}  // namespace ras

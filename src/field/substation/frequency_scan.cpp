#include "field/substation/frequency_scan.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "field/substation/frequency_limits.hpp"
#include "field/substation/substation_parameters.hpp"

namespace ras {
namespace {}  // namespace

void FrequencyScan::observe(const PointSample& frequency, Duration received_at) {
  if (!frequency.is_valid || !std::isfinite(frequency.value) ||
      std::exchange(value_hz_, frequency.value) == frequency.value) {
    return;
  }
  scans_.add_scan(received_at);
  const auto previous_at = std::exchange(changed_at_, received_at);
  const Duration interval = previous_at ? received_at - *previous_at : Duration::max();
  const Duration longer = std::max(interval, std::exchange(previous_interval_, interval));
  const std::optional<Duration> regular = scans_.find_interval();
  if (is_fast_scan(longer)) {
    interval_ = regular && is_fast_scan(*regular) ? *regular : longer;
    fast_until_ = received_at + SubstationParameters::fast_scan_life;
  } else if (regular && received_at > fast_until_) {
    interval_ = regular;
  }
}

bool FrequencyScan::is_slow() const {
  return interval_ && !is_fast_scan(*interval_);
}

}  // namespace ras

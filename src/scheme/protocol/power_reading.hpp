#pragma once

// What the sources of an element's power tell each other: see field/detector/power_comparison.hpp.

#include <algorithm>
#include <cmath>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

/// What a detector knows about its own analogue value for an element.
enum class PowerStanding : std::uint8_t {
  unverified,  ///< No other source has matched it since the detector started.
  verified,    ///< The partner or the substation's meter has matched it.
  refuted,     ///< The partner reads another value, which has better support.
};

struct PowerReading {
  ContingencyId contingency = 0;
  /// What the sender would report for a loss now, as VotedLoss has them. A controller gives the
  /// substation's meter in both.
  float power_mw = 0;
  float pre_fault_mw = 0;
  PowerStanding standing = PowerStanding::unverified;

  RAS_FIELDS(contingency, power_mw, pre_fault_mw, standing)
};

struct FrequencyReading {
  /// The frequency less nominal, as a share of nominal.
  float deviation_pu = 0;
  TimePoint measured_at{};

  RAS_FIELDS(deviation_pu, measured_at)
};

/// Of the larger value: the most by which two detectors differ, and a detector and a meter.
inline constexpr double max_partner_deviation = 0.03;
inline constexpr double max_meter_deviation = 0.05;

inline bool are_powers_agreeing(double first_mw, double second_mw, double pickup_mw,
                                double max_deviation = max_partner_deviation) {
  return std::abs(first_mw - second_mw) <=
         std::max(pickup_mw, max_deviation * std::max(std::abs(first_mw), std::abs(second_mw)));
}

}  // namespace ras

#pragma once

#include <cmath>
#include <cstdint>

#include "base/time.hpp"

namespace ras::sim::deterministic {

/// SplitMix64. The standard distributions are not used, because their results may differ between
/// standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) { state_ = draw_bits(); }

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB;
    return bits ^ bits >> 31;
  }
  std::uint32_t draw_index(std::size_t count) { return (draw_bits() >> 32) * count >> 32; }
  /// From 0 to just below 1.
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }

  Duration draw_duration(Duration low, Duration high) {
    return low + Duration(draw_index((high - low).count() + 1));
  }
  /// Every order of magnitude between the bounds is equally likely.
  Duration draw_log_duration(Duration low, Duration high) {
    const double ratio = static_cast<double>(high.count()) / static_cast<double>(low.count());
    return std::chrono::duration_cast<Duration>(low * std::pow(ratio, draw_fraction()));
  }
  template <typename T>
  T draw_one_of(std::initializer_list<T> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  std::uint64_t state_;
};

}  // namespace ras::sim::deterministic

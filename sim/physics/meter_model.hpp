#pragma once

// What the transducers read, given the true state of a GridSimulation.
//
// That grid has one frequency, of its centre of inertia. Oscillations and phase jumps are local
// deviations from it, which leave the balance and so the physical outcome unchanged.

#include <map>
#include <random>
#include <variant>

#include "sim/physics/grid_simulation.hpp"

namespace ras::sim {

/// They apply to the substations' meters. Protection relays have their own model.
struct MeterSettings {
  /// The time constants of first-order filters.
  Duration frequency_filter_time{};
  Duration power_filter_time{};
  /// The standard deviations of Gaussian noise, which is added after the filter.
  double frequency_noise_hz = 0;
  double power_noise_percent = 0;
};

/// The first zone swings against the last, with an amplitude that falls linearly to 0.
struct Oscillation {
  double amplitude_hz = 0;
  /// Of the power of each unit and branch.
  double power_percent = 0;
  Duration period = 2s;
  Duration duration{};
};

/// A step of the voltage's angle. A meter takes the frequency from the change of the angle over a
/// window, so it is wrong by degrees / 360 / window for the length of that window.
struct PhaseJump {
  double degrees = 0;
  Duration window = 100ms;
  /// Every zone if absent.
  std::optional<ZoneId> zone;
};

/// Each replaces the previous one of its type.
using MeterChange = std::variant<MeterSettings, Oscillation, PhaseJump>;

/// Every call acts at the grid's time. The model and the grid must outlive it.
class MeterModel {
 public:
  MeterModel(const GridModel& model, const GridSimulation& grid, std::uint64_t seed)
      : model_(model), grid_(grid), random_(seed) {}

  void apply_change(const MeterChange& change);
  /// Whether every reading is the true one.
  bool is_ideal() const;
  /// While this holds, call advance_filters about every 10 ms.
  bool has_filter() const;
  void advance_filters();

  PointSample measure_point(PointId point);

 private:
  Duration get_filter_time(PointKind kind) const;
  ZoneId get_zone(PointId point) const;
  /// With the oscillation and the phase jump.
  PointSample measure_local_value(PointId point) const;
  std::size_t count_points(PointKind kind) const;

  const GridModel& model_;
  const GridSimulation& grid_;
  std::mt19937_64 random_;
  MeterSettings settings_;
  Oscillation oscillation_;
  TimePoint oscillation_started_at_{};
  PhaseJump phase_jump_;
  TimePoint phase_jump_ends_at_{};
  /// Only the kinds that have a filter.
  std::map<PointKind, std::vector<double>> filter_outputs_;
  TimePoint filtered_at_{};
};

}  // namespace ras::sim

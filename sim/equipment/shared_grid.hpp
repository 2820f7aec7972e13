#pragma once

// The physical state that the equipment processes share. Each field has one writer, named beside
// it, so no process can block another.

#include <atomic>
#include <filesystem>
#include <span>

#include "base/file_descriptor.hpp"
#include "base/points.hpp"
#include "grid/grid_model.hpp"
#include "sim/physics/meter_model.hpp"
#include "sim/relays/element_condition.hpp"

namespace ras::sim {

enum class Corruption : std::uint8_t { none, frozen, spike, nan };

struct SharedPoint {
  /// Grid process: the true reading.
  std::atomic<float> value = 0;
  std::atomic<bool> is_closed = true;
  /// EquipmentControl.
  std::atomic<Corruption> corruption = Corruption::none;
};

struct SharedFeeder {
  /// Feeder process; moved_at is stored first.
  std::atomic<TimePoint> moved_at{};
  std::atomic<bool> is_closed = true;
  /// Feeder process: the breaker's operation counter.
  std::atomic<std::uint32_t> opening_count = 0;
  /// EquipmentControl.
  std::atomic<bool> is_jammed = false;
  /// The moved_at of the last close at the switchgear.
  std::atomic<TimePoint> closed_by_hand_at{};
  std::atomic<double> messages_per_s = 0;
};

/// One for each generator.
struct SharedUnit {
  Duration response_time{};
  /// A monitored unit opens through its SharedElement, and not through opens_at.
  std::optional<ContingencyId> contingency;
  std::uint32_t detector_site = 0;
  /// Feeder process while it is no_deadline, and otherwise EquipmentControl.
  std::atomic<TimePoint> opens_at = no_deadline;
  /// Feeder process: the time of the last opening that a substation of this host commanded.
  std::atomic<TimePoint> commanded_opening_time{};
  /// EquipmentControl.
  std::atomic<bool> is_jammed = false;
  /// EquipmentControl, before it returns the unit to service.
  std::atomic<TimePoint> returned_at{};
};

/// A monitored element: the members of ElementCondition, written by EquipmentControl. A feeder
/// process schedules the trip of a unit that it commands.
struct SharedElement {
  ElementTerminals terminals;
  /// trip_count, mode, run_down_time, return_ramp_time and has_returned are stored first.
  std::atomic<TimePoint> trips_at = no_deadline;
  std::atomic<std::uint32_t> trip_count = 0;
  std::atomic<TripMode> mode = TripMode::both_ends;
  std::atomic<Duration> run_down_time{};
  /// From a GridSimulation::return_supply until the next restoration.
  std::atomic<bool> has_returned = false;
  std::atomic<Duration> return_ramp_time{};
  std::atomic<TimePoint> tested_at{};
  /// false_signal is stored first.
  std::atomic<TimePoint> false_signal_ends_at{};
  std::atomic<FalseSignal> false_signal = FalseSignal::contact;
  std::array<std::atomic<RelayFailure>, relays_per_element> failures{};
  /// The relay process that is first: when a relay indicated the last trip, and when enough had.
  std::atomic<TimePoint> detected_at{};
  std::atomic<TimePoint> voted_at{};
  /// The trips_at of the last loss that a relay process has recorded.
  std::atomic<TimePoint> recorded_trip_at{};

  ElementCondition load_condition() const;
};

struct SharedSubstation {
  ZoneId zone = 0;
  /// Feeder process.
  std::atomic<std::uint64_t> sent_message_count = 0;
};

/// Wakes a process that waits in another address space, which std::atomic::wait cannot.
class ChangeSignal {
 public:
  std::uint32_t get_count() const { return count_; }
  void notify_change();
  /// Returns when the count differs from seen_count, at the wall clock deadline, or on a signal.
  void wait_for_change(std::uint32_t seen_count, TimePoint deadline);

 private:
  std::atomic<std::uint32_t> count_ = 0;
};

struct SharedHeader {
  std::uint32_t feeder_count = 0;
  std::uint32_t generator_count = 0;
  std::uint32_t branch_count = 0;
  std::uint32_t substation_count = 0;
  std::uint32_t contingency_count = 0;
  std::uint32_t detector_site_count = 0;
  /// The highest under-frequency stage; 0 if there is none.
  double first_stage_hz = 0;
  /// Grid process.
  std::atomic<std::uint64_t> step_count = 0;
  /// Grid process: the time that the published readings are for.
  std::atomic<TimePoint> stepped_at{};
  /// EquipmentControl: the product of all load steps.
  std::atomic<double> load_scale = 1;
  /// EquipmentControl: a ring buffer, whose element is stored before the count.
  std::array<MeterChange, 64> meter_changes;
  std::atomic<std::uint64_t> meter_change_count = 0;
};

/// A mapping of the shared memory.
class SharedGrid {
 public:
  /// Creates anonymous memory, which the kernel frees when the last process ends.
  explicit SharedGrid(const GridModel& model);
  /// Maps the memory at the creator's get_path. Throws std::system_error.
  explicit SharedGrid(const std::filesystem::path& path);
  SharedGrid(const SharedGrid&) = delete;
  SharedGrid& operator=(const SharedGrid&) = delete;
  ~SharedGrid();

  std::filesystem::path get_path() const;

  SharedHeader& get_header() const { return *header_; }
  std::span<SharedPoint> get_points(PointKind kind) const {
    return points_.at(static_cast<std::size_t>(kind));
  }
  /// Throws InputError if the grid has no such point.
  SharedPoint& get_point(PointId point) const;
  std::span<SharedFeeder> get_feeders() const { return feeders_; }
  std::span<SharedUnit> get_units() const { return units_; }
  std::span<SharedElement> get_elements() const { return elements_; }
  std::span<SharedSubstation> get_substations() const { return substations_; }
  /// One for each detector site, notified when one of its elements changes.
  std::span<ChangeSignal> get_site_signals() const { return site_signals_; }

  /// Returns false if the unit is open, or is about to open.
  bool schedule_unit_opening(std::uint32_t generator, TimePoint time) const;
  /// no_deadline for a unit that is in service.
  TimePoint get_unit_opening_time(std::uint32_t generator) const;

 private:
  /// Calls visit(span, element count) for each array, in memory order.
  void visit_arrays(const SharedHeader& header, auto visit);
  void map_memory();
  void locate_arrays();

  FileDescriptor descriptor_;
  std::size_t size_ = 0;
  SharedHeader* header_ = nullptr;
  std::array<std::span<SharedPoint>, 6> points_;
  std::span<SharedFeeder> feeders_;
  std::span<SharedUnit> units_;
  std::span<SharedElement> elements_;
  std::span<SharedSubstation> substations_;
  std::span<ChangeSignal> site_signals_;
};

}  // namespace ras::sim

#pragma once

#include <random>

#include "sim/equipment/equipment_config.hpp"
#include "sim/equipment/shared_grid.hpp"

namespace ras::sim {

/// The runner's control of the equipment processes. It must outlive their start, as must the
/// model. IDs must be in range. No call blocks, except those that say so, which throw
/// std::runtime_error if the grid process does not respond. Not thread-safe.
class EquipmentControl {
 public:
  /// Creates the shared memory and the equipment's empty record files.
  EquipmentControl(const GridModel& model, EquipmentConfig config);

  /// One file serves the grid and every relay and feeder process.
  void write_config(const std::filesystem::path& config_file) const;
  std::filesystem::path get_shared_memory_path() const { return shared_.get_path(); }

  /// Schedules the trip for a wall clock time, and returns its event; nullopt if the element is
  /// out of service or already scheduled.
  std::optional<EventId> trip_element(ContingencyId contingency, TimePoint time,
                                      TripMode mode = TripMode::both_ends,
                                      Duration run_down_time = {});
  /// See GridSimulation::return_supply. Returns false unless the element is out. Blocks for about
  /// 40 ms.
  bool return_supply(ContingencyId contingency, Duration ramp_time);
  /// Counts a trip and its restoration that were over before these processes started.
  void count_past_operation(ContingencyId contingency) {
    ++shared_.get_elements()[contingency].trip_count;
  }
  /// Returns every tripped element and unit to service, but recloses no feeder. Blocks for about
  /// 40 ms.
  void restore_elements();
  /// At the switchgear, without the scheme.
  void close_feeders();
  /// Blocks for about 20 ms.
  void step_load(double percent);
  void change_meters(const MeterChange& change);
  /// Replaces the set of breakers that ignore trip commands.
  void jam_breakers(std::span<const FeederId> feeders);
  /// The same for a random share. Returns the feeders.
  std::vector<FeederId> jam_random_breakers(double percent);
  /// Replaces the set of units that ignore trip commands.
  void jam_units(const UnitSet& units);
  /// Lasts for 2 s.
  void start_false_signal(ContingencyId contingency, FalseSignal kind);
  /// Lasts until heal_relays.
  void fail_relay(ContingencyId contingency, std::uint32_t relay, RelayFailure kind);
  void heal_relays();
  /// Closes the breaker for 1 s, with no power. Returns false if the element is in service.
  bool test_breaker(ContingencyId contingency);
  /// Replaces the set of corrupt points with a random share of the substations' points.
  void corrupt_telemetry(double percent, Corruption kind);
  void set_telemetry(double telemetry_per_s);

  /// False from trip_element until restore_elements.
  bool is_element_in_service(ContingencyId contingency) const;
  double get_element_flow_mw(ContingencyId contingency) const {
    return shared_.get_point({PointKind::contingency, contingency}).value;
  }
  std::vector<FeederId> list_open_feeders() const;
  /// The messages that all feeder processes have sent.
  std::uint64_t count_sent_messages() const;

 private:
  void notify_relay(ContingencyId contingency) const;
  void wait_for_grid_step() const;
  std::vector<std::uint32_t> draw_share(std::size_t count, double percent);

  const GridModel& model_;
  EquipmentConfig config_;
  SharedGrid shared_;
  std::mt19937_64 random_;
};

}  // namespace ras::sim

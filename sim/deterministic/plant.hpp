#pragma once

#include "sim/deterministic/trace.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras::sim::deterministic {

class World;

/// The grid with its relays and breakers, and the station LANs. A breaker has no memory of event
/// IDs, so it hides no repeated command.
class Plant {
 public:
  /// Starts the periodic measurements.
  explicit Plant(World& world);

  /// No effect on an element that is out of service.
  void trip_element(ContingencyId contingency);
  void restore_elements();
  /// Alternates every load between its nominal value and 8% less.
  void step_load();
  /// The relay's contact reads open once, while its element still carries power.
  void send_false_signal(ContingencyId contingency);
  void set_jammed_feeders(const FeederSet& feeders) { jammed_feeders_ = feeders; }
  void execute_command(const BreakerCommand& command);

  const GridState& get_state() const { return state_; }

 private:
  void publish_measurements();
  void publish_points(NodeId node, std::span<const PointId> points);
  void publish_relay_sample(const PointSample& sample);
  void move_breaker(std::size_t command_index);
  void record_outcome(std::size_t detection_index);

  World& world_;
  GridSimulation grid_;
  /// From a command to the movement of the breaker.
  Duration breaker_time_;
  /// By substation: every point, and those that are not feeders.
  std::vector<std::vector<PointId>> all_points_;
  std::vector<std::vector<PointId>> station_points_;
  /// By substation. In half of the runs the substations measure at different instants.
  std::vector<Duration> publication_phases_;
  std::uint64_t publication_count_ = 0;
  bool is_load_light_ = false;
  GridState state_;
  FeederSet jammed_feeders_;
};

}  // namespace ras::sim::deterministic

#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "scheme/protocol/messages.hpp"
#include "sim/deterministic/relay_driver.hpp"
#include "sim/equipment/outcome_recorder.hpp"

namespace ras::sim::deterministic {

class World;

/// The grid with its relays and breakers, and the station LANs. A breaker has no memory of event
/// IDs, so it hides no repeated command.
class Plant {
 public:
  /// Starts the periodic measurements.
  explicit Plant(World& world);

  /// No effect on an element that is out of service.
  void trip_element(ContingencyId contingency, TripMode mode, Duration run_down_time);
  /// No effect on a supply that is in service.
  void return_supply(ContingencyId contingency, Duration ramp_time);
  void change_meters(const MeterChange& change);
  void restore_elements();
  /// At the switchgear, without the scheme.
  void close_feeders();
  void step_load(double percent);
  void set_jammed_feeders(const std::set<FeederId>& feeders) { jammed_feeders_ = feeders; }
  void execute_command(const BreakerCommand& command);
  void set_jammed_units(const UnitSet& units) { jammed_units_ = {units.begin(), units.end()}; }

  /// Gives the scheme's ID to the loss that a detector reports, unless it has one.
  void name_loss(const EventRecord& report);
  /// Adds the records that have event IDs.
  void finish_records();

  const GridSimulation& get_grid() const { return grid_; }
  RelayDriver& get_relays() { return relays_; }
  bool is_overfrequency_pending() const { return outcomes_.is_overfrequency_pending(); }
  bool has_open_feeder() const { return !open_feeders_.empty(); }

 private:
  struct Loss {
    TimePoint time{};
    ContingencyId contingency = 0;
    double power_mw = 0;
    std::vector<std::uint32_t> detector_sites;
    TimePoint voted_at = time;
    Duration run_down_time{};
    /// The IDs under which detectors have reported it.
    std::vector<std::string> reported_ids;
    std::string event_id;
  };

  /// Gives losses_[index] the times of its relays.
  void time_loss(std::size_t index);
  void run_meter_filters();
  void publish_measurements();
  void publish_points(NodeId node, std::span<const PointId> points);
  /// Returns whether it moved.
  bool move_breaker(FeederId feeder, bool is_closed);
  /// A unit obeys whether or not it is registered.
  void execute_unit_command(const BreakerCommand& command);
  void open_unit(UnitId unit);
  double measure_min_frequency_hz();
  void publish_low_frequency();
  void record_sample();

  World& world_;
  GridSimulation grid_;
  MeterModel meters_;
  bool are_filters_running_ = false;
  RelayDriver relays_;
  /// Their event IDs are indices into losses_.
  std::vector<nlohmann::json> episodes_;
  OutcomeRecorder outcomes_;
  std::vector<Loss> losses_;
  std::set<std::pair<EventId, TimePoint>> reported_events_;
  /// Those of run-downs and returns, each dated by its first message.
  std::vector<EventRecord> step_reports_;
  /// From a command to the movement of the breaker.
  Duration breaker_time_;
  /// By substation: every point, and those that are not feeders.
  std::vector<std::vector<PointId>> all_points_;
  std::vector<std::vector<PointId>> station_points_;
  /// By substation. In half of the runs the substations measure at different instants.
  std::vector<Duration> publication_phases_;
  std::uint64_t publication_count_ = 0;
  bool was_frequency_low_ = false;
  std::set<FeederId> open_feeders_;
  std::set<FeederId> jammed_feeders_;
  std::set<UnitId> jammed_units_;
};

}  // namespace ras::sim::deterministic

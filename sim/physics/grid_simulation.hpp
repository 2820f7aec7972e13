#pragma once

// The physical grid on supplied time, with no clock or I/O.
//
// Only the trip, run-down or return of an element, the opening of a feeder or a unit and a reclose
// at a high frequency disturb the frequency. Drift, load steps and restoration stand for changes
// that take minutes and that dispatch follows.
//
// If supply returns before the shed load does, dispatch lowers the governed units, but leaves each
// the output that its governor removes at nominal + 3%. It then curtails imports, and then any
// unit.
//
// Each island with a load and a governor has its own frequency, deficit and generation control.
// The meters of any other read the main island's frequency.

#include <functional>
#include <map>
#include <set>

#include "base/points.hpp"
#include "grid/frequency_response.hpp"

namespace ras::sim {

struct SimulationOptions {
  std::uint64_t seed = 1;
  /// The largest rate of change of a feeder's load.
  double load_drift_percent_per_s = 0.2;
  /// Whether closing a feeder adds a deficit if it was shed for an element that is still out.
  /// Otherwise that stands for a restoration which generation control has had minutes to prepare.
  bool is_early_reclose_a_deficit = false;
  /// If false, every close adds a deficit, which only the governors and generation control answer.
  bool is_pickup_dispatched = true;
};

/// An island with a load, other than the main one.
struct OtherIsland {
  BusIndex first_bus = 0;
  /// Those whose meters read its frequency.
  std::vector<SubstationId> substations;
  /// False if it has no governor. Its load is then lost, and its frequencies have no meaning.
  bool is_energized = true;
  /// It has separated since the last reset_min_frequency.
  bool is_new = false;
  /// It was de-energized or had collapsed at that reset.
  bool was_down = false;
  double frequency_hz = 0;
  /// Since that reset.
  double min_frequency_hz = 0;
  double max_frequency_hz = 0;
};

/// Every change acts at the time of the last advance_to. The model must outlive the simulation.
class GridSimulation {
 public:
  /// Drift keeps each feeder within this share of its stepped nominal load.
  static constexpr double max_drift = 0.02;
  /// An island other than the main one collapses this far from nominal, and stays at that frequency
  /// until it is joined again.
  static constexpr double collapse_deviation_pu = 0.05;

  GridSimulation(const GridModel& model, const SimulationOptions& options, TimePoint start);

  /// Does nothing for a time in the past.
  void advance_to(TimePoint now);

  /// Returns false if the element is already out of service. With a run_down_time, which needs a
  /// supply, its output falls linearly to 0. It counts as out of service from the start, and has no
  /// governor, but keeps its inertia until the end.
  bool trip_element(ContingencyId contingency, Duration run_down_time = {});
  /// Unlike in a restoration, dispatch does not make room: the supply's output, which rises over
  /// ramp_time, is a surplus. Returns false if the element is in service.
  bool return_supply(ContingencyId contingency, Duration ramp_time);
  /// Whether return_supply has acted on it since its last restoration.
  bool has_returned(ContingencyId contingency) const {
    return returned_elements_.contains(contingency);
  }
  /// Returns false if the element is in service and has not returned. Restoring the last one resets
  /// the frequency.
  bool restore_element(ContingencyId contingency);
  /// Opens the unit's breaker, which removes its inertia and its governor too. Returns false if it
  /// is open. A monitored unit returns with its contingency, and any other by restore_unit.
  bool trip_unit(UnitId unit);
  /// As restore_element. Returns false unless the unit is one of get_tripped_units.
  bool restore_unit(UnitId unit);
  /// Those that trip_unit has opened, and that no contingency monitors.
  const std::set<UnitId>& get_tripped_units() const { return tripped_units_; }
  bool is_unit_closed(UnitId unit) const {
    return power_flow_.get_topology().generators[get_generator_index(unit)];
  }
  /// Returns whether the breaker moved.
  bool set_feeder_closed(FeederId feeder, bool is_closed);
  void set_pickup_dispatched(bool is_dispatched) { is_pickup_dispatched_ = is_dispatched; }
  /// Scales every load by 1 + percent / 100; steps compound.
  void step_load(double percent);

  TimePoint get_time() const { return now_; }
  bool is_element_in_service(ContingencyId contingency) const;
  bool is_feeder_closed(FeederId feeder) const { return is_feeder_closed_[feeder]; }
  /// 0 for an open or de-energized feeder.
  double get_feeder_load_mw(FeederId feeder) const;
  /// This and the extremes below are the main island's.
  double get_frequency_hz() const;
  double get_local_frequency_hz(SubstationId substation) const;
  /// With includes_prediction, the extremes include those from now on if nothing else happens.
  std::vector<OtherIsland> list_other_islands(bool includes_prediction = false) const;
  /// Solved on first use after a change.
  const FlowSolution& get_flows() const;
  /// The true reading of any point now. A contingency point has the time of its last switching.
  PointSample measure_point(PointId point) const;

  double get_max_loading_percent() const;
  /// The same topology with every feeder closed.
  double compute_max_loading_without_shed_percent() const;
  /// The lowest and the highest frequency since the last reset_min_frequency.
  double get_min_frequency_hz() const;
  double get_max_frequency_hz() const;
  void reset_min_frequency();
  /// The lowest frequency from now on if nothing else happens. It leaves out automatic generation
  /// control, and so overstates the drop by up to a tenth.
  double predict_min_frequency_hz() const;
  double predict_max_frequency_hz() const;

 private:
  struct Drift {
    double amplitude = 0;
    double phase_rad = 0;
  };

  struct Ramp {
    ContingencyId contingency = 0;
    TimePoint started_at{};
    Duration duration{};
    double from_mw = 0;
    double to_mw = 0;
    double output_mw = 0;
    bool is_return = false;
  };

  struct IslandState {
    FrequencyState frequency;
    /// The deficit that automatic generation control has not yet replaced.
    double deficit_mw = 0;
    /// What the closes since the last advance_to draw from the rotating masses.
    double pickup_energy_mw_s = 0;
    FrequencyExtremes extremes;
    bool has_load = false;
    bool has_collapsed = false;
    /// See OtherIsland.
    bool is_energized = true;
    bool is_new = false;
    bool was_down = false;
    mutable std::optional<FrequencyResponse> response;
    /// The deficit beyond the capacity of all units; computed with response.
    mutable double unreplaceable_mw = 0;
  };

  /// Each island continues from the state of the one that it was part of.
  void set_topology(Topology topology);
  void classify_islands();
  bool has_own_frequency(std::uint32_t island) const;
  void advance_island(std::uint32_t index, Duration step);
  bool is_island_unit(const PowerFlow& power_flow, std::size_t unit, std::uint32_t island) const;
  void start_run_down(ContingencyId contingency, Duration duration);
  void advance_ramps(TimePoint time);
  /// Call after a ramp has been added or removed.
  void update_governed_units();
  void cancel_ramp(ContingencyId contingency);
  /// Calls open, which takes an element out of service, and adds what that loses to the deficit.
  void apply_opening(const std::function<void()>& open);
  void set_unit_closed(UnitId unit, bool is_closed);
  bool is_intact() const;
  void reset_if_intact();
  void update_demand();
  void update_dispatch();
  void discard_solutions();
  bool set_element_in_service(ContingencyId contingency, bool is_in_service);
  std::vector<double> get_connected_loads() const;
  /// By island: scheduled generation minus connected load.
  std::vector<double> compute_surpluses_mw() const;
  /// The element's share of the imbalance that dispatch has already replaced; 0 for a line.
  double compute_redispatch_mw(ContingencyId contingency) const;
  /// The units' outputs once the island's have added added_mw, each up to its capacity. What
  /// they cannot add comes off load_mw.
  std::vector<double> compute_outputs_mw(std::uint32_t island, double added_mw,
                                         std::vector<double>& load_mw) const;
  const FrequencyResponse& get_response(std::uint32_t index) const;

  const GridModel* model_;
  /// The model without the governors of the units in ramps_; null before the first ramp.
  std::shared_ptr<const GridModel> governed_model_;
  /// Dispatch is scheduled for the grid with every element in service.
  PowerFlow intact_power_flow_;
  PowerFlow power_flow_;
  TimePoint start_;
  TimePoint now_;
  TimePoint demand_updated_at_;
  TimePoint restored_at_ = TimePoint::min();
  double drift_rad_per_s_;
  bool is_early_reclose_a_deficit_;
  bool is_pickup_dispatched_;
  double load_scale_ = 1;
  std::vector<Drift> drifts_;
  std::vector<double> demand_mw_;
  /// With every feeder closed.
  std::vector<double> full_load_setpoint_mw_;
  std::vector<double> setpoint_mw_;
  std::vector<bool> is_feeder_closed_;
  /// By feeder: its breaker's operation counter.
  std::vector<std::uint32_t> opening_counts_;
  /// False for a feeder that has been open since the last restoration.
  std::vector<bool> is_feeder_dispatched_;
  std::vector<TimePoint> element_moved_at_;
  /// By unit.
  std::map<std::uint32_t, Ramp> ramps_;
  std::set<ContingencyId> returned_elements_;
  std::set<UnitId> tripped_units_;
  /// Indexed as the islands of power_flow_.
  std::vector<IslandState> islands_;
  std::vector<BusIndex> first_buses_;
  /// By substation: the island whose frequency its meter reads.
  std::vector<std::uint32_t> substation_islands_;
  mutable std::optional<FlowSolution> flows_;
};

}  // namespace ras::sim

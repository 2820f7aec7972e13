#pragma once

#include <map>
#include <optional>

#include "arming/types/arming_alarm.hpp"
#include "base/time.hpp"
#include "grid/grid_model.hpp"

namespace ras {

enum class SubstationHealth : std::uint8_t {
  healthy,
  /// Heard, but acting on its local default.
  degraded,
  /// Not heard, or heard but receiving no tables, so that an event may not reach it.
  silent,
};

struct PointState {
  /// Screened, and substituted if is_trusted is false. 0 if the breaker is open.
  float mw = 0;
  bool is_closed = true;
  bool is_trusted = true;
  /// A plausible value to which the point has jumped, and which has not yet persisted.
  std::optional<float> jump_mw;
  /// For an untrusted unit: a high estimate, for which its loss is sized. For an open feeder: its
  /// load before the opening, if that is known.
  float max_mw = 0;
  /// False for an actuator that no command can reach, or that counts as closed but may be open.
  bool is_sheddable = true;
  /// For a feeder: its substation has no valid position of it, so a command may not reach it.
  bool is_bay_silent = false;
  /// For a supply: what its relays read, and would report at its loss, if that is less than mw.
  std::optional<float> low_relay_mw;
  /// For a feeder that counts as load: it keeps its share of the zone's cap, since it may be open.
  bool may_be_shed = false;
  /// Its breaker has failed to open. A feeder is then the last resort, and a unit is not armed.
  bool has_failed_breaker = false;
  /// For an untrusted unit: its meter works, and only its last sample predates a switching.
  bool is_outdated = false;

  bool is_measured() const { return is_trusted || is_outdated; }
};

/// The measured course of the frequency. A drop is nominal frequency minus frequency.
struct FrequencyTrend {
  double drop_hz = 0;
  /// The drop after the governors' lag.
  double lagged_drop_hz = 0;
  double drop_rate_hz_per_s = 0;
  /// The rate reflects every change of the balance before this time.
  TimePoint rate_measured_from{};
};

/// The measurements of an island other than the main one.
struct IslandFrequency {
  /// Its lowest bus.
  BusIndex first_bus = 0;
  double frequency_hz = 0;
  std::optional<FrequencyTrend> trend;
};

/// What an event or an order has shed, less the supply that was lost.
struct Imbalance {
  /// Of the detection or the order.
  TimePoint time{};
  double surplus_mw = 0;
  /// Absent for an order.
  std::optional<ContingencyId> contingency;

  bool operator==(const Imbalance&) const = default;
};

/// The screened state of the grid at one instant. Each vector is indexed as in GridModel.
struct GridSnapshot {
  TimePoint time{};
  std::vector<PointState> feeders;
  std::vector<PointState> generators;
  /// mw is the flow from -> to. A branch is closed if both of its ends are.
  std::vector<PointState> branches;
  std::vector<SubstationHealth> substations;
  /// The median over the main island's substations; nominal if none reports it.
  double frequency_hz = 0;
  /// Supply has been lost so recently that the frequency does not yet show all of its effect.
  bool has_recent_loss = false;
  std::vector<ArmingAlarm> alarms;
  /// Shown closed above, although they close only at the table's activation; in ascending order.
  std::vector<FeederId> reclosing_feeders;
  /// Out of service, but to be armed in case they return and trip again; in ascending order.
  std::vector<ContingencyId> returning_contingencies;
  /// By zone, from a DriftMeter; empty if drift is not measured.
  std::vector<float> zone_drifts;
  /// If absent, the frequency is steady at frequency_hz.
  std::optional<FrequencyTrend> frequency_trend;
  /// Those that the state above includes. The ones that the trend cannot show yet are added to it.
  std::vector<Imbalance> recent_imbalances;
  /// The recovery of a supply, if that is the latest event and frequency_hz can still lag it.
  std::optional<Imbalance> recent_return;
  /// Kept from new events, for relief that a storm has withheld.
  double reserved_surplus_mw = 0;
  /// What the previous table can still open within a zone's cap; in ascending order.
  std::vector<FeederId> capped_feeders;
  /// The outputs of the units that the storm in progress has tripped. They count towards the cap.
  std::map<UnitId, double> storm_units_mw;
  /// For each other island in which a substation reports the frequency.
  std::vector<IslandFrequency> island_frequencies;
  /// For a line whose recent shed still stands in part: its lost flow, less that load. Its return
  /// is a surplus of that load, so a second loss needs no more than this.
  std::map<ContingencyId, double> max_repeated_losses_mw;
};

/// The model's own state, with every feeder and every generating unit scaled by load_scale.
/// Interconnectors keep their import. Branch flows are left unmeasured.
GridSnapshot make_nominal_snapshot(const GridModel& model, double load_scale = 1);

}  // namespace ras

#pragma once

#include <optional>

#include "arming/arming_alarm.hpp"
#include "common/time.hpp"
#include "grid/grid_model.hpp"

namespace ras {

enum class SubstationHealth : std::uint8_t {
  healthy,
  /// Heard, but acting on its local default.
  degraded,
  silent,
};

struct PointState {
  /// Screened, and substituted if is_trusted is false. 0 if the breaker is open.
  float mw = 0;
  bool is_closed = true;
  bool is_trusted = true;
  /// A plausible value to which the point has jumped, and which has not yet persisted.
  std::optional<float> jump_mw;
  /// For an untrusted unit: a high estimate, for which its loss is sized.
  float max_mw = 0;
};

/// The screened state of the grid at one instant. Each vector is indexed as in GridModel.
struct GridSnapshot {
  TimePoint time{};
  std::vector<PointState> feeders;
  std::vector<PointState> generators;
  /// mw is the flow from -> to. A branch is closed if both of its ends are.
  std::vector<PointState> branches;
  std::vector<SubstationHealth> substations;
  /// The median over the substations; nominal if none reports it.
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
};

/// The model's own state, with every feeder and every generating unit scaled by load_scale.
/// Interconnectors keep their import. Branch flows are left unmeasured.
GridSnapshot make_nominal_snapshot(const GridModel& model, double load_scale = 1);

}  // namespace ras

#pragma once

#include "arming/reporting/arming_matrix.hpp"
#include "controller/iec104/event_points.hpp"
#include "controller/iec104/trip_points.hpp"
#include "controller/types/controller_view.hpp"

namespace ras::iec104 {

/// The point list of docs/reference/iec104.md. Masters depend on these: never renumber them.
namespace addresses {
inline constexpr ObjectAddress armed_mw = 1;
inline constexpr ObjectAddress import_mw = 2;
inline constexpr ObjectAddress safe_import_limit_mw = 3;
inline constexpr ObjectAddress import_limit_age_s = 4;
inline constexpr ObjectAddress import_constraint_kind = 5;
inline constexpr ObjectAddress import_constraint_contingency = 6;
inline constexpr ObjectAddress import_constraint_branch = 7;
inline constexpr ObjectAddress armed_unit_mw = 8;
inline constexpr ObjectAddress is_armed = 100;
inline constexpr ObjectAddress is_episode_open = 101;
inline constexpr ObjectAddress has_alarm = 102;
inline constexpr ObjectAddress is_monitor_only = 103;
inline constexpr ObjectAddress first_controller_alarm = 1000;
inline constexpr ObjectAddress first_arming_alarm = 1100;
inline constexpr ObjectAddress first_field_alarm = 1200;
inline constexpr ObjectAddress first_zone_armed_mw = 10'000;
inline constexpr ObjectAddress first_contingency_armed_mw = 100'000;
inline constexpr ObjectAddress first_contingency_event = 200'000;
inline constexpr ObjectAddress first_contingency_unprotected = 300'000;
inline constexpr ObjectAddress first_contingency_unit_mw = 400'000;
inline constexpr ObjectAddress first_unit_tripped = 500'000;
inline constexpr ObjectAddress first_feeder_shed = 1'000'000;
}  // namespace addresses

/// Derives the points from a controller's views.
class SchemePoints {
 public:
  /// Returns every point of the model in force, in one order. A point's time is that of its trip,
  /// event, alarm or table, and otherwise the view's.
  std::vector<Point> list_points(const ControllerView& view);
  /// The events' and the actuators' changes up to the last call of list_points.
  std::vector<Point> take_changes();

 private:
  std::vector<Point> list_measurements(const ControllerView& view, const TablePointer& table);
  void append_protection(const ControllerView& view, std::vector<Point>& points) const;

  std::shared_ptr<const GridModel> grid_;
  /// Decoding a table takes milliseconds, so it is done once for each.
  TablePointer decoded_table_;
  ComputedTable computed_;
  ArmingMatrix matrix_;
  std::vector<ContingencyId> inactive_contingencies_;
  std::vector<Point> measurements_;
  EventPoints event_points_{addresses::first_contingency_event};
  TripPoints unit_points_{ActuatorKind::unit, addresses::first_unit_tripped};
  TripPoints feeder_points_{ActuatorKind::feeder, addresses::first_feeder_shed};
};

}  // namespace ras::iec104

#include "controller/iec104/scheme_points.hpp"

#include <algorithm>
#include <numeric>

#include "base/time_units.hpp"
#include "controller/alarms/armed_load.hpp"
#include "controller/alarms/protection_state.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras::iec104 {
namespace {

/// Until the controller has caught up, and while it has no leader, its history may lack events and
/// trips.
Quality get_history_quality(const ControllerView& view) {
  if (!view.status.consensus.is_caught_up) {
    return Quality::invalid;
  }
  return view.status.is_stale ? Quality::not_topical : Quality::good;
}

/// A controller can fail to hear of an event or a fault, but invents none.
Quality get_flag_quality(const ControllerView& view, bool is_on) {
  return is_on ? Quality::good : get_history_quality(view);
}

/// A controller that has just started does not know yet that an alarm is off.
Quality get_alarm_quality(const ControllerView& view, bool is_active) {
  return !is_active && view.status.is_starting ? Quality::invalid
                                               : get_flag_quality(view, is_active);
}

/// One point for each name, on while an alarm of that name is active for any subject.
void append_alarms(const ControllerView& view, ObjectAddress address, const std::string& prefix,
                   std::span<const std::string_view> names, std::vector<Point>& points) {
  for (const std::string_view name : names) {
    const auto alarm = std::ranges::find(*view.alarms, prefix + std::string(name), &Alarm::name);
    const bool is_active = alarm != view.alarms->end();
    points.push_back({address++, is_active, get_alarm_quality(view, is_active),
                      is_active ? alarm->raised_at : view.status.time});
  }
}

/// Whether the controller has had no time yet to hear some field node.
bool awaits_heartbeats(const ControllerView& view) {
  return view.status.is_field_unknown || (view.status.is_starting && view.field->has_silent_node());
}

/// With no table, every value is 0.
std::vector<Point> compute_measurements(const GridModel& grid, const ComputedTable& computed,
                                        const ArmingMatrix& matrix,
                                        std::span<const ContingencyId> inactive) {
  std::vector<double> zone_mw(grid.zones.size());
  std::vector<float> contingency_mw(grid.contingencies.size());
  std::vector<float> contingency_unit_mw(grid.contingencies.size());
  double unit_mw = 0;
  if (!computed.details.contingencies.empty()) {
    const ArmedLoad armed = compute_armed_load(grid, computed, matrix, inactive);
    zone_mw = armed.zone_mw;
    unit_mw = sum_outputs_mw(armed.units);
    for (ContingencyId index = 0; index < contingency_mw.size(); ++index) {
      if (armed.is_armed[index]) {
        contingency_mw[index] = computed.details.contingencies.at(index).armed_mw;
        contingency_unit_mw[index] = computed.details.contingencies.at(index).unit_mw;
      }
    }
  }
  std::vector<Point> points = {
      {addresses::armed_mw, static_cast<float>(std::reduce(zone_mw.begin(), zone_mw.end()))},
      {addresses::import_mw, computed.details.import_mw}};
  points.push_back({addresses::armed_unit_mw, static_cast<float>(unit_mw)});
  for (ZoneId zone = 0; zone < zone_mw.size(); ++zone) {
    points.push_back({addresses::first_zone_armed_mw + zone, static_cast<float>(zone_mw[zone])});
  }
  for (ContingencyId index = 0; index < contingency_mw.size(); ++index) {
    points.push_back({addresses::first_contingency_armed_mw + index, contingency_mw[index]});
  }
  for (ContingencyId index = 0; index < contingency_mw.size(); ++index) {
    points.push_back({addresses::first_contingency_unit_mw + index, contingency_unit_mw[index]});
  }
  return points;
}

std::vector<Point> list_limit_points(const ImportLimit& limit, TimePoint now) {
  const auto convert_id = [](std::optional<std::uint32_t> id) {
    return id ? static_cast<float>(*id) : -1.0F;
  };
  const Duration age = get_limit_age(limit, now).value_or(Duration{});
  return {{addresses::safe_import_limit_mw, limit.limit_mw},
          {addresses::import_limit_age_s, static_cast<float>(to_seconds(age))},
          {addresses::import_constraint_kind, static_cast<float>(limit.constraint.kind)},
          {addresses::import_constraint_contingency, convert_id(limit.constraint.contingency)},
          {addresses::import_constraint_branch, convert_id(limit.constraint.branch)}};
}

}  // namespace

std::vector<Point> SchemePoints::list_points(const ControllerView& view) {
  if (const auto& grid = view.history->models.back()->grid; grid != grid_) {
    grid_ = grid;
    measurements_.clear();
  }
  const TimePoint now = view.status.time;
  const TablePointer table = view.history->find_active_table(now);
  std::vector<Point> points = list_measurements(view, table);
  points.push_back({addresses::is_armed, view.status.is_armed, Quality::good, now});
  points.push_back({addresses::is_episode_open, view.status.is_episode_open,
                    get_flag_quality(view, view.status.is_episode_open), now});
  const bool has_alarm = !std::ranges::all_of(*view.alarms, &Alarm::is_notice);
  points.push_back({addresses::has_alarm, has_alarm, get_alarm_quality(view, has_alarm), now});
  points.push_back({addresses::is_monitor_only, view.history->is_monitor_only(),
                    get_history_quality(view), now});
  append_alarms(view, addresses::first_controller_alarm, "", alarm_names::all, points);
  append_alarms(view, addresses::first_arming_alarm, "", arming_alarm_names, points);
  append_alarms(view, addresses::first_field_alarm, "node_", field_alarm_names, points);
  event_points_.append_points(view, table, get_history_quality(view), points);
  append_protection(view, points);
  unit_points_.append_points(view, get_history_quality(view), points);
  feeder_points_.append_points(view, get_history_quality(view), points);
  return points;
}

std::vector<Point> SchemePoints::list_measurements(const ControllerView& view,
                                                   const TablePointer& table) {
  if (measurements_.empty() || table != decoded_table_) {
    computed_ = table ? decode_stored_table(*table) : ComputedTable{};
    matrix_ = table ? compute_arming_matrix(*grid_, computed_) : ArmingMatrix{};
    measurements_.clear();
    decoded_table_ = table;
  }
  auto inactive = table ? list_inactive_contingencies(*grid_, computed_, *view.field)
                        : std::vector<ContingencyId>{};
  if (measurements_.empty() || inactive != inactive_contingencies_) {
    measurements_ = compute_measurements(*grid_, computed_, matrix_, inactive);
    inactive_contingencies_ = std::move(inactive);
  }
  Quality quality =
      table && !awaits_heartbeats(view) ? get_history_quality(view) : Quality::invalid;
  if (quality == Quality::good &&
      view.status.time > table->image.id.snapshot_time + timing::table_life) {
    quality = Quality::not_topical;
  }
  const ImportLimit limit = assess_import_limit(*grid_, *view.field, computed_.details,
                                                matrix_.rows, view.history->is_monitor_only());
  // The age is that at the points' time tag, so that it changes only with the table.
  const std::vector<Point> limit_points =
      list_limit_points(limit, table ? table->image.header.activation_time : TimePoint{});
  std::vector<Point> points = measurements_;
  points.insert(std::ranges::upper_bound(points, addresses::import_mw, {}, &Point::address),
                limit_points.begin(), limit_points.end());
  for (Point& point : points) {
    const bool is_unknown =
        limit.is_unknown() && std::ranges::count(limit_points, point.address, &Point::address) > 0;
    point.quality = is_unknown ? Quality::invalid : quality;
    point.time =
        point.quality == Quality::good ? table->image.header.activation_time : view.status.time;
  }
  return points;
}

std::vector<Point> SchemePoints::take_changes() {
  std::vector<Point> changes = event_points_.take_changes();
  std::ranges::copy(unit_points_.take_changes(), std::back_inserter(changes));
  std::ranges::copy(feeder_points_.take_changes(), std::back_inserter(changes));
  return changes;
}

void SchemePoints::append_protection(const ControllerView& view, std::vector<Point>& points) const {
  const std::vector<Protection> protections = assess_protection(*grid_, view, computed_, matrix_);
  const bool is_field_known = !awaits_heartbeats(view);
  for (ContingencyId index = 0; index < grid_->contingencies.size(); ++index) {
    const bool is_known = is_field_known && index < protections.size();
    const auto is_unprotected = [&] {
      const ContingencyDetails& single = computed_.details.contingencies[index];
      return protections[index].state == ProtectionState::unprotected ||
             (view.history->is_monitor_only() && (single.feeder_count > 0 || single.unit_mw > 0) &&
              protections[index].state != ProtectionState::out_of_service);
    };
    points.push_back({addresses::first_contingency_unprotected + index,
                      is_known && is_unprotected(),
                      is_known ? get_history_quality(view) : Quality::invalid, view.status.time});
  }
}

}  // namespace ras::iec104

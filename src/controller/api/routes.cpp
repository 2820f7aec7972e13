#include "controller/api/routes.hpp"

namespace ras::api {

std::span<const Route> get_routes() {
  using enum UserRole;
  static const std::vector<Route> routes = {
      {"GET", "/status", viewer, get_status},
      {"GET", "/grid", viewer, get_grid},
      {"GET", "/grid/model", viewer, get_grid_file},
      {"GET", "/grid/map", viewer, get_grid_map},
      {"GET", "/measurements", viewer, get_measurements},
      {"GET", "/health", viewer, get_health},
      {"GET", "/alarms", viewer, get_alarms},
      {"GET", "/metrics", viewer, get_metrics},

      {"GET", "/tables", viewer, list_tables, {"limit", "cursor"}},
      {"GET", "/tables/{version}", viewer, get_table},
      {"GET", "/matrix", viewer, get_matrix, {"version"}},
      {"GET", "/zones", viewer, get_zones, {"version"}},
      {"GET", "/units", viewer, list_units},
      {"GET", "/entry", viewer, get_entry_explanation, {"contingencies", "version"}},

      {"GET", "/settings", viewer, get_settings},
      {"PATCH", "/settings", engineer, change_settings},
      {"POST", "/settings/preview", operator_role, preview_settings},
      {"POST", "/settings/rollback", engineer, roll_back_settings},
      {"GET", "/settings/history", viewer, list_settings_revisions, {"limit", "cursor"}},
      {"GET", "/settings/history/{revision}", viewer, get_settings_revision},

      {"GET", "/model", viewer, get_model},
      {"PUT", "/model", engineer, change_model},
      {"POST", "/model/preview", operator_role, preview_model},
      {"GET", "/model/history", viewer, list_model_revisions, {"limit", "cursor"}},
      {"GET", "/model/history/{revision}", viewer, get_model_revision},

      {"GET", "/actions", viewer, list_actions, {"limit", "cursor"}},
      {"GET", "/commands/{command_id}", viewer, get_command},
      {"POST", "/functional-tests", operator_role, start_functional_test},
      {"POST", "/manual-sheds", operator_role, shed_manually},
      {"POST", "/manual-sheds/preview", operator_role, preview_manual_shed},
      {"POST", "/restorations", operator_role, restore_feeders},
      {"POST", "/restorations/preview", operator_role, preview_restoration},
      {"GET", "/shed-feeders", viewer, list_shed_feeders},
      {"POST", "/cancellations", operator_role, cancel_command},
      {"POST", "/alarm-acknowledgements", operator_role, acknowledge_alarm},
      {"GET", "/breaker-failures", viewer, list_breaker_failures},
      {"POST", "/breaker-clearances", operator_role, clear_breaker_failures},
      {"POST", "/recovery-overrides", engineer, override_recovery},

      {"GET", "/monitor-only", viewer, get_monitor_only},
      {"PUT", "/monitor-only", engineer, set_monitor_only},

      {"GET", "/upgrade", viewer, get_upgrade},
      {"POST", "/upgrade/hold", engineer, hold_upgrade},
      {"POST", "/upgrade/finish", engineer, finish_upgrade},

      {"GET", "/incidents", viewer, list_incident_totals, {"limit", "cursor"}},
      {"GET", "/incidents/{incident_id}", viewer, get_incident, {"operations"}},
      {"GET", "/incidents/{incident_id}/comtrade", viewer, get_incident_comtrade},
      {"GET", "/episodes", viewer, list_episodes, {"limit", "cursor"}},
      {"GET", "/events", viewer, list_events, {"limit", "cursor"}},
      {"GET", "/events/{event_id}", viewer, get_event},
      {"GET", "/events/{event_id}/sequence.csv", viewer, get_event_sequence},
      {"GET", "/underfrequency-sheds", viewer, list_underfrequency_records, {"limit", "cursor"}},
      {"GET", "/openings", viewer, list_uncommanded_openings, {"limit", "cursor", "feeder"}},
      {"GET", "/unit-openings", viewer, list_unit_openings, {"limit", "cursor", "unit"}},
      {"GET", "/loop-actions", viewer, list_loop_actions, {"limit", "cursor"}},
      {"GET", "/relief-proposal", viewer, get_relief_proposal},
      {"GET", "/trips", viewer, list_trips, {"limit", "cursor", "feeder"}},
      {"GET", "/unit-trips", viewer, list_unit_trips, {"limit", "cursor", "unit"}},
  };
  return routes;
}

}  // namespace ras::api

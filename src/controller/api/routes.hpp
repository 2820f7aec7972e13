#pragma once

// The authenticated routes under /api/v1; docs/openapi.yaml specifies each.

#include <span>

#include "admin/accounts/users_file.hpp"
#include "config/controller_config.hpp"
#include "controller/api/cpu_quota.hpp"
#include "controller/api/request.hpp"
#include "controller/api/table_cache.hpp"
#include "controller/commands/operator_service.hpp"

namespace ras::api {

/// What the handlers share while one grid model is in force.
struct Context {
  Context(OperatorService& operator_service, ModelPointer revision,
          std::vector<ApiEndpoint> api_endpoints)
      : service(operator_service),
        model(std::move(revision)),
        endpoints(std::move(api_endpoints)) {}

  OperatorService& service;
  ModelPointer model;
  std::vector<ApiEndpoint> endpoints;
  const GridModel& grid = *model->grid;
  TableCache tables;
  LazyValue<std::string> grid_document;
  LazyValue<std::string> grid_file;
  LazyValue<std::string> map_document;
  /// Held during a preview, so that previews never take more than one core from the controller.
  std::mutex preview_mutex;
};

struct Route {
  std::string_view method;
  /// May contain one parameter in braces.
  std::string_view path;
  UserRole role;
  Reply (*handle)(Context&, const Request&);
  std::vector<std::string_view> query_names;
};

std::span<const Route> get_routes();

// status_routes.cpp
Json make_status_document(const Context& context, const ControllerView& view);
Reply get_status(Context& context, const Request& request);
Reply get_grid(Context& context, const Request& request);
Reply get_grid_file(Context& context, const Request& request);
Reply get_health(Context& context, const Request& request);

// measurement_routes.cpp
/// Null unless the controller has a current measurement.
Json convert_live_frequency(const ControllerView& view);
Reply get_grid_map(Context& context, const Request& request);
Reply get_measurements(Context& context, const Request& request);

// alarm_routes.cpp
Json convert_alarm(const GridModel& grid, const Alarm& alarm);
Reply get_alarms(Context& context, const Request& request);
Reply acknowledge_alarm(Context& context, const Request& request);

// loop_routes.cpp
Reply list_loop_actions(Context& context, const Request& request);
Reply get_relief_proposal(Context& context, const Request& request);

// breaker_routes.cpp
Reply list_breaker_failures(Context& context, const Request& request);
Reply clear_breaker_failures(Context& context, const Request& request);

// unit_routes.cpp
Reply list_units(Context& context, const Request& request);

// table_routes.cpp
Reply list_tables(Context& context, const Request& request);
Reply get_table(Context& context, const Request& request);
Reply get_matrix(Context& context, const Request& request);
Reply get_zones(Context& context, const Request& request);
Reply get_entry_explanation(Context& context, const Request& request);

// model_routes.cpp
Reply get_model(Context& context, const Request& request);
Reply list_model_revisions(Context& context, const Request& request);
Reply get_model_revision(Context& context, const Request& request);
Reply preview_model(Context& context, const Request& request);
Reply change_model(Context& context, const Request& request);

// settings_routes.cpp
/// Whether the substation holds both a table and a local default of this revision or a later one.
bool holds_settings(const History& history, const NodeHealth& substation, std::uint64_t revision);
Reply get_settings(Context& context, const Request& request);
Reply change_settings(Context& context, const Request& request);
Reply roll_back_settings(Context& context, const Request& request);
Reply list_settings_revisions(Context& context, const Request& request);
Reply get_settings_revision(Context& context, const Request& request);
Reply preview_settings(Context& context, const Request& request);

// action_routes.cpp
/// These three throw InputError. A missing array gives no feeders, and an empty one is refused.
std::optional<ZoneId> find_zone_member(const Context& context, const Request& request);
std::vector<FeederId> read_feeder_set(const Context& context, const Request& request,
                                      const std::string& name, std::size_t max_count);
double get_load_member(const Request& request);
/// Returns the result of a command once it is committed. Throws HttpError otherwise. With a
/// rejection, the command is refused with that message, unless an earlier copy was committed.
CommandResult execute_command(Context& context, const Request& request, OperatorCommand command,
                              const std::string& rejection = {});
Reply list_actions(Context& context, const Request& request);
Reply get_command(Context& context, const Request& request);
Reply start_functional_test(Context& context, const Request& request);
Reply shed_manually(Context& context, const Request& request);
Reply preview_manual_shed(Context& context, const Request& request);
Reply restore_feeders(Context& context, const Request& request);
Reply cancel_command(Context& context, const Request& request);
Reply override_recovery(Context& context, const Request& request);

// monitor_only_routes.cpp
Reply get_monitor_only(Context& context, const Request& request);
Reply set_monitor_only(Context& context, const Request& request);
// restoration_routes.cpp
Reply list_shed_feeders(Context& context, const Request& request);
Reply preview_restoration(Context& context, const Request& request);

// upgrade_routes.cpp
Reply get_upgrade(Context& context, const Request& request);
Reply hold_upgrade(Context& context, const Request& request);
Reply finish_upgrade(Context& context, const Request& request);

// event_routes.cpp
Reply list_episodes(Context& context, const Request& request);
Reply list_events(Context& context, const Request& request);
Reply get_event(Context& context, const Request& request);
Reply get_event_sequence(Context& context, const Request& request);
Reply list_underfrequency_records(Context& context, const Request& request);
Reply list_uncommanded_openings(Context& context, const Request& request);
Reply list_unit_openings(Context& context, const Request& request);
Reply list_trips(Context& context, const Request& request);
Reply list_unit_trips(Context& context, const Request& request);

// incident_routes.cpp
Reply list_incident_totals(Context& context, const Request& request);
Reply get_incident(Context& context, const Request& request);
Reply get_incident_comtrade(Context& context, const Request& request);

// metrics.cpp
Reply get_metrics(Context& context, const Request& request);

}  // namespace ras::api

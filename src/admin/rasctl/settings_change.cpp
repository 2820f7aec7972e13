#include "admin/rasctl/settings_change.hpp"

#include "arming/types/exemptions.hpp"
#include "grid/element_names.hpp"

namespace ras::rasctl {
namespace {

ElementKind get_element_kind(const std::string& field) {
  if (field.ends_with("_feeders")) {
    return ElementKind::feeder;
  }
  if (field.ends_with("_units")) {
    return ElementKind::generator;
  }
  return field.starts_with("zone_") ? ElementKind::zone : ElementKind::contingency;
}

std::string format_transition(const std::string& before, const std::string& after) {
  return before == after ? after : before + " -> " + after;
}

std::string format_mw_transition(const Json& pair) {
  return format_transition(format_decimal(pair.at("before")), format_decimal(pair.at("after")));
}

void print_settings_preview(const GridModel& grid, const Json& preview) {
  fmt::print("Preview against revision {}; nothing is committed.\n\n",
             format_value(preview.at("revision")));
  print_changes(grid, preview.at("changes"));
  print_entry_changes(grid, preview);
}

/// body is the request of the preview; a commit adds to it.
void submit_request(Session& session, const ChangeOptions& options, std::uint64_t current_revision,
                    const std::string& method, const std::string& path, Json body) {
  Connection& connection = session.get_connection();
  if (options.is_preview) {
    session.print_result(
        connection.send_json("POST", "/settings/preview", body),
        [&](const Json& preview) { print_settings_preview(session.get_grid(), preview); });
    return;
  }
  body["expected_revision"] = current_revision;
  body["comment"] = options.comment;
  session.print_result(connection.send_json(method, path, body), [&](const Json& revision) {
    fmt::print("Committed revision {}.\n\n", format_value(revision.at("revision")));
    print_changes(session.get_grid(), revision.at("changes"));
  });
}

}  // namespace

void add_change_options(CLI::App& command, ChangeOptions& options) {
  command.add_flag("--preview", options.is_preview, "Show the effect on the table; commit nothing");
  command.add_option("--expected-revision", options.expected_revision,
                     "Refuse unless this is the current revision, such as the one previewed");
  add_comment_option(command, options.comment);
}

CurrentSettings fetch_settings(Session& session) {
  const GridModel& grid = session.get_grid();
  const Json document = session.get_connection().fetch_json("/settings");
  return {document.at("revision"),
          apply_settings_patch(grid, make_default_settings(grid), document.at("settings"))};
}

void submit_settings(Session& session, const ChangeOptions& options, const CurrentSettings& current,
                     const Settings& settings) {
  check_revision(options, current.revision);
  // Only what changes is sent, since a controller of the previous release lacks some members.
  const Json before = convert_settings_to_json(current.settings);
  Json changes = make_settings_patch(session.get_grid(), current.settings, settings);
  for (const auto& [name, value] : before.items()) {
    if (changes.contains(name) && changes.at(name) == value) {
      changes.erase(name);
    }
  }
  submit_request(session, options, current.revision, "PATCH", "/settings", {{"changes", changes}});
}

void submit_rollback(Session& session, const ChangeOptions& options,
                     std::uint64_t target_revision) {
  const CurrentSettings current = fetch_settings(session);
  check_revision(options, current.revision);
  const auto target =
      session.get_connection().find_json(fmt::format("/settings/history/{}", target_revision));
  const Json settings = convert_settings_to_json(current.settings);
  bool has_other_exemptions = false;
  for (const char* const field : {"protected_feeders", "inhibited_feeders", "inhibited_units"}) {
    if (target && target->at("settings").value(field, Json()) != settings.value(field, Json())) {
      has_other_exemptions = true;
      fmt::print(stderr, "note: revision {} had other {}, which a rollback does not change\n",
                 target_revision, field);
    }
  }
  // A controller of release 0.2 would roll the exemptions back too, so it gets the result instead.
  if (has_other_exemptions &&
      session.get_connection().fetch_json("/status").value("format_level", Json(0)) == 0) {
    Settings restored = apply_settings_patch(
        session.get_grid(), make_default_settings(session.get_grid()), target->at("settings"));
    copy_exemptions(current.settings, restored);
    submit_settings(session, options, current, restored);
    return;
  }
  submit_request(session, options, current.revision, "POST", "/settings/rollback",
                 {{"target_revision", target_revision}});
}

void print_entry_changes(const GridModel& grid, const Json& preview) {
  for (const Json& removed : preview.value("removed_protections", Json::array())) {
    fmt::print("WARNING: this removes the protection of {}: {}.\n",
               grid.contingencies.at(removed.at("contingency")).name,
               format_value(removed.at("reason")));
  }
  fmt::print("\nSafe import limit: {} MW\n",
             format_mw_transition(preview.at("safe_import_limit_mw")));
  if (preview.contains("import_limit")) {
    fmt::print("Then limited by: {}\n",
               format_value(preview.at("import_limit").at("after").at("description")));
  }
  fmt::print("\n");

  TextTable entries({"ID", "CONTINGENCY", "STATE", "ARMED MW", "UNIT MW", "UNITS", "SHORTFALL MW",
                     "FEEDERS ADDED", "REMOVED"});
  for (const Json& row : preview.at("contingencies")) {
    const auto format_member = [&](const char* name, auto format) {
      return format_transition(format(row.at("before").value(name, Json())),
                               format(row.at("after").value(name, Json())));
    };
    entries.add_row({row.at("contingency"), grid.contingencies.at(row.at("contingency")).name,
                     format_member("state", format_value),
                     format_member("armed_mw", format_decimal),
                     format_member("unit_mw", format_decimal), format_member("units", format_value),
                     format_member("shortfall_mw", format_decimal), row.at("added_feeder_count"),
                     row.at("removed_feeder_count")});
  }
  entries.print("No single entry would change.");

  TextTable zones({"ZONE", "ARMED MW"});
  for (const Json& row : preview.at("zones")) {
    if (row.at("armed_mw").at("before") != row.at("armed_mw").at("after")) {
      zones.add_row({grid.zones.at(row.at("zone")).name, format_mw_transition(row.at("armed_mw"))});
    }
  }
  fmt::print("\n");
  zones.print("No zone's armed MW would change.");
}

void check_revision(const ChangeOptions& options, std::uint64_t current_revision) {
  if (options.expected_revision && *options.expected_revision != current_revision) {
    throw CommandError(ExitStatus::failure,
                       fmt::format("--expected-revision is {}, but the current revision is {}",
                                   *options.expected_revision, current_revision));
  }
}

void print_changes(const GridModel& grid, const Json& changes) {
  TextTable table({"SETTING", "NAME", "BEFORE", "AFTER"});
  for (const Json& change : changes) {
    const std::string field = change.at("field");
    const Json& index = change.at("index");
    table.add_row({index.is_null() ? field : field + "." + index.dump(),
                   index.is_null() ? "" : get_element_name(grid, {get_element_kind(field), index}),
                   change.at("before"), change.at("after")});
  }
  table.print("Nothing changes.");
}

}  // namespace ras::rasctl

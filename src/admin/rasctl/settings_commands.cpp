#include "admin/rasctl/settings_change.hpp"
#include "admin/registers/unit_register.hpp"
#include "arming/types/exemptions.hpp"

namespace ras::rasctl {
namespace {

constexpr const char* set_examples = R"(Examples:
  rasctl settings set gain_scale=1.1 --preview
  rasctl settings set zone_priorities.4=0 gains.17=1.2 modes.3=test -m "Outage 2291"
  rasctl settings set contingency_caps_mw.17=400 zone_caps_mw.4=null
  rasctl settings set allows_large_relief.78=yes --preview
  rasctl settings set protected_feeders.F120=yes inhibited_feeders.88=no
  rasctl settings set inhibited_units.12=yes
  rasctl settings set protected_feeders.asset:H-17=no)";

struct ShowArguments {
  std::optional<std::uint64_t> revision;
};

void print_revision(const GridModel& grid, const Json& revision) {
  TextTable table;
  table.add_row({"revision", revision.at("revision")});
  table.add_row({"state", revision.at("state")});
  table.add_row({"substations without it", revision.at("pending_substation_count")});
  if (revision.at("revision") != 0) {
    table.add_row({"committed", fmt::format("{} by {}", format_time(revision.at("time_us")),
                                            format_value(revision.at("user")))});
    table.add_row({"comment", revision.at("comment")});
  }
  const Json defaults = convert_settings_to_json(make_default_settings(grid));
  for (const auto& member : revision.at("settings").items()) {
    const std::string& field = member.key();
    const Json& value = member.value();
    if (field == "gains" || field == "modes" || field == "allows_large_relief" ||
        field.ends_with("_caps_mw")) {
      for (std::size_t index = 0; index < value.size(); ++index) {
        if (value[index] != defaults.at(field).at(index)) {
          table.add_row({fmt::format("{}.{}", field, index), value[index]});
        }
      }
      table.add_row({"other " + field, defaults.at(field).at(0)});
    } else if (field.ends_with("_feeders") && value.size() > 20) {
      table.add_row({field, fmt::format("{} feeders; see `rasctl export feeders`", value.size())});
    } else {
      table.add_row({field, value});
    }
  }
  table.print();
  if (!revision.at("changes").is_null()) {
    fmt::print("\nChanged by this revision:\n");
    print_changes(grid, revision.at("changes"));
  }
}

void show_settings(Session& session, const ShowArguments& arguments) {
  const std::string path =
      arguments.revision ? fmt::format("/settings/history/{}", *arguments.revision) : "/settings";
  session.print_result(session.get_connection().fetch_json(path),
                       [&](const Json& revision) { print_revision(session.get_grid(), revision); });
}

void list_revisions(Session& session, const ListArguments& arguments) {
  session.print_result(session.get_connection().fetch_items("/settings/history", arguments.limit),
                       [](const Json& items) {
                         TextTable table({"REVISION", "TIME", "USER", "CHANGED", "COMMENT"});
                         for (const Json& item : items) {
                           std::set<std::string> fields;
                           for (const Json& change : item.at("changes")) {
                             fields.insert(change.at("field").get<std::string>());
                           }
                           table.add_row({item.at("revision"), format_time(item.at("time_us")),
                                          item.at("user"), fields, item.at("comment")});
                         }
                         table.print();
                       });
}

/// JSON if it is valid as such, and otherwise a string.
Json parse_value(const std::string& text) {
  Json value = Json::parse(text, nullptr, false);
  return value.is_discarded() ? Json(text) : value;
}

/// assignment is FIELD=VALUE or FIELD.ELEMENT=VALUE. It is added to patch, or for one feeder
/// or unit applied to settings.
void add_assignment(Session& session, const std::string& assignment, Json& patch,
                    Settings& settings) {
  const auto equals = assignment.rfind('=');
  if (equals == std::string::npos) {
    throw InputError("'{}' is not FIELD=VALUE or FIELD.ELEMENT=VALUE", assignment);
  }
  const std::string value = assignment.substr(equals + 1);
  const auto dot = std::min(assignment.find('.'), equals);
  const std::string field = assignment.substr(0, dot);
  if (patch.contains(field) && (dot == equals || !patch[field].is_object())) {
    throw InputError("{} is assigned twice", field);
  }
  if (dot == equals) {
    const auto flag = field == "allows_relief_beyond_entry" ? parse_flag(value) : std::nullopt;
    patch[field] = flag ? Json(*flag) : parse_value(value);
    return;
  }
  const std::string element = assignment.substr(dot + 1, equals - dot - 1);
  const auto require_flag = [&] {
    const auto flag = parse_flag(value);
    if (!flag) {
      throw InputError("{}.{} is '{}', but must be yes or no", field, element, value);
    }
    return *flag;
  };
  if (field == "protected_feeders" || field == "inhibited_feeders") {
    set_exemption(
        NameIndex::index_feeders(session.get_grid()).resolve_asset(element),
        field == "protected_feeders" ? &Settings::protected_feeders : &Settings::inhibited_feeders,
        require_flag(), settings);
  } else if (field == "inhibited_units") {
    const UnitId unit = resolve_unit_argument(session.get_grid(), element);
    set_unit_inhibit(unit, require_flag(), settings);
  } else if (field == "allows_large_relief") {
    patch[field][std::to_string(session.resolve_contingency(element))] = require_flag();
  } else if (field == "zone_priorities" || field == "zone_caps_mw") {
    patch[field][std::to_string(session.resolve_zone(element))] = parse_value(value);
  } else if (field == "gains" || field == "modes" || field == "contingency_caps_mw") {
    patch[field][std::to_string(session.resolve_contingency(element))] = parse_value(value);
  } else {
    throw InputError("'{}' is not a setting with elements", field);
  }
}

struct SetArguments {
  std::vector<std::string> assignments;
  ChangeOptions change;
};

void set_settings(Session& session, const SetArguments& arguments) {
  const CurrentSettings current = fetch_settings(session);
  Settings settings = current.settings;
  Json patch = Json::object();
  for (const std::string& assignment : arguments.assignments) {
    add_assignment(session, assignment, patch, settings);
  }
  if ((patch.contains("protected_feeders") &&
       settings.protected_feeders != current.settings.protected_feeders) ||
      (patch.contains("inhibited_feeders") &&
       settings.inhibited_feeders != current.settings.inhibited_feeders) ||
      (patch.contains("inhibited_units") &&
       settings.inhibited_units != current.settings.inhibited_units)) {
    throw InputError("a list of feeders or units is assigned both as a whole and by element");
  }
  submit_settings(session, arguments.change, current,
                  apply_settings_change(session.get_grid(), settings, patch));
}

struct RollbackArguments {
  std::uint64_t revision = 0;
  ChangeOptions change;
};

void roll_back(Session& session, const RollbackArguments& arguments) {
  submit_rollback(session, arguments.change, arguments.revision);
}

}  // namespace

void add_settings_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "settings", "Show, preview, change and roll back settings");
  auto [show, show_arguments] =
      add_command(group, "show", "Show the settings", session, show_settings);
  show.add_option("revision", show_arguments.revision, "Default: the current revision");
  add_list_command(group, "history", "List who changed what, and when", session, list_revisions);

  auto [set, set_arguments] =
      add_command(group, "set", "Change settings, all or none", session, set_settings);
  set.add_option("assignments", set_arguments.assignments, "FIELD=VALUE or FIELD.ELEMENT=VALUE")
      ->required();
  add_change_options(*set.footer(set_examples), set_arguments.change);

  auto [rollback, rollback_arguments] = add_command(
      group, "rollback", "Commit an earlier revision's settings again, except the exemptions",
      session, roll_back);
  rollback.add_option("revision", rollback_arguments.revision, "The revision to return to")
      ->required();
  add_change_options(rollback, rollback_arguments.change);
}

}  // namespace ras::rasctl

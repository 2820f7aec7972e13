#include <fmt/format.h>

#include "admin/rasctl/register_files.hpp"
#include "admin/rasctl/settings_change.hpp"
#include "admin/registers/ems_point_map.hpp"
#include "grid/grid_file.hpp"

namespace ras::rasctl {
namespace {

const std::map<std::string, const Register*>& get_registers() {
  static const Register ems_points{.export_csv = [](const GridModel& grid, const Settings&) {
    return format_ems_point_map_template(grid);
  }};
  static const std::map<std::string, const Register*> registers = {
      {"ems-points", &ems_points},
      {"feeders", &get_feeder_register()},
      {"contingencies", &get_contingency_register()},
      {"groups", &get_group_register()},
      {"ratings", &get_rating_register()},
      {"units", &get_unit_register()},
      {"priorities", &get_priority_register()}};
  return registers;
}

struct RegisterArguments {
  std::string register_name;
  std::string file;
  std::string encoding;
  std::string grid_file;
  CaseOverrides overrides;
  ChangeOptions change;
};

void import_register(Session& session, const RegisterArguments& arguments) {
  const Register& kind = *get_registers().at(arguments.register_name);
  if (kind.columns.empty()) {
    throw InputError("the point map is not imported; name it in each controller's ems.toml");
  }
  if (kind.settings_columns.empty()) {
    throw InputError("{} have no settings to import; change them with `rasctl model commit`",
                     arguments.register_name);
  }
  const CsvTable table = load_register_file(kind, arguments.file, arguments.encoding);
  table.require_column(kind.settings_columns);
  const CurrentSettings current = fetch_settings(session);
  Settings settings = current.settings;
  apply_register_settings(kind, table, kind.resolve_rows(table, session.get_grid()), settings);
  spread_exemptions(session.get_grid(), AssetIndex(session.get_grid()), settings);
  if (kind.replace_elements != nullptr) {
    fmt::print(stderr, "note: only {} are imported; change equipment with `rasctl model commit`\n",
               fmt::join(kind.settings_columns, " and "));
  }
  submit_settings(session, arguments.change, current, settings);
}

void export_register(Session& session, const RegisterArguments& arguments) {
  const Register& kind = *get_registers().at(arguments.register_name);
  const bool is_local = !arguments.grid_file.empty();
  const GridModel grid =
      is_local ? load_case(arguments.grid_file, arguments.overrides, arguments.encoding).model
               : fill_asset_keys(session.get_grid());
  write_output(arguments.file, kind.export_csv(grid, is_local ? make_default_settings(grid)
                                                              : fetch_settings(session).settings));
}

void add_register_option(CLI::App& command, std::string& name) {
  command.add_option("register", name)->check(CLI::IsMember(get_registers()))->required();
}

}  // namespace

void add_encoding_option(CLI::App& command, std::string& encoding) {
  encoding = "UTF-8";
  command.add_option("--encoding", encoding, "Of the CSV, such as WINDOWS-1252 or UTF-16")
      ->capture_default_str();
}

ImportedGrid load_case(const std::filesystem::path& path, const CaseOverrides& overrides,
                       const std::string& csv_encoding, bool omits_contingencies) {
  if (is_json_grid(path)) {
    if (overrides != CaseOverrides{}) {
      throw InputError("{}: the options for importing a case do not apply to a grid file",
                       path.string());
    }
    return {load_grid(path)};
  }
  // One feeder for each load bus: any finer division must come from the feeder register.
  ImportedGrid imported = import_case(path, {.feeder_count = 0,
                                             .omits_contingencies = omits_contingencies,
                                             .overrides = overrides,
                                             .csv_encoding = csv_encoding});
  for (const std::string& note : imported.notes) {
    fmt::print(stderr, "note: {}: {}\n", path.string(), note);
  }
  return imported;
}

CsvTable load_register_file(const Register& kind, const std::string& path,
                            const std::string& encoding) {
  CsvTable table = CsvTable::load(path, encoding, kind.columns);
  if (!table.get_unknown_headers().empty()) {
    fmt::print(stderr, "note: {}: these columns are ignored: {}\n", path,
               format_value(table.get_unknown_headers()));
  }
  for (const CsvRow& row : table.get_title_rows()) {
    if (std::ranges::count_if(row.cells, [](const std::string& cell) { return !cell.empty(); }) >
        1) {
      fmt::print(stderr, "note: {}:{}: this row above the header is skipped as a title: {}\n", path,
                 row.line, format_value(row.cells));
    }
  }
  return table;
}

void add_register_commands(CLI::App& app, Session& session) {
  auto [importer, import_arguments] = add_command(
      app, "import", "Change settings from a CSV file, all rows or none", session, import_register);
  add_register_option(importer, import_arguments.register_name);
  importer.add_option("file", import_arguments.file, "It may list only some elements")->required();
  importer.footer(
      "Columns: asset_key or feeder, protected, inhibited | contingency, gain, mode | zone, "
      "priority | substation, unit, inhibited");
  add_encoding_option(importer, import_arguments.encoding);
  add_change_options(importer, import_arguments.change);

  auto [exporter, export_arguments] = add_command(
      app, "export", "Write a register and its settings as CSV", session, export_register);
  add_register_option(exporter, export_arguments.register_name);
  add_output_option(exporter, export_arguments.file);
  exporter.add_option("--grid", export_arguments.grid_file,
                      "Derive it from this case, to edit for `init`; needs no controller");
  add_encoding_option(exporter, export_arguments.encoding);
  add_import_flags(exporter, export_arguments.overrides);
}

}  // namespace ras::rasctl

#include <numeric>

#include "grid/grid_file.hpp"
#include "provisioning/file_writer.hpp"
#include "provisioning/inventory.hpp"
#include "rasctl/register_files.hpp"

namespace ras::rasctl {
namespace {

struct InitArguments {
  std::string grid_file;
  std::string feeders_file;
  std::string contingencies_file;
  std::string priorities_file;
  std::string encoding;
  std::string inventory_file;
  std::string output;
};

double get_total_load_mw(const GridModel& grid) {
  return std::transform_reduce(grid.feeders.begin(), grid.feeders.end(), 0.0, std::plus{},
                               std::mem_fn(&Feeder::load_mw));
}

/// The case, with the equipment and the settings of the registers.
std::pair<GridModel, Settings> load_scheme(const InitArguments& arguments) {
  GridModel grid = load_case(arguments.grid_file, !arguments.contingencies_file.empty());
  const double case_load_mw = get_total_load_mw(grid);
  std::vector<std::pair<const Register*, CsvTable>> tables;
  for (const auto& [kind, path] :
       {std::pair(&get_feeder_register(), arguments.feeders_file),
        std::pair(&get_contingency_register(), arguments.contingencies_file),
        std::pair(&get_priority_register(), arguments.priorities_file)}) {
    if (!path.empty()) {
      tables.emplace_back(kind, load_register_file(*kind, path, arguments.encoding));
      if (kind->replace_elements != nullptr) {
        kind->replace_elements(tables.back().second, grid);
      }
    }
  }
  validate_grid(grid);
  if (!arguments.feeders_file.empty()) {
    fmt::print(stderr, "note: the feeder register has {:.1f} MW of load, and the case {:.1f} MW\n",
               get_total_load_mw(grid), case_load_mw);
  }
  Settings settings = make_default_settings(grid);
  for (const auto& [kind, table] : tables) {
    std::vector<std::uint32_t> ids(table.get_rows().size());
    std::iota(ids.begin(), ids.end(), 0);
    apply_register_settings(
        *kind, table, kind->replace_elements != nullptr ? ids : kind->resolve_rows(table, grid),
        settings);
  }
  return {std::move(grid), std::move(settings)};
}

void initialize_deployment(Session& session, const InitArguments& arguments) {
  const auto [grid, settings] = load_scheme(arguments);
  const DeploymentPlan plan = load_inventory(arguments.inventory_file, grid);
  const InitialCredentials credentials =
      provision_deployment(grid, settings, plan, arguments.output);
  sync_file_system(arguments.output);
  const Json result{{"node_count", plan.nodes.size()},
                    {"profile", credentials.profile_file.string()},
                    {"user", credentials.user},
                    {"password", credentials.password}};
  session.print_result(result, [&](const Json&) {
    fmt::print(
        "Provisioned {} nodes under {}/nodes.\nProfile:  {}\nUser:     {}\n"
        "Password: {} (it is not shown again)\n",
        plan.nodes.size(), arguments.output, credentials.profile_file.string(), credentials.user,
        credentials.password);
  });
}

void write_inventory_template(Session& /*session*/, const InitArguments& arguments) {
  write_output(arguments.output, format_inventory_template(load_scheme(arguments).first));
}

void add_scheme_options(CLI::App& command, InitArguments& arguments) {
  command.add_option("--grid", arguments.grid_file, "A MATPOWER case, or a .json grid file")
      ->required();
  command.add_option("--feeders", arguments.feeders_file, "The feeder register, as CSV");
  command.add_option("--contingencies", arguments.contingencies_file,
                     "The contingency list, as CSV");
  command.add_option("--priorities", arguments.priorities_file, "The zone priorities, as CSV");
  add_encoding_option(command, arguments.encoding);
}

}  // namespace

void add_init_commands(CLI::App& app, Session& session) {
  auto [inventory, inventory_arguments] =
      add_command(app, "inventory", "Write an inventory to edit, with every node of a grid",
                  session, write_inventory_template);
  add_scheme_options(inventory, inventory_arguments);
  add_output_option(inventory, inventory_arguments.output);

  auto [init, init_arguments] =
      add_command(app, "init", "Provision each node's keys, configuration and local default",
                  session, initialize_deployment);
  add_scheme_options(init, init_arguments);
  init.add_option("--inventory", init_arguments.inventory_file, "Each node's addresses")
      ->required();
  init.add_option("-o,--output-directory", init_arguments.output, "Absent or empty")->required();
}

}  // namespace ras::rasctl

#include "admin/provisioning/detection_summary.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "admin/provisioning/inventory.hpp"
#include "admin/rasctl/scheme_files.hpp"

namespace ras::rasctl {
namespace {

struct InitArguments : SchemeFiles {
  std::string inventory_file;
  std::string output;
  bool is_monitor_only = false;
};

void initialize_deployment(Session& session, const InitArguments& arguments) {
  auto [grid, settings] = load_scheme(arguments);
  DeploymentPlan plan = load_inventory(arguments.inventory_file, grid);
  // The time makes it outrank a release in data that is kept. Without the flag, that data decides.
  if (arguments.is_monitor_only) {
    plan.output_switch = {read_wall_clock(), true};
  }
  const InitialCredentials credentials =
      provision_deployment(grid, settings, plan, arguments.output);
  session.may_have_changed_deployment = true;
  sync_file_system(arguments.output);
  const std::vector<std::string> detection = summarize_detection(grid, plan);
  const Json result{{"node_count", plan.nodes.size()},
                    {"detection", detection},
                    {"is_monitor_only", arguments.is_monitor_only},
                    {"profile", credentials.profile_file.string()},
                    {"user", credentials.user},
                    {"password", credentials.password}};
  session.print_result(result, [&](const Json&) {
    for (const std::string& sentence : detection) {
      fmt::print("{}\n", sentence);
    }
    if (arguments.is_monitor_only) {
      fmt::print("Every node starts monitor-only, until `rasctl monitor-only off`.\n");
    }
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
  add_model_options(command, arguments);
  command.get_option("--grid")->required();
  command.add_option("--priorities", arguments.priorities_file, "The zone priorities, as CSV");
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
  init.add_flag("--monitor-only", init_arguments.is_monitor_only,
                "Start with every output blocked");
  init.add_option("-o,--output-directory", init_arguments.output, "Absent or empty")->required();
}

}  // namespace ras::rasctl

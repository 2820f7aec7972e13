#include "admin/provisioning/key_rotation.hpp"
#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

constexpr const char* rotation_procedure =
    R"(A rotation is accept, send, retire. After each step, copy each node's key files to it and
send it SIGHUP. The next step is refused until `keys status` passes.)";

struct KeyArguments {
  std::string deployment;
  double timeout_s = 0;
  bool is_forced = false;
};

/// {"expected_epochs", "pending_nodes": [{"node", "key_epochs"}]}. A node that is not heard is
/// pending, and its key_epochs is null.
Json fetch_key_status(Session& session, const std::string& deployment) {
  const Json expected_epochs = list_key_epochs(load_master_keys(deployment));
  std::map<NodeId, Json> epochs;
  for (const Json& status : session.get_connection().fetch_from_every_controller("/status")) {
    if (!status.is_null()) {
      epochs[{Role::controller, status.at("controller")}] = status.at("key_epochs");
    }
  }
  const Json health = session.get_connection().fetch_json("/health");
  Json pending_nodes = Json::array();
  for (const NodeId node : load_node_counts(deployment).list_nodes()) {
    const Json& items = health.at(node.role == Role::detector ? "detectors" : "substations");
    // A model that was restored from a backup can lack the node.
    if (node.role != Role::controller && node.index < items.size()) {
      const Json& item = items.at(node.index);
      if (item.at("state") == "retired") {
        continue;
      }
      epochs[node] = item.at("state") == "silent" ? Json() : item.at("key_epochs");
    }
    if (epochs[node] != expected_epochs) {
      pending_nodes.push_back({{"node", to_string(node)}, {"key_epochs", epochs[node]}});
    }
  }
  return {{"expected_epochs", expected_epochs}, {"pending_nodes", pending_nodes}};
}

bool is_step_loaded(const Json& status) {
  return status.at("pending_nodes").empty();
}

void show_key_status(Session& session, const KeyArguments& arguments) {
  const Json status = poll_until(
      arguments.timeout_s, [&] { return fetch_key_status(session, arguments.deployment); },
      is_step_loaded);
  session.print_result(status, [&](const Json&) {
    fmt::print("Expected epochs, the sending one first: {}\n",
               format_value(status.at("expected_epochs")));
    TextTable table({"PENDING NODE", "EPOCHS"});
    for (const Json& node : status.at("pending_nodes")) {
      table.add_row(
          {node.at("node"), node.at("key_epochs").is_null() ? "not heard" : node.at("key_epochs")});
    }
    table.print("Every node has loaded them.");
  });
  session.exit_status = is_step_loaded(status) ? ExitStatus::success : ExitStatus::failure;
}

template <RotationStep step>
void rotate_keys(Session& session, const KeyArguments& arguments) {
  const FileDescriptor lock = lock_deployment(arguments.deployment);
  if (!arguments.is_forced && !is_step_interrupted(arguments.deployment, step)) {
    const Json status = fetch_key_status(session, arguments.deployment);
    if (!is_step_loaded(status)) {
      throw CommandError(
          ExitStatus::failure,
          fmt::format("{} nodes have not loaded the previous step; see `rasctl keys status`",
                      status.at("pending_nodes").size()));
    }
  }
  Json epochs;
  session.change_deployment(
      [&] { epochs = list_key_epochs(apply_rotation_step(arguments.deployment, step)); });
  session.print_result({{"key_epochs", epochs}}, [&](const Json&) {
    fmt::print(
        "Nodes will send under epoch {} and accept {}.\n"
        "Copy each node's key files, and no others, to it, and send it SIGHUP.\n",
        format_value(epochs.at(0)), format_value(epochs));
  });
}

}  // namespace

void add_key_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "keys", "Rotate the WAN keys of a deployment directory");
  const auto add_step = [&](const char* name, const char* description,
                            void (*run)(Session&, const KeyArguments&)) {
    auto [command, arguments] = add_command(group, name, description, session, run);
    add_deployment_option(command, arguments.deployment);
    command.add_flag("--force", arguments.is_forced,
                     "Skip the check. A node that is two steps behind is cut off until it reloads");
  };
  add_step("accept", "Step 1: create a key that nodes accept", rotate_keys<RotationStep::accept>);
  add_step("send", "Step 2: make nodes send under it", rotate_keys<RotationStep::send>);
  add_step("retire", "Step 3: remove the old key", rotate_keys<RotationStep::retire>);
  auto [status, arguments] =
      add_command(group, "status", "List the nodes that lack the latest step; exit 1 if any",
                  session, show_key_status);
  add_deployment_option(status, arguments.deployment);
  status.add_option("--wait", arguments.timeout_s, "Wait this many seconds for them")
      ->check(CLI::Range(0, 3600));
  group.footer(rotation_procedure);
}

}  // namespace ras::rasctl

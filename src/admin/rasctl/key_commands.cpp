#include <set>

#include "admin/provisioning/tls_rotation.hpp"
#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

constexpr const char* rotation_procedure =
    R"(A rotation is accept, send, retire. After each step, copy each node's key files to it and
send it SIGHUP. After accept, give ca.pem to every client. After send, copy each controller's
certificate.pem and private_key.pem too. The next step is refused until `keys status` passes.)";

struct KeyArguments {
  std::string deployment;
  double timeout_s = 0;
  bool is_forced = false;
};

/// The controllers whose certificate is from the authority that the next step retires.
std::set<NodeId> find_old_certificates(const Session& session, const std::string& deployment,
                                       const KeyRing& master) {
  std::set<NodeId> controllers;
  GlobalOptions options = session.options;
  options.ca_file = get_retiring_ca_path(deployment);
  if (master.epochs.size() > 1 && master.sending_epoch == master.epochs.back().epoch &&
      std::filesystem::exists(options.ca_file)) {
    for (const Json& status : Connection(options).fetch_from_every_controller("/status")) {
      if (!status.is_null()) {
        controllers.insert({Role::controller, status.at("controller")});
      }
    }
  }
  return controllers;
}

/// {"expected_epochs", "pending_nodes": [{"node", "key_epochs", "has_old_certificate"}]}. A node
/// that is not heard is pending, and its key_epochs is null.
Json fetch_key_status(Session& session, const std::string& deployment) {
  const KeyRing master = load_master_keys(deployment);
  const Json expected_epochs = list_key_epochs(master);
  const std::set<NodeId> old_certificates = find_old_certificates(session, deployment, master);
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
      if (item.at("state") == "retired" || item.at("state") == "ems_only") {
        continue;
      }
      epochs[node] = item.at("state") == "silent" ? Json() : item.at("key_epochs");
    }
    if (epochs[node] != expected_epochs || old_certificates.contains(node)) {
      pending_nodes.push_back({{"node", to_string(node)},
                               {"key_epochs", epochs[node]},
                               {"has_old_certificate", old_certificates.contains(node)}});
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
    TextTable table({"PENDING NODE", "EPOCHS", "OLD CERTIFICATE"});
    for (const Json& node : status.at("pending_nodes")) {
      table.add_row({node.at("node"),
                     node.at("key_epochs").is_null() ? "not heard" : node.at("key_epochs"),
                     node.at("has_old_certificate")});
    }
    table.print("Every node has loaded them.");
  });
  session.exit_status = is_step_loaded(status) ? ExitStatus::success : ExitStatus::failure;
}

/// A node of the previous release cannot load keys of KeyScheme::individual.
KeyScheme choose_key_scheme(Session& session, const std::string& deployment) {
  if (load_master_keys(deployment).epochs.back().scheme == KeyScheme::individual) {
    return KeyScheme::individual;
  }
  for (const Json& status : session.get_connection().fetch_from_every_controller("/status")) {
    if (!status.is_null() && status.value("format_level", Json()) >= 1) {
      return KeyScheme::individual;
    }
  }
  fmt::print(stderr,
             "warning: no controller reports a finished upgrade, so the controllers will still "
             "share the master secret, and keep their TLS keys. Rotate again after `rasctl upgrade "
             "status` shows it.\n");
  return KeyScheme::shared;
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
  const KeyScheme scheme = step == RotationStep::accept
                               ? choose_key_scheme(session, arguments.deployment)
                               : KeyScheme::individual;
  Json epochs;
  session.change_deployment(
      [&] { epochs = list_key_epochs(apply_rotation_step(arguments.deployment, step, scheme)); });
  session.print_result({{"key_epochs", epochs}}, [&](const Json&) {
    fmt::print(
        "Nodes will send under epoch {} and accept {}.\n"
        "Copy each node's key files, and no others, to it, and send it SIGHUP.\n",
        format_value(epochs.at(0)), format_value(epochs));
    if (step == RotationStep::retire ||
        std::filesystem::exists(get_retiring_ca_path(arguments.deployment))) {
      fmt::print("{}\n", step == RotationStep::send
                             ? "Copy each controller's certificate.pem and private_key.pem too."
                             : "Give the deployment's ca.pem to every client and browser.");
    }
  });
}

}  // namespace

void add_key_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "keys", "Rotate the WAN and TLS keys of a deployment directory");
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

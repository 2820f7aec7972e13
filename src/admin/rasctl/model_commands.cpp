#include "admin/provisioning/deployment_update.hpp"
#include "admin/provisioning/inventory.hpp"
#include "admin/rasctl/grid_replacement.hpp"
#include "admin/rasctl/model_request.hpp"
#include "admin/rasctl/settings_change.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"

namespace ras::rasctl {
namespace {

constexpr const char* procedure =
    R"(Commit the change. If `model status` then lists nodes, run `model provision`, copy each listed
node's directory to it, and take its step: first reload, then start, then restart one at a time.)";

struct ModelArguments : ModelFiles {
  ChangeOptions change;
  std::optional<std::uint64_t> revision;
  std::string deployment;
  std::string output_file;
  double timeout_s = 0;
};

/// The revision's document, which has its changes and its grid; by default the latest one's.
Json fetch_revision(Session& session, std::optional<std::uint64_t> revision = {}) {
  Connection& connection = session.get_connection();
  return connection.fetch_json(fmt::format(
      "/model/history/{}",
      revision ? *revision : connection.fetch_json("/model").at("revision").get<std::uint64_t>()));
}

GridModel parse_revision_grid(const Json& revision) {
  return convert_json_to_grid(revision.at("grid"), "the controller's grid model");
}

void print_model_changes(const Json& changes) {
  TextTable table({"CHANGE", "KIND", "ID", "NAME", "FIELD", "BEFORE", "AFTER"});
  const Json no_fields = Json::array({{{"field", ""}, {"before", ""}, {"after", ""}}});
  for (const Json& change : changes) {
    for (const Json& field : change.at("fields").empty() ? no_fields : change.at("fields")) {
      table.add_row({change.at("action"), change.at("kind"), change.at("id"), change.at("name"),
                     field.at("field"), field.at("before"), field.at("after")});
    }
  }
  table.print(changes.is_null() ? "No previous revision is stored." : "The model does not change.");
}

void print_node_steps(const Json& nodes, std::string_view empty_text) {
  TextTable table({"NODE", "NAME", "STEP"});
  for (const Json& node : nodes) {
    table.add_row({node.at("node"), node.at("name"), node.at("step")});
  }
  table.print(empty_text);
}

void print_preview(const GridModel& successor, const Json& preview) {
  fmt::print("Preview against model revision {}; nothing is committed.\n\n",
             format_value(preview.at("revision")));
  print_model_changes(preview.at("changes"));
  if (!preview.at("settings_changes").empty()) {
    fmt::print("\n");
    print_changes(successor, preview.at("settings_changes"));
  }
  print_entry_changes(successor, preview);
  fmt::print("\n");
  print_node_steps(preview.at("affected_nodes"), "No node's own equipment would change.");
}

/// Call after a commit, which a failure here must not be taken for.
void note_unclassified_feeders(Session& session) {
  try {
    Connection& connection = session.get_connection();
    const Json settings = connection.fetch_json("/settings").at("settings");
    const Json feeders = connection.fetch_json("/grid").at("feeders");
    for (const FeederId id : settings.value("unclassified_feeders", std::vector<FeederId>{})) {
      if (id < feeders.size() && feeders[id].at("is_retired") == false) {
        fmt::print(stderr,
                   "note: feeder {0} ({1}) is unclassified, and is not shed until `rasctl import "
                   "feeders` or `rasctl settings set protected_feeders.id:{0}=no` classifies it\n",
                   id, format_value(feeders[id].at("name")));
      }
    }
  } catch (const CommandError& error) {
    fmt::print(stderr, "note: the unclassified feeders are unknown: {}\n", error.what());
  }
}

/// body is the request of the preview; a commit adds to it.
void submit_model(Session& session, const ChangeOptions& options, const GridModel& successor,
                  Json body, const Json& expected_revisions) {
  check_revision(options, expected_revisions.at("expected_revision"));
  Connection& connection = session.get_connection();
  if (options.is_preview) {
    session.print_result(connection.send_json("POST", "/model/preview", body),
                         [&](const Json& preview) { print_preview(successor, preview); });
    return;
  }
  body.update(expected_revisions);
  body["comment"] = options.comment;
  session.print_result(connection.send_json("PUT", "/model", body), [](const Json& revision) {
    print_model_changes(revision.at("changes"));
    fmt::print(
        "\nCommitted model revision {}. `rasctl model status` lists the nodes that need new "
        "files.\n",
        format_value(revision.at("revision")));
  });
  note_unclassified_feeders(session);
}

/// The revisions whose models the controllers still have.
std::vector<std::uint64_t> fetch_stored_revisions(Session& session) {
  constexpr std::size_t max_revision_count = 100;
  std::vector<std::uint64_t> revisions;
  for (const Json& item :
       session.get_connection().fetch_items("/model/history", max_revision_count)) {
    revisions.push_back(item.at("revision"));
  }
  return revisions;
}

/// Whether grid_file is a deployment's authority/grid.json, and latest is that model or a later
/// one. The file is only as new as the last `model provision`.
bool is_deployed_model_committed(Session& session, const std::string& grid_file,
                                 const Json& latest) {
  const auto revision = find_deployed_revision(grid_file);
  if (!revision) {
    return false;
  }
  const GridModel deployed = load_grid(grid_file);
  const Json document = convert_grid_to_json(deployed);
  if (document == latest.at("grid")) {
    return true;
  }
  if (std::ranges::count(fetch_stored_revisions(session), *revision) > 0) {
    return document == fetch_revision(session, revision).at("grid");
  }
  return latest.at("revision") > *revision && keeps_ids(deployed, parse_revision_grid(latest));
}

/// Throws InputError unless the deployment is that of the controllers.
void check_deployment(Session& session, const std::filesystem::path& deployment) {
  if (convert_grid_to_json(load_first_model(deployment)) != fetch_revision(session, 0).at("grid")) {
    throw InputError("{} is not the deployment of these controllers", deployment.string());
  }
}

DeploymentPlan load_plan(const std::string& inventory_file, const GridModel& grid) {
  GridModel listed = grid;
  DeploymentPlan plan = load_inventory(inventory_file, listed);
  if (const auto missing = std::ranges::mismatch(grid.detector_sites, listed.detector_sites).in1;
      missing != grid.detector_sites.end()) {
    throw InputError("{}: has no [[detector]] at {}, which is a detector site of the model",
                     inventory_file, grid.substations[*missing].name);
  }
  for (SubstationId id = 0; id < grid.substations.size(); ++id) {
    if (const Substation& substation = grid.substations[id];
        !substation.is_retired && substation.is_ems_only != listed.substations[id].is_ems_only) {
      throw InputError(
          "{}: {} a node at {}, unlike the model; run `model commit --inventory` first",
          inventory_file, substation.is_ems_only ? "lists" : "omits", substation.name);
    }
  }
  return plan;
}

std::vector<GridModel> fetch_stored_models(Session& session) {
  std::vector<GridModel> models;
  for (const std::uint64_t stored : fetch_stored_revisions(session)) {
    models.push_back(parse_revision_grid(fetch_revision(session, stored)));
  }
  return models;
}

/// Throws InputError if `model provision` would refuse the inventory for the successor.
void check_provisioning(Session& session, const ModelArguments& arguments,
                        const GridModel& successor, std::uint64_t revision) {
  const DeploymentPlan plan = load_plan(arguments.inventory_file, successor);
  check_controller_count(plan,
                         session.get_connection().fetch_json("/status").at("controllers").size());
  const std::filesystem::path deployment =
      arguments.deployment.empty()
          ? std::filesystem::absolute(session.options.profile.empty() ? "."
                                                                      : session.options.profile)
                .parent_path()
          : std::filesystem::path(arguments.deployment);
  std::error_code error;
  if (arguments.deployment.empty() &&
      !std::filesystem::exists(get_authority_directory(deployment), error)) {
    fmt::print(stderr, "note: without --deployment, the addresses in {} are not checked\n",
               arguments.inventory_file);
    return;
  }
  const FileDescriptor lock = lock_deployment(deployment);
  check_deployment(session, deployment);
  check_deployment_update(deployment, successor, revision, plan,
                          [&] { return fetch_stored_models(session); });
}

void commit_model(Session& session, const ModelArguments& arguments) {
  Json revision = fetch_revision(session);
  const CurrentSettings settings = fetch_settings(session);
  ModelArguments files = arguments;
  const bool is_committed = is_deployed_model_committed(session, files.grid_file, revision);
  if (is_committed) {
    fmt::print(stderr, "note: {} is ignored: the controllers have that model or a later one\n",
               std::exchange(files.grid_file, {}));
  }
  const auto [successor, body] = make_model_request(
      parse_revision_grid(revision), settings.settings, files, !arguments.change.is_preview);
  if (is_committed && body.at("grid") == revision.at("grid")) {
    revision.erase("grid");
    revision["changes"] = Json::array();
    return session.print_result(
        revision, [](const Json& shown) { print_model_changes(shown.at("changes")); });
  }
  if (!arguments.inventory_file.empty()) {
    check_provisioning(session, arguments, successor,
                       revision.at("revision").get<std::uint64_t>() + 1);
  }
  submit_model(session, arguments.change, successor, body,
               {{"expected_revision", revision.at("revision")},
                {"expected_settings_revision", settings.revision}});
}

void roll_back_model(Session& session, const ModelArguments& arguments) {
  const Json revision = fetch_revision(session);
  submit_model(session, arguments.change, parse_revision_grid(revision),
               {{"target_revision", arguments.revision.value()}},
               {{"expected_revision", revision.at("revision")}});
}

/// GET /model, with the controllers among its pending_nodes.
Json fetch_model_status(Session& session) {
  Json status = session.get_connection().fetch_json("/model");
  Json& pending = status.at("pending_nodes");
  const std::vector<Json> controllers =
      session.get_connection().fetch_from_every_controller("/status");
  for (std::size_t index = controllers.size(); index-- > 0;) {
    const Json& controller = controllers[index];
    Json step = controller.is_null() ? Json("start") : controller.at("pending_step");
    if (step == "none" && controller.at("model_revision") < status.at("revision")) {
      step = "wait";
    }
    if (step != "none") {
      pending.insert(pending.begin(), Json{{"node", fmt::format("controller:{}", index)},
                                           {"name", fmt::format("controller {}", index)},
                                           {"step", step}});
    }
  }
  return status;
}

bool is_rolled_out(const Json& status) {
  return status.at("is_in_force") == true && status.at("pending_nodes").empty();
}

void print_model_status(const Json& status) {
  fmt::print(
      "Model revision {} is {}.\n", format_value(status.at("revision")),
      status.at("is_in_force") == true ? "in force" : "committed, and no active table has it yet");
  print_node_steps(status.at("pending_nodes"), "Every node has it.");
}

void show_model_status(Session& session, const ModelArguments& arguments) {
  const Json status = poll_until(
      arguments.timeout_s, [&] { return fetch_model_status(session); }, is_rolled_out);
  session.print_result(status, print_model_status);
  session.exit_status = is_rolled_out(status) ? ExitStatus::success : ExitStatus::failure;
}

void provision_model(Session& session, const ModelArguments& arguments) {
  const FileDescriptor lock = lock_deployment(arguments.deployment);
  session.get_connection().require_current_reads();
  check_deployment(session, arguments.deployment);
  const Json revision = fetch_revision(session);
  const GridModel grid = parse_revision_grid(revision);
  DeploymentPlan plan = load_plan(arguments.inventory_file, grid);
  // A controller of the previous release has no switch.
  if (session.get_connection().fetch_json("/status").contains("is_monitor_only")) {
    const Json state = session.get_connection().fetch_json("/monitor-only");
    plan.output_switch = {TimePoint(Duration(state.at("changed_at_us").get<std::int64_t>())),
                          state.at("is_monitor_only")};
  }
  const Settings settings = fetch_settings(session).settings;
  validate_settings(grid, settings);
  const DeployedModel model{revision.at("revision"),
                            TimePoint(Duration(revision.at("time_us").get<std::int64_t>())), grid,
                            settings};
  session.change_deployment([&] {
    for (const std::string& note : update_deployment(
             arguments.deployment, model, plan, [&] { return fetch_stored_models(session); })) {
      fmt::print(stderr, "note: {}\n", note);
    }
  });
  session.print_result(fetch_model_status(session), [&](const Json& status) {
    fmt::print("Updated {}/nodes.\n", arguments.deployment);
    print_model_status(status);
  });
}

void list_model_history(Session& session, const ListArguments& arguments) {
  session.print_result(session.get_connection().fetch_items("/model/history", arguments.limit),
                       [](const Json& items) {
                         TextTable table({"REVISION", "TIME", "USER", "CHANGES", "COMMENT"});
                         for (const Json& item : items) {
                           table.add_row({item.at("revision"), format_time(item.at("time_us")),
                                          item.at("user"), item.at("summary"), item.at("comment")});
                         }
                         table.print();
                       });
}

void show_model_revision(Session& session, const ModelArguments& arguments) {
  Json revision = fetch_revision(session, arguments.revision);
  revision.erase("grid");
  session.print_result(revision,
                       [](const Json& shown) { print_model_changes(shown.at("changes")); });
}

void export_model(Session& session, const ModelArguments& arguments) {
  write_output(arguments.output_file,
               fetch_revision(session, arguments.revision).at("grid").dump(1) + "\n");
}

}  // namespace

void add_model_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "model", "Change the grid model in service");
  group.footer(procedure);

  auto [commit, commit_arguments] = add_command(
      group, "commit", "Commit or preview a changed case or register", session, commit_model);
  add_model_options(commit, commit_arguments);
  commit.add_option(
      "--rename", commit_arguments.renames,
      "KIND:OLD=NEW, for a zone, substation or feeder that keeps its ID, or an asset's key");
  commit.add_option("--inventory", commit_arguments.inventory_file,
                    "Each node's addresses; needed to add a node");
  add_deployment_option(commit, commit_arguments.deployment);
  commit.get_option("--deployment")
      ->required(false)
      ->description("To check --inventory against; default: the directory of the profile");
  add_change_options(commit, commit_arguments.change);

  auto [rollback, rollback_arguments] =
      add_command(group, "rollback", "Commit or preview an earlier model, as a new revision",
                  session, roll_back_model);
  rollback.add_option("revision", rollback_arguments.revision)->required();
  add_change_options(rollback, rollback_arguments.change);

  auto [provision, provision_arguments] =
      add_command(group, "provision", "Bring the deployment directory up to the committed model",
                  session, provision_model);
  add_deployment_option(provision, provision_arguments.deployment);
  provision.add_option("--inventory", provision_arguments.inventory_file, "Each node's addresses")
      ->required();

  auto [status, status_arguments] =
      add_command(group, "status", "List the nodes that lack the committed model; exit 1 if any",
                  session, show_model_status);
  status.add_option("--wait", status_arguments.timeout_s, "Wait this many seconds for them")
      ->check(CLI::Range(0, 3600));

  add_list_command(group, "history", "List the revisions", session, list_model_history);
  auto [show, show_arguments] =
      add_command(group, "show", "List what a revision changed", session, show_model_revision);
  show.add_option("revision", show_arguments.revision, "Default: the latest");
  auto [exporter, export_arguments] =
      add_command(group, "export", "Write a revision as a grid file", session, export_model);
  exporter.add_option("revision", export_arguments.revision, "Default: the latest");
  add_output_option(exporter, export_arguments.output_file);
}

}  // namespace ras::rasctl

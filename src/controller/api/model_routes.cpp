#include "arming/calculation/compute_table.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "arming/types/exemptions.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"
#include "controller/api/settings_difference.hpp"
#include "controller/model/lost_equipment.hpp"
#include "controller/tables/table_in_use.hpp"
#include "grid/change/feeder_matching.hpp"
#include "grid/change/model_difference.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/change/node_equipment.hpp"
#include "grid/element_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/retirement.hpp"

namespace ras::api {
namespace {

const ModelRevision& get_stored_model(const History& history, std::uint64_t revision) {
  const ModelPointer stored = history.find_model(revision);
  if (!stored) {
    throw HttpError(http_status::not_found, "model revision {} is not stored", revision);
  }
  return *stored;
}

/// changes is null if the previous revision is not stored.
Json convert_revision_with_changes(const History& history, const ModelRevision& model) {
  Json document = convert_model_revision(model);
  const ModelPointer previous = history.find_model(model.revision - 1);
  document["changes"] = previous ? list_model_changes(*previous->grid, *model.grid) : Json();
  return document;
}

Json convert_node_step(const GridModel& grid, NodeId node, std::string_view step) {
  return {{"node", to_string(node)},
          {"name", get_element_name(grid, to_element(node))},
          {"step", step}};
}

Json list_pending_nodes(const ControllerView& view, const ModelRevision& model) {
  Json pending = Json::array();
  for (const auto* const nodes : {&view.field->detectors, &view.field->substations}) {
    for (const NodeHealth& node : *nodes) {
      std::string_view step;
      if (node.is_silent) {
        step = "start";
      } else if (node.pending_step != PendingStep::none) {
        step = pending_step_names.at(static_cast<std::size_t>(node.pending_step));
      } else if (node.node.role == Role::substation &&
                 !holds_settings(*view.history, node, model.settings_revision)) {
        step = "wait";
      }
      if (!step.empty() && !node.is_retired) {
        pending.push_back(convert_node_step(*model.grid, node.node, step));
      }
    }
  }
  return pending;
}

/// The nodes whose own equipment differs between the models.
Json list_affected_nodes(const GridModel& before, const GridModel& after) {
  auto earlier = compute_equipment_digests(before);
  Json nodes = Json::array();
  for (const auto& [node, digest] : compute_equipment_digests(after)) {
    if (const auto known = earlier.extract(node); !known || known.mapped() != digest) {
      nodes.push_back(convert_node_step(after, node, known ? "restart" : "start"));
    }
  }
  for (const auto& [node, digest] : earlier) {
    nodes.push_back(convert_node_step(after, node, "stop"));
  }
  return nodes;
}

GridModel apply_renames(GridModel grid, const Json& renames) {
  if (!renames.is_array() || !std::ranges::all_of(renames, &Json::is_object)) {
    throw InputError("renames must be an array of objects with kind, id and name");
  }
  for (const Json& body : renames) {
    const Request item{.body = body};
    item.check_members({"kind", "id", "name"});
    rename_element(grid, item.get_text_member("kind"), item.get_integer_member("id", UINT32_MAX),
                   item.get_text_member("name"));
  }
  return grid;
}

GridModel merge_requested_grid(const GridModel& current, const Request& request) {
  const GridModel renamed = apply_renames(current, request.body.value("renames", Json::array()));
  GridModel proposed = convert_json_to_grid(request.get_member("grid"), "grid");

  identify_moved_feeders(renamed, proposed);
  return merge_model(renamed, proposed);
}

struct Proposal {
  std::shared_ptr<const GridModel> grid;
  Settings settings;
  /// From encode_model.
  Bytes content;
};

/// The successor of the model in force that the request describes.
Proposal make_proposal(const GridModel& current, const Request& request) {
  const History& history = request.get_history();
  const bool is_rollback = request.has_member("target_revision");
  if (request.has_member("grid") == is_rollback || (is_rollback && request.has_member("renames"))) {
    throw InputError("exactly one of grid and target_revision is required, and renames needs grid");
  }
  const auto grid = std::make_shared<const GridModel>(
      is_rollback
          ? restore_model(
                current,
                *get_stored_model(history, request.get_integer_member("target_revision")).grid)
          : merge_requested_grid(current, request));
  // This comes first, since it refuses a model that is too large.
  Bytes content = encode_model(*grid);
  const Settings converted = convert_settings(current, *grid, history.settings.back()->settings);
  Settings settings =
      apply_settings_change(*grid, converted, request.body.value("settings", Json::object()));
  add_exemptions(converted, settings);
  const AssetIndex assets(*grid);
  for (const FeederId feeder : list_feeders_with_lost_history(*request.view, *grid)) {
    mark_unclassified(assets.get_asset(feeder), settings);
  }
  return {grid, std::move(settings), std::move(content)};
}

}  // namespace

Reply get_model(Context& context, const Request& request) {
  Json document = convert_model_revision(*context.model);
  const TablePointer active = find_oldest_usable_table(*request.view);
  document["is_in_force"] = active && active->settings_revision >= context.model->settings_revision;
  document["pending_nodes"] = list_pending_nodes(*request.view, *context.model);
  return document;
}

Reply list_model_revisions(Context& /*context*/, const Request& request) {
  Paginator<ModelRevision> paginator(request);
  for (const ModelPointer& model : request.get_history().models) {
    paginator.add_item({model->revision, 0}, *model);
  }
  return paginator.make_page(convert_model_revision);
}

Reply get_model_revision(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  const ModelRevision& model =
      get_stored_model(history, parse_integer(request.path_parameter, "revision", 0, UINT64_MAX));
  Json document = convert_revision_with_changes(history, model);
  document["grid"] = convert_grid_to_json(*model.grid);
  return document;
}

Reply preview_model(Context& context, const Request& request) {
  request.check_members({"grid", "renames", "target_revision", "settings"});
  const auto [grid, settings, content] = make_proposal(context.grid, request);
  Json document = preview_entries(context, *request.view, grid, settings);
  document["revision"] = context.model->revision;
  document["changes"] = list_model_changes(context.grid, *grid);
  document["settings_changes"] =
      list_settings_changes(request.get_history().settings.back()->settings, settings);
  document["affected_nodes"] = list_affected_nodes(context.grid, *grid);
  return document;
}

Reply change_model(Context& context, const Request& request) {
  request.check_members({"expected_revision", "expected_settings_revision", "grid", "renames",
                         "target_revision", "settings", "comment"});
  // With an earlier revision, the empty command is a conflict, unless it repeats a committed
  // request.
  ChangeModel change{request.get_integer_member("expected_revision")};
  const std::uint64_t settings_revision = request.get_history().settings.back()->revision;
  std::string rejection;
  if (change.expected_revision > context.model->revision) {
    rejection = fmt::format("expected_revision is {}, but the model is at revision {}",
                            change.expected_revision, context.model->revision);
  } else if (change.expected_revision == context.model->revision &&
             request.has_member("expected_settings_revision") &&
             request.get_integer_member("expected_settings_revision") != settings_revision) {
    rejection =
        fmt::format("the settings have been changed, and are at revision {}", settings_revision);
  } else if (change.expected_revision == context.model->revision) {
    const auto [grid, settings, content] = make_proposal(context.grid, request);
    change.summary = summarize_model_changes(list_model_changes(context.grid, *grid));
    if (change.summary.empty()) {
      throw InputError("the model is the same as revision {}", context.model->revision);
    }
    if (std::ranges::count(request.view->upgrade->outdated_nodes, Role::controller, &NodeId::role) >
        0) {
      throw InputError("the model cannot change while a controller runs the previous release");
    }
    if (has_ems_only_substation(*grid) &&
        request.get_history().format_level < FormatLevel::level_1) {
      throw InputError("a substation with is_ems_only needs the upgrade to have finished");
    }
    if (grid->max_generation_trip_mw && request.get_history().format_level < FormatLevel::level_1) {
      throw InputError(
          "trippable_units and max_generation_trip_mw need the upgrade to have finished");
    }
    // The previous release, which can still be reinstalled, would give every unit one droop.
    if (request.get_history().format_level < FormatLevel::level_1 &&
        std::ranges::any_of(grid->generators, [](const Generator& unit) {
          return unit.governor_gain_mw_per_hz || unit.governor_max_mw || unit.governor_min_mw;
        })) {
      throw InputError("a generator with its own governor data needs the upgrade to have finished");
    }
    change.content = content;
    change.settings = {settings_revision, settings};
    // A model for which no table can be computed must fail here, and not on every controller.
    const BlockingSection blocking;
    const std::scoped_lock lock(context.preview_mutex);
    compute_table(*grid, make_nominal_snapshot(*grid), settings, {.includes_combinations = false});
  }
  const CommandResult result = execute_command(context, request, std::move(change), rejection);
  const auto view = context.service.get_view();
  return convert_revision_with_changes(
      *view->history, *view->history->get_settings_model(result.settings_revision));
}

}  // namespace ras::api

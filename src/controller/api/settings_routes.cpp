#include "arming/types/exemptions.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"
#include "controller/api/settings_difference.hpp"
#include "controller/state/model_history.hpp"
#include "controller/tables/table_in_use.hpp"

namespace ras::api {
namespace {

const SettingsRevision& get_revision(const History& history, std::uint64_t revision) {
  const auto stored = history.find_settings(revision);
  if (!stored) {
    throw HttpError(http_status::not_found, "settings revision {} is not stored", revision);
  }
  return *stored;
}

/// The substations that are not known to hold both a table and a local default of the revision.
std::size_t count_pending_substations(const ControllerView& view, std::uint64_t revision) {
  return std::ranges::count_if(view.field->substations, [&](const NodeHealth& node) {
    return !node.is_retired && !holds_settings(*view.history, node, revision);
  });
}

void add_rollout(const ControllerView& view, std::uint64_t revision, Json& document) {
  const TablePointer active = find_table_in_use(view);
  const std::uint64_t active_revision = active ? active->settings_revision : 0;
  const bool is_latest = revision == view.history->settings.back()->revision;
  const std::size_t pending_count = is_latest ? count_pending_substations(view, revision) : 0;
  document["pending_substation_count"] = pending_count;
  if (revision == active_revision) {
    const bool may_use_older = active && !is_revision_fully_used(view, revision);
    document["state"] = pending_count == 0 && !may_use_older ? "in_force" : "partial";
  } else {
    document["state"] = revision > active_revision ? "pending" : "superseded";
  }
}

/// changes is null if the previous revision is no longer stored.
Json convert_revision(const ControllerView& view, const SettingsRevision& revision) {
  const History& history = *view.history;
  Json document = convert_attribution(revision.attribution);
  const auto previous =
      revision.revision == 0 ? nullptr : history.find_settings(revision.revision - 1);
  document["revision"] = revision.revision;
  add_rollout(view, revision.revision, document);
  document["changes"] =
      previous ? list_settings_changes(previous->settings, revision.settings) : Json();
  return document;
}

Json convert_revision_with_settings(const ControllerView& view, const SettingsRevision& revision) {
  Json document = convert_revision(view, revision);
  document["settings"] = convert_settings_to_json(revision.settings);
  return document;
}

Json commit_settings(Context& context, const Request& request, OperatorCommand command,
                     const std::string& rejection = {}) {
  const CommandResult result = execute_command(context, request, std::move(command), rejection);
  const auto view = context.service.get_view();
  return convert_revision_with_settings(*view,
                                        get_revision(*view->history, result.settings_revision));
}

}  // namespace

bool holds_settings(const History& history, const NodeHealth& substation, std::uint64_t revision) {
  const auto has_revision = [&](const TableId& id) {
    const TablePointer table = history.find_table(id);
    return table && table->settings_revision >= revision;
  };
  const TablePointer newest = history.find_newest_table();
  // A substation can have a version before this controller has applied it.
  return newest && has_revision(std::min(substation.heartbeat.newest_table, newest->image.id)) &&
         has_revision(substation.heartbeat.default_table);
}

Reply get_settings(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  return convert_revision_with_settings(*request.view, *history.settings.back());
}

Reply get_settings_revision(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  const auto revision = parse_integer(request.path_parameter, "revision", 0, UINT64_MAX);
  return convert_revision_with_settings(*request.view, get_revision(history, revision));
}

Reply list_settings_revisions(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  Paginator<SettingsRevision> paginator(request);
  for (const auto& revision : history.settings) {
    paginator.add_item({revision->revision, 0}, *revision);
  }
  return paginator.make_page(
      [&](const SettingsRevision& revision) { return convert_revision(*request.view, revision); });
}

Reply change_settings(Context& context, const Request& request) {
  request.check_members({"expected_revision", "changes", "comment"});
  const std::uint64_t expected_revision = request.get_integer_member("expected_revision");
  // The leader decides whether the revision is current, since this request may repeat a
  // committed one.
  const History& history = request.get_history();
  const auto base = history.find_settings(expected_revision);
  if (!base) {
    return commit_settings(context, request, ChangeSettings{},
                           fmt::format("expected_revision is {}, but the current revision is {}",
                                       expected_revision, history.settings.back()->revision));
  }
  Settings settings = apply_settings_change(context.grid, restore_settings(history, *base),
                                            request.get_member("changes"));
  return commit_settings(context, request, ChangeSettings{expected_revision, std::move(settings)});
}

Reply roll_back_settings(Context& context, const Request& request) {
  request.check_members({"expected_revision", "target_revision", "comment"});
  return commit_settings(context, request,
                         RollBackSettings{request.get_integer_member("expected_revision"),
                                          request.get_integer_member("target_revision")});
}

Reply preview_settings(Context& context, const Request& request) {
  request.check_members({"changes", "target_revision"});
  if (request.has_member("changes") == request.has_member("target_revision")) {
    throw InputError("exactly one of changes and target_revision is required");
  }
  const History& history = request.get_history();
  const SettingsRevision& current = *history.settings.back();
  const Settings proposed =
      request.has_member("changes")
          ? apply_settings_change(context.grid, current.settings, request.get_member("changes"))
          : make_rollback_settings(
                history, current,
                get_revision(history, request.get_integer_member("target_revision")));

  Json document = preview_entries(context, *request.view, context.model->grid, proposed);
  document["revision"] = current.revision;
  document["changes"] = list_settings_changes(current.settings, proposed);
  return document;
}

}  // namespace ras::api

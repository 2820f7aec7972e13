#include "api/json_values.hpp"
#include "api/pagination.hpp"
#include "api/routes.hpp"
#include "api/settings_difference.hpp"

namespace ras::api {
namespace {

const SettingsRevision& get_revision(const History& history, std::uint64_t revision) {
  const auto stored = history.find_settings(revision);
  if (!stored) {
    throw HttpError(http_status::not_found, "settings revision {} is not stored", revision);
  }
  return *stored;
}

/// changes is null if the previous revision is no longer stored.
Json convert_revision(const History& history, const SettingsRevision& revision) {
  Json document = convert_attribution(revision.attribution);
  const auto previous =
      revision.revision == 0 ? nullptr : history.find_settings(revision.revision - 1);
  document["revision"] = revision.revision;
  document["changes"] =
      previous ? list_settings_changes(previous->settings, revision.settings) : Json();
  return document;
}

Json convert_revision_with_settings(const History& history, const SettingsRevision& revision) {
  Json document = convert_revision(history, revision);
  document["settings"] = convert_settings_to_json(revision.settings);
  return document;
}

Json commit_settings(Context& context, const Request& request, OperatorCommand command) {
  const CommandResult result = execute_command(context, request, std::move(command));
  const auto history = context.service.get_view()->history;
  return convert_revision_with_settings(*history, get_revision(*history, result.settings_revision));
}

}  // namespace

Reply get_settings(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  return convert_revision_with_settings(history, *history.settings.back());
}

Reply get_settings_revision(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  const auto revision = parse_integer(request.path_parameter, "revision", 0, UINT64_MAX);
  return convert_revision_with_settings(history, get_revision(history, revision));
}

Reply list_settings_revisions(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  Paginator<SettingsRevision> paginator(request);
  for (const auto& revision : history.settings) {
    paginator.add_item({revision->revision, 0}, *revision);
  }
  return paginator.make_page(
      [&](const SettingsRevision& revision) { return convert_revision(history, revision); });
}

Reply change_settings(Context& context, const Request& request) {
  request.check_members({"expected_revision", "changes", "comment"});
  const std::uint64_t expected_revision = request.get_integer_member("expected_revision");
  // The leader decides whether the revision is current, since this request may repeat a
  // committed one.
  const History& history = request.get_history();
  const auto base = history.find_settings(expected_revision);
  if (!base) {
    throw HttpError(http_status::conflict,
                    "expected_revision is {}, but the current revision is {}", expected_revision,
                    history.settings.back()->revision);
  }
  Settings settings =
      apply_settings_patch(context.grid, base->settings, request.get_member("changes"));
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
          ? apply_settings_patch(context.grid, current.settings, request.get_member("changes"))
          : get_revision(history, request.get_integer_member("target_revision")).settings;

  // The active table is no baseline: it has an older snapshot, and keeps earlier choices.
  const std::scoped_lock lock(context.preview_mutex);
  const auto before = context.service.preview_settings(current.settings);
  const auto after = context.service.preview_settings(proposed);
  if (!before || !after) {
    throw HttpError(http_status::unavailable, "this controller has no grid snapshot yet");
  }
  Json document = compare_single_entries(context.grid, *before, *after);
  document["revision"] = current.revision;
  document["changes"] = list_settings_changes(current.settings, proposed);
  return document;
}

}  // namespace ras::api

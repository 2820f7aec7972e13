#include "controller/state/model_history.hpp"

#include <ranges>

#include "arming/estimation/model_conversion.hpp"
#include "arming/types/exemptions.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

void bind_all_tables(History& history) {
  history.default_table = bind_to_current_model(history, history.default_table);
  for (TablePointer& table : std::views::values(history.tables)) {
    table = bind_to_current_model(history, table);
  }
}

/// The last stored model that is not later than the settings.
ModelPointer find_settings_model(const History& history, const SettingsRevision& settings) {
  return *std::prev(std::ranges::upper_bound(history.models, settings.revision, {},
                                             &ModelRevision::settings_revision));
}

/// Whether its model or a later one is no longer stored, so that precedes_stored_models can hold on
/// some replica.
bool precedes_removed_model(const History& history, const SettingsRevision& settings) {
  const auto is_later_gap = [&](const ModelPointer& model, const ModelPointer& next) {
    return next->revision > model->revision + 1 && settings.revision < next->settings_revision;
  };
  return std::ranges::adjacent_find(history.models, is_later_gap) != history.models.end();
}

}  // namespace

void revise_model(History& history, const ChangeModel& change, const Attribution& attribution,
                  CommandResult& result) {
  const std::uint64_t revision = history.models.back()->revision;
  const std::uint64_t settings_revision = history.settings.back()->revision;
  if (change.expected_revision != revision) {
    result = {CommandStatus::conflict,
              fmt::format("expected_revision is {}, but the model is at revision {}",
                          change.expected_revision, revision)};
    return;
  }
  if (change.settings.expected_revision != settings_revision) {
    result = {CommandStatus::conflict, "the settings were changed at the same time; try again"};
    return;
  }
  auto grid = decode_model(change.content);
  if (!grid) {
    throw InputError("revision {} of the grid model has an unknown format", revision + 1);
  }
  history.settings.push_back(std::make_shared<const SettingsRevision>(
      SettingsRevision{settings_revision + 1, attribution, change.settings.settings}));
  history.models.push_back(std::make_shared<const ModelRevision>(
      ModelRevision{revision + 1, attribution, settings_revision + 1, change.summary,
                    change.content, std::move(grid)}));
  bind_all_tables(history);
}

TablePointer bind_to_current_model(const History& history, const TablePointer& table) {
  const ModelRevision& current = *history.models.back();
  return table->settings_revision >= current.settings_revision
             ? table
             : bind_table_to_model(*table, current.grid);
}

std::pair<std::shared_ptr<const GridModel>, TablePointer> bind_to_own_model(
    const History& history, const TablePointer& table) {
  const ModelPointer model = history.get_settings_model(table->settings_revision);
  const bool is_own = model->settings_revision <= table->settings_revision;
  return {model->grid,
          table->later_model ? bind_table_to_model(*table, is_own ? nullptr : model->grid) : table};
}

bool decode_models(History& history) {
  // A snapshot of release 0.1 has none.
  history.models.resize(std::max<std::size_t>(history.models.size(), 1));
  history.models.front() = std::make_shared<const ModelRevision>();
  for (ModelPointer& stored : history.models | std::views::drop(1)) {
    const auto decoded = std::make_shared<ModelRevision>(*stored);
    decoded->grid = decode_model(stored->content);
    if (!decoded->grid) {
      return false;
    }
    stored = decoded;
  }
  if (history.default_table) {
    bind_all_tables(history);
  }
  return true;
}

bool precedes_stored_models(const History& history, const SettingsRevision& settings) {
  const auto& models = history.models;
  return models.size() > 1 && models[1]->revision > 1 &&
         settings.revision < models[1]->settings_revision;
}

Settings restore_settings(const History& history, const SettingsRevision& target) {
  const ModelPointer model = find_settings_model(history, target);
  std::size_t feeder_count = model->grid->feeders.size();
  for (const auto& expired : history.expired_models) {
    if (model->revision == 0 && expired->settings_revision <= target.revision) {
      feeder_count = expired->feeder_count;
    }
  }
  return extend_settings(feeder_count, target.settings, history.settings.back()->settings);
}

Settings make_rollback_settings(const History& history, const SettingsRevision& base,
                                const SettingsRevision& target) {
  Settings settings = restore_settings(history, target);
  copy_exemptions(base.settings, settings);
  return settings;
}

void resolve_rollback(const History& history, OperatorCommand& command) {
  const auto* const rollback = std::get_if<RollBackSettings>(&command);
  if (rollback == nullptr) {
    return;
  }
  const auto base = history.find_settings(rollback->expected_revision);
  const auto target = history.find_settings(rollback->target_revision);
  if (!base || !target) {
    return;
  }
  Settings settings = make_rollback_settings(history, *base, *target);
  if (precedes_removed_model(history, *target) || settings != restore_settings(history, *target)) {
    command = ChangeSettings{base->revision, std::move(settings)};
  }
}

}  // namespace ras

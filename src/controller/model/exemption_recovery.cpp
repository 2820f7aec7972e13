#include "controller/model/exemption_recovery.hpp"

#include <fmt/core.h>

#include <ranges>

#include "arming/types/exemptions.hpp"
#include "controller/model/model_parameters.hpp"

namespace ras {
namespace {

/// Whether the feeder has been absent from the list in every revision that was in force at or
/// after the time.
bool is_unlisted_since(const History& history, FeederList list, FeederId feeder, TimePoint time) {
  for (const auto& revision : history.settings | std::views::reverse) {
    if (std::ranges::binary_search(revision->settings.*list, feeder)) {
      return false;
    }
    if (revision->attribution.time < time) {
      return true;
    }
  }
  return false;
}

/// Whether the history has the local default, or has so many later ones that it would have expired.
bool may_have_held_default(const StateContext& context, const TableId& local_default) {
  const History& history = context.get_history();
  if (history.find_table(local_default)) {
    return true;
  }
  const std::size_t later_count =
      std::ranges::count_if(history.tables | std::views::keys, [&](const TableId& id) {
        return id.version == default_version && id.snapshot_time > local_default.snapshot_time;
      });
  return later_count >= context.state.get_limits().recent_table_count;
}

std::vector<std::pair<FeederList, FeederId>> list_lost_exemptions(const StateContext& context,
                                                                  const FieldHealth& health) {
  const History& history = context.get_history();
  std::vector<std::pair<FeederList, FeederId>> lost;
  for (const NodeHealth& node : health.substations) {
    const std::optional<HeldExemptions>& held = node.heartbeat.exemptions;
    if (!held || node.is_silent || may_have_held_default(context, held->default_table)) {
      continue;
    }
    for (const auto& [list, feeders] :
         {std::pair(&Settings::protected_feeders, &held->protected_feeders),
          std::pair(&Settings::inhibited_feeders, &held->inhibited_feeders)}) {
      for (const FeederId feeder : *feeders) {
        if (feeder < context.get_model().feeders.size() &&
            context.get_model().get_feeder_substation(feeder) == node.node.index &&
            is_unlisted_since(history, list, feeder, held->default_table.snapshot_time)) {
          lost.emplace_back(list, feeder);
        }
      }
    }
  }
  return lost;
}

}  // namespace

std::optional<OperatorRequest> ExemptionRecovery::take_request(const FieldHealth& health,
                                                               TimePoint now) {
  const SettingsRevision& current = *context_.get_history().settings.back();
  const bool is_waiting =
      replaced_revision_ == current.revision &&
      std::chrono::abs(now - requested_at_) < ModelParameters::exemption_retry_interval;
  if (!context_.consensus.is_ready_leader || !context_.clock.is_confirmed() || is_waiting ||
      !reviews_.try_acquire(now)) {
    return std::nullopt;
  }
  const auto lost = list_lost_exemptions(context_, health);
  if (lost.empty()) {
    return std::nullopt;
  }
  const AssetIndex assets(context_.get_model());
  Settings settings = current.settings;
  for (const auto& [list, feeder] : lost) {
    set_exemption(assets.get_asset(feeder), list, true, settings);
  }
  replaced_revision_ = current.revision;
  requested_at_ = now;
  return OperatorRequest{
      fmt::format("exemption-recovery-{}", now.time_since_epoch().count()),
      {.user = to_string(NodeId{Role::controller, context_.index}),
       .comment = "the history lacked exemptions that the substations' local defaults have"},
      ChangeSettings{current.revision, std::move(settings)}};
}

bool ExemptionRecovery::is_commit_pending(TimePoint now) const {
  return replaced_revision_ == context_.get_history().settings.back()->revision &&
         std::chrono::abs(now - requested_at_) < ModelParameters::exemption_commit_timeout;
}

}  // namespace ras

#include "controller/commands/restoration_decision.hpp"

#include <ranges>

#include "base/errors.hpp"
#include "controller/alarms/alarm_conditions.hpp"
#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/commands/standing_restorations.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"

namespace ras {
namespace {

std::vector<FeederId> list_named_feeders(const RestoreFeeders& restoration) {
  const auto confirmed = std::views::keys(restoration.confirmed_openings);
  return unite_feeders(std::vector(confirmed.begin(), confirmed.end()),
                       unite_feeders(restoration.forced_feeders, restoration.selected_feeders));
}

/// Whether there is an event or a shed that the operator cannot have seen.
bool is_restoration_outdated(const StateContext& context, const EventRegistry& registry,
                             const RestoreFeeders& restoration, TimePoint requested_at,
                             TimePoint now) {
  const StandingOrders& orders = context.state.get_orders();
  return restoration.expected_shed_revision.value_or(orders.shed_revision) !=
             orders.shed_revision ||
         requested_at < registry.get_latest_loss_time(now) ||
         (requested_at < orders.shed_revised_at && orders.shed_revised_at <= now) ||
         has_uncommitted_loss(context, registry);
}

/// Why no restoration can start now.
std::optional<std::string> find_open_disturbance(const TelemetryContext& context,
                                                 const EventRegistry& registry, TimePoint now) {
  if (now < registry.get_latest_loss_time(now) + BackupShedParameters::restoration_delay) {
    return "the episode is open: its latest event is still being shed";
  }
  if (std::ranges::any_of(context.state.get_orders().trips,
                          [&](const TripOrder& order) { return now < order.expires_at; })) {
    return "a make-up or a manual shed is still being carried out";
  }
  const FrequencyModel& frequency = context.get_model().frequency;
  if (context.telemetry.get_frequency_meter().find_time_below(
          frequency, frequency.get_first_stage_hz(), now - BackupShedParameters::restoration_delay,
          now)) {
    return fmt::format("the frequency has been below {} Hz within the last second",
                       frequency.get_first_stage_hz());
  }
  if (has_unresolved_shed(context, now)) {
    return "the episode is open: some targets have not opened, and may need a make-up";
  }
  return std::nullopt;
}

/// Moves those of result.feeders that are among feeders to result.message.
void exclude_feeders(const GridModel& model, std::span<const FeederId> feeders,
                     std::string_view reason, CommandResult& result) {
  if (const auto excluded = intersect_feeders(result.feeders, feeders); !excluded.empty()) {
    result.feeders = subtract_feeders(result.feeders, excluded);
    result.message +=
        fmt::format("{}{}: {}", result.message.empty() ? "" : "; ", reason,
                    list_first_names(model, make_elements(ElementKind::feeder, excluded)));
  }
}

}  // namespace

void validate_named_feeders(const GridModel& model, const RestoreFeeders& restoration) {
  if (restoration.has_named_feeders() && restoration.zone) {
    throw InputError(
        "zone cannot be combined with confirmed_openings or forced_feeders, or with feeders");
  }
  for (const auto& [name, feeders] : {std::pair("forced_feeders", &restoration.forced_feeders),
                                      std::pair("feeders", &restoration.selected_feeders)}) {
    if (std::ranges::adjacent_find(*feeders, std::greater_equal{}) != feeders->end()) {
      throw InputError("{} must be in ascending order, with no repeats", name);
    }
  }
  for (const FeederId feeder : list_named_feeders(restoration)) {
    if (feeder >= model.feeders.size()) {
      throw InputError("feeder is {}; expected less than {}", feeder, model.feeders.size());
    }
  }
}

CommandResult decide_restoration(
    const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::ColdStart>& context,
    const EventRegistry& registry, const RestoreFeeders& restoration, TimePoint requested_at,
    TimePoint now) {
  if (is_restoration_outdated(context, registry, restoration, requested_at, now)) {
    return {CommandStatus::refused, std::string(outdated_restoration_message)};
  }
  if (auto disturbance = find_open_disturbance(context, registry, now)) {
    return {CommandStatus::refused, std::move(*disturbance)};
  }
  const GridModel& model = context.get_model();
  const ShedLedger& ledger = context.state.get_ledger();
  CommandResult result{.feeders = ledger.get_shed_feeders(),
                       .shed_revision = context.state.get_orders().shed_revision};
  std::erase_if(result.feeders, [&](FeederId feeder) {
    return (restoration.zone && restoration.zone != model.get_feeder_zone(feeder)) ||
           context.estimator.breakers.is_shown_closed(
               feeder, ledger.get_entries().at(feeder).opened_at + timing::event_life);
  });
  if (restoration.has_named_feeders()) {
    const auto shed_feeders = std::exchange(result.feeders, list_named_feeders(restoration));
    exclude_feeders(model, subtract_feeders(result.feeders, shed_feeders),
                    "these feeders are not shed", result);
  }
  exclude_feeders(model, context.get_history().settings.back()->settings.inhibited_feeders,
                  "inhibited feeders stay open", result);
  std::vector<FeederId> unconfirmed;
  std::ranges::copy_if(result.feeders, std::back_inserter(unconfirmed), [&](FeederId feeder) {
    return ledger.get_entries().at(feeder).expected_trip &&
           context.estimator.breakers.is_closed(feeder);
  });
  exclude_feeders(model, unconfirmed, "targets that are not known to have opened are not ordered",
                  result);
  std::map<std::uint64_t, std::vector<FeederId>> owned_feeders;
  for (const auto& [feeder, command] : list_owned_feeders(context, registry, now)) {
    owned_feeders[command->id].push_back(feeder);
  }
  const bool had_feeders = !result.feeders.empty();
  for (const auto& [id, feeders] : owned_feeders) {
    exclude_feeders(model, feeders, fmt::format("command {} is still to close these feeders", id),
                    result);
  }
  if (restoration.has_named_feeders() ? !result.message.empty()
                                      : had_feeders && result.feeders.empty()) {
    return {CommandStatus::refused, std::move(result.message)};
  }
  return result;
}

}  // namespace ras

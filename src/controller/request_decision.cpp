#include "controller/request_decision.hpp"

#include <cmath>

#include "arming/makeup.hpp"
#include "common/errors.hpp"
#include "controller/makeup_need.hpp"
#include "history/feeder_set.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_name_size = 256;
constexpr std::size_t max_comment_size = 2048;
/// The substations report on a test well within this time of its detection.
constexpr Duration test_duration = 500ms;
/// By then every target of an event has its final status, and the next snapshot covers the event.
constexpr Duration restoration_delay = 1s;
static_assert(restoration_delay > timing::settling_time);
/// A restoration ends the make-up, so it waits this long for evidence about unresolved targets.
constexpr Duration evidence_timeout = 3s;

void check_text(std::string_view field, const std::string& text, std::size_t min_size,
                std::size_t max_size) {
  if (text.size() < min_size || text.size() > max_size) {
    throw InputError("{} has {} bytes; expected {} to {}", field, text.size(), min_size, max_size);
  }
}

void check_index(std::string_view field, std::optional<std::uint32_t> index, std::size_t count) {
  if (index && *index >= count) {
    throw InputError("{} is {}; expected less than {}", field, *index, count);
  }
}

CommandResult refuse(std::string message) {
  return {CommandStatus::refused, std::move(message)};
}

CommandResult decide_manual_shed(const ControllerContext& context, const ShedManually& shed,
                                 const StoredTable& active, TimePoint now) {
  const GridModel& model = context.model;
  const Settings& settings = context.get_history().settings.back()->settings;
  std::vector<FeederId> unusable;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (shed.zone.value_or(model.get_feeder_zone(feeder)) != model.get_feeder_zone(feeder) ||
        !context.get_feeder_point(feeder).is_closed ||
        context.is_silent(model.get_feeder_substation(feeder), now)) {
      unusable.push_back(feeder);
    }
  }
  // The active table may predate both the latest trips and the latest settings.
  unusable = unite_feeders(unite_feeders(unusable, context.state.get_ledger().get_shed_feeders()),
                           unite_feeders(settings.protected_feeders, settings.inhibited_feeders));
  const TableDetails details = decode_stored_details(active);
  CommandResult result{.feeders = select_manual_shed(model, details, shed.load_mw, unusable)};
  result.load_mw = get_total_mw(details, result.feeders);
  if (result.load_mw < shed.load_mw) {
    return refuse(
        fmt::format("load_mw is {}, but only {:.1f} MW can be shed", shed.load_mw, result.load_mw));
  }
  return result;
}

CommandResult decide_restoration(const ControllerContext& context, const EventRegistry& registry,
                                 const RestoreFeeders& restoration, TimePoint now) {
  if (registry.has_event_within(restoration_delay, now)) {
    return refuse("the episode is open: its latest event is still being shed");
  }
  if (std::ranges::any_of(context.state.get_orders().trips,
                          [&](const TripOrder& order) { return now < order.expires_at; })) {
    return refuse("a make-up or a manual shed is still being carried out");
  }
  for (const auto& episode : context.get_history().get_episodes(1)) {
    if (now < episode.back()->record.detected_at + evidence_timeout && uses_real_version(episode) &&
        !list_unresolved_targets(context, summarize_episode(episode)).empty()) {
      return refuse("the episode is open: some targets have not opened, and may need a make-up");
    }
  }
  CommandResult result{.feeders = context.state.get_ledger().get_shed_feeders()};
  std::erase_if(result.feeders, [&](FeederId feeder) {
    return restoration.zone && restoration.zone != context.model.get_feeder_zone(feeder);
  });
  return result;
}

}  // namespace

void validate_request(const GridModel& model, const OperatorRequest& request) {
  check_text("request_id", request.request_id, 1, max_name_size);
  check_text("user", request.attribution.user, 1, max_name_size);
  check_text("comment", request.attribution.comment, 0, max_comment_size);
  const OperatorCommand& command = request.command;
  if (const auto* const change = std::get_if<ChangeSettings>(&command)) {
    validate_settings(model, change->settings);
  } else if (const auto* const test = std::get_if<StartFunctionalTest>(&command)) {
    check_index("contingency", test->contingency, model.contingencies.size());
  } else if (const auto* const shed = std::get_if<ShedManually>(&command)) {
    check_index("zone", shed->zone, model.zones.size());
    if (!std::isfinite(shed->load_mw) || shed->load_mw <= 0) {
      throw InputError("load_mw is {}; expected a positive number", shed->load_mw);
    }
  } else if (const auto* const restoration = std::get_if<RestoreFeeders>(&command)) {
    check_index("zone", restoration->zone, model.zones.size());
  } else if (const auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&command)) {
    check_text("alarm_key", acknowledgement->alarm_key, 1, max_name_size);
  }
}

CommandResult decide_request(const ControllerContext& context, const EventRegistry& registry,
                             const OperatorRequest& request, TimePoint now) {
  const auto* const shed = std::get_if<ShedManually>(&request.command);
  const auto* const restoration = std::get_if<RestoreFeeders>(&request.command);
  const bool is_test = std::holds_alternative<StartFunctionalTest>(request.command);
  if (shed == nullptr && restoration == nullptr && !is_test) {
    return {};
  }
  const TablePointer active = context.get_history().find_active_table(now);
  if (!active || now > active->image.id.snapshot_time + timing::table_life) {
    return refuse("no version is active");
  }
  if (shed != nullptr) {
    return decide_manual_shed(context, *shed, *active, now);
  }
  if (restoration != nullptr) {
    return decide_restoration(context, registry, *restoration, now);
  }
  const TestOrder& running = context.state.get_orders().test;
  return now < running.detected_at + test_duration
             ? refuse(fmt::format("functional test {} is still running", to_string(running.event)))
             : CommandResult{};
}

}  // namespace ras

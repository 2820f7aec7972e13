#include "controller/commands/restoration_preview.hpp"

#include <ranges>
#include <set>

#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/reclose_estimator.hpp"
#include "arming/network/surplus_limit.hpp"
#include "controller/commands/load_pickup.hpp"
#include "controller/commands/reclose_check.hpp"

namespace ras {
namespace {

bool is_snapshot_current(const GridModel& model, const ControllerView& view) {
  const GridSnapshot* const snapshot = view.grid_snapshot.get();
  if (snapshot == nullptr || snapshot->feeders.size() != model.feeders.size() ||
      view.status.time - snapshot->time > timing::table_life) {
    return false;
  }
  const TimePoint settled_at = snapshot->time - timing::settling_time;
  const auto is_later_event = [&](const auto& item) {
    return !item.first.is_test && item.second->record.detected_at > settled_at;
  };
  return std::ranges::none_of(view.tracked_events, is_later_event) &&
         std::ranges::none_of(*view.openings, [&](const Opening& opening) {
           return opening.state == OpeningState::open && opening.opened_at > snapshot->time;
         });
}

std::set<FeederId> list_ordered_feeders(const History& history) {
  std::set<FeederId> feeders;
  for (const auto& action : history.actions) {
    const std::optional<FieldCommand>& command = action->field_command;
    if (command && command->kind == FieldCommandKind::restoration &&
        command->outcome.state == CommandState::in_progress) {
      feeders.insert(command->outcome.unconfirmed_feeders.begin(),
                     command->outcome.unconfirmed_feeders.end());
    }
  }
  return feeders;
}

double get_pickup_bound_mw(const ControllerView& view, FeederId feeder) {
  return view.pickup_bounds_mw && feeder < view.pickup_bounds_mw->size()
             ? (*view.pickup_bounds_mw)[feeder]
             : 0;
}

}  // namespace

RestorationPreview::RestorationPreview(const GridModel& model, const ControllerView& view)
    : model_(model), view_(view) {
  const History& history = *view.history;
  double max_feeder_mw = std::numeric_limits<double>::infinity();
  if (is_snapshot_current(model, view)) {
    const GridSnapshot snapshot = open_idle_supplies(model, history, *view.grid_snapshot);
    const FrequencyModel& frequency = model.frequency;
    reserve_ = {
        compute_reserve_mw(model, make_operating_point(model, snapshot)),
        compute_max_pickup_mw(model, snapshot, frequency.nominal_hz - frequency.security_limit_hz)};
    max_feeder_mw = compute_max_feeder_pickup_mw(model, snapshot);
  }
  const Settings& settings = history.settings.back()->settings;
  const std::set<FeederId> ordered_feeders = list_ordered_feeders(history);
  for (const Opening& opening : *view.openings) {
    const FeederId feeder = opening.feeder;
    if (opening.state != OpeningState::open ||
        !std::ranges::binary_search(*view.unclosed_actuators, ActuatorId(feeder))) {
      continue;
    }
    ShedFeeder& shed = feeders_.emplace_back(ShedFeeder{opening, opening.removed.upper_mw});
    if (std::ranges::binary_search(settings.inhibited_feeders, feeder)) {
      shed.obstacle = CloseObstacle::inhibited;
    } else if (ordered_feeders.contains(feeder)) {
      shed.obstacle = CloseObstacle::ordered;
    } else if (std::ranges::binary_search(view.unproven_openings, feeder, {},
                                          &BreakerOpening::feeder)) {
      shed.obstacle = CloseObstacle::needs_confirmation;
    } else if (std::max(shed.load_mw, get_pickup_bound_mw(view, feeder)) >= max_feeder_mw) {
      shed.obstacle = CloseObstacle::needs_force;
    }
  }
  std::ranges::stable_sort(feeders_, std::greater{}, [&](const ShedFeeder& shed) {
    return std::pair(settings.zone_priorities[model.get_feeder_zone(shed.opening.feeder)],
                     shed.load_mw);
  });
}

std::vector<const ShedFeeder*> RestorationPreview::select_feeders(std::optional<ZoneId> zone,
                                                                  double max_mw) const {
  std::vector<const ShedFeeder*> selected;
  double selected_mw = 0;
  for (const ShedFeeder& shed : feeders_) {
    // A feeder's embedded generation returns only minutes after its load.
    const double total_mw = selected_mw + std::max(0.0, shed.load_mw);
    if (shed.obstacle == CloseObstacle::none && total_mw <= max_mw &&
        (!zone || zone == model_.get_feeder_zone(shed.opening.feeder))) {
      selected.push_back(&shed);
      selected_mw = total_mw;
    }
  }
  return selected;
}

std::optional<std::string> RestorationPreview::find_hold(std::span<const FeederId> feeders) const {
  const GridSnapshot& snapshot = *view_.grid_snapshot;
  const GridSnapshot before = open_idle_supplies(model_, *view_.history, snapshot);
  if (feeders.empty() || !has_lost_element(model_, *view_.history, before)) {
    return std::nullopt;
  }
  RecloseEstimator estimator(model_);
  estimator.record_loads(snapshot);
  GridSnapshot restored = snapshot;
  estimator.apply_reclose(feeders, restored);
  const auto violation = find_reclose_violation(model_, before, restored);
  return violation ? std::optional("a lost element is still out, and " + *violation) : std::nullopt;
}

}  // namespace ras

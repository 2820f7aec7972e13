#include "controller/backup_shed/makeup_plan.hpp"

#include <cmath>

#include "arming/analysis/entry_physics.hpp"
#include "arming/analysis/surplus_limit.hpp"
#include "arming/optimization/makeup.hpp"
#include "controller/state/feeder_set.hpp"

namespace ras {
namespace {

/// A smaller change of StoredEvent::deferred_mw is not worth a commit.
constexpr double min_deferred_change = 0.1;
/// Withheld relief keeps the frequency high for a minute, so it leaves this share of the band free.
constexpr double relief_margin = 0.1;
constexpr std::size_t max_verified_count = 3;

/// Those of the carried events, and then those of the episode's own.
std::vector<ContingencyId> list_episode_contingencies(std::span<const EventPointer> episode) {
  std::vector<ContingencyId> contingencies;
  for (const CarriedEvent& carried : episode.front()->carried_events) {
    contingencies.push_back(carried.id.contingency);
  }
  for (const EventPointer& event : episode) {
    contingencies.push_back(event->record.id.contingency);
  }
  return contingencies;
}

/// The flows that the episode's table gives with its whole entry shed, withheld relief included.
std::vector<double> compute_planned_flows(const GridModel& model, const Shortfall& shortfall) {
  const std::vector<EventPointer>& episode = shortfall.demand.episode;
  const PrefixEntry& entry = episode.back()->entry;
  std::vector<FeederId> feeders = unite_feeders(entry.feeders, entry.withheld_feeders);
  for (const CarriedEvent& carried : episode.front()->carried_events) {
    feeders = unite_feeders(feeders, carried.feeders);
  }
  std::vector<double> flows_mw =
      EntryPhysics(model, *shortfall.details, list_episode_contingencies(episode))
          .solve_after_shed(feeders)
          .branch_flow_mw;
  // An entry that no table has verified can leave an overload that more load would relieve.
  if (!is_verified(shortfall)) {
    const std::vector<double> base_mw =
        EntryPhysics(model, *shortfall.details, {}).solve_after_shed({}).branch_flow_mw;
    for (std::size_t branch = 0; branch < flows_mw.size(); ++branch) {
      if (std::abs(flows_mw[branch]) >
          std::max(std::abs(base_mw[branch]), model.branches[branch].emergency_rating_mw)) {
        flows_mw[branch] = base_mw[branch];
      }
    }
  }
  return flows_mw;
}

/// The difference from an episode's committed MW that is left alone.
double compute_tolerance_mw(const ShedDemand& demand) {
  const auto feeder_count = static_cast<double>(demand.episode.back()->entry.feeders.size());
  return demand.required_mw * std::max(max_shed_error, 0.5 / (feeder_count + 1));
}

/// Infinite unless every contingency of the episode has a cap.
double sum_caps_mw(const Settings& settings, std::span<const EventPointer> episode) {
  double total_mw = 0;
  for (const EventPointer& event : episode) {
    total_mw += get_contingency_cap_mw(settings, event->record.id.contingency);
  }
  return total_mw;
}

class MakeupPlan {
 public:
  MakeupPlan(const GridModel& model, const MakeupInputs& inputs)
      : model_(model),
        inputs_(inputs),
        point_(make_operating_point(model, inputs.state)),
        max_shed_mw_(compute_measured_surplus_mw(model, inputs.state)),
        free_surplus_mw_(compute_safe_surplus_mw(model, inputs.state) -
                         std::max(inputs.promised_surplus_mw,
                                  relief_margin * compute_quiet_surplus_mw(model, inputs.state))) {
    for (const auto& [feeder, load_mw] : inputs.connected_mw) {
      point_.feeder_mw[feeder] = load_mw;
    }
  }

  CommitMakeup plan_manual_shed(const Shortfall& shortfall) {
    const OperatorAction& action = *shortfall.demand.action;
    std::vector<FeederId> feeders =
        select_by_priority(point_.feeder_mw, list_candidates(shortfall, action.field_command->zone),
                           shortfall.missing_mw);
    defer_feeders(max_shed_mw_, feeders);
    return {.order = {.cause = TripCause::manual,
                      .feeders = std::move(feeders),
                      .request_id = action.request_id}};
  }

  CommitMakeup plan_episode(const Shortfall& shortfall) {
    const ShedDemand& demand = shortfall.demand;
    const StoredEvent& latest = *demand.episode.back();
    const Settings& settings = inputs_.settings->settings;
    std::vector<FeederId> candidates = list_candidates(shortfall, std::nullopt);
    const double tolerance_mw =
        std::max(compute_tolerance_mw(demand), compute_top_up_tolerance_mw(shortfall, candidates));
    const double missing_mw = is_short(shortfall) && shortfall.missing_mw > tolerance_mw / 10
                                  ? shortfall.missing_mw
                                  : std::min(shortfall.missing_mw, 0.0);
    // What was shed for an element that has returned, or is disarmed, need not relieve the others.
    // Load that has closed since the table's snapshot can undo the entry's relief.
    const double relief_mw = latest.entry.load_mw - demand.required_mw + shortfall.reclosed_mw;
    const double max_excess_mw =
        std::min(tolerance_mw + (1 + max_shed_error) * latest.entry.withheld_mw + relief_mw,
                 sum_caps_mw(settings, demand.episode) - demand.required_mw);
    const MakeupTarget target{
        .planned_flows_mw = compute_planned_flows(model_, shortfall),
        .missing_mw = missing_mw,
        .tolerance_mw = tolerance_mw,
        .max_mw = missing_mw + shortfall.uncommanded_mw + max_excess_mw,
        .has_lost_supply = demand.has_lost_supply,
        .min_relief = settings.min_relief_percent / 100,
        .has_relief_started = latest.deferred_mw > 0 && !latest.makeup_feeders.empty(),
        .withheld_mw = (1 + max_shed_error) * latest.entry.withheld_mw,
        .relief_bound = {settings, point_.feeder_mw},
        .contingencies = list_episode_contingencies(demand.episode)};
    MakeupSelection selection = select_makeup(model_, point_, candidates, target);
    if (!selection.is_sufficient && append_last_resorts(demand, candidates)) {
      selection = select_makeup(model_, point_, std::move(candidates), target);
    }
    // The entry's own MW were in its table's budget.
    const double entry_mw =
        missing_mw + relief_mw > 0 && (is_short(shortfall) || shortfall.reclosed_mw > 0)
            ? missing_mw + relief_mw + tolerance_mw
            : 0;
    const double deferred_mw = defer_feeders(
        std::max(std::min(entry_mw, max_shed_mw_), free_surplus_mw_), selection.feeders);
    return {.excluded_feeders = shortfall.failed_feeders,
            .order = {.feeders = std::move(selection.feeders),
                      .event = latest.record,
                      .version = latest.entry.table.version,
                      .min_frequency_hz = inputs_.min_frequency_hz},
            .is_sufficient = selection.is_sufficient,
            .deferred_mw = deferred_mw};
  }

 private:
  std::vector<FeederId> list_candidates(const Shortfall& shortfall,
                                        std::optional<ZoneId> zone) const {
    std::vector<FeederId> candidates = list_shed_candidates(
        model_, *inputs_.newest_details, inputs_.settings->settings, inputs_.state, zone);
    // A zone's cap holds within the feeders that one table makes available. One that it took as
    // open has used none of the cap.
    std::erase_if(candidates, [&](FeederId feeder) {
      return point_.feeder_mw[feeder] == 0 || shortfall.demand.commands.contains(feeder) ||
             (std::ranges::binary_search(shortfall.details->unavailable_feeders, feeder) &&
              (shortfall.reclosed_mw == 0 || shortfall.details->feeder_kw[feeder] != 0));
    });
    std::ranges::stable_partition(candidates, [&](FeederId feeder) {
      return std::ranges::binary_search(shortfall.top_up_feeders, feeder);
    });
    return candidates;
  }

  /// Appends the feeders whose breakers have failed before, other than for this demand. No table
  /// has counted them against a zone's cap. Returns whether there are any.
  bool append_last_resorts(const ShedDemand& demand, std::vector<FeederId>& candidates) const {
    const std::size_t earlier_count = candidates.size();
    for (FeederId feeder = 0; feeder < inputs_.state.feeders.size(); ++feeder) {
      const PointState& state = inputs_.state.feeders[feeder];
      if (state.has_failed_breaker && state.is_sheddable && point_.feeder_mw[feeder] > 0 &&
          !demand.commands.contains(feeder) &&
          !inputs_.settings->settings.zone_caps_mw.contains(model_.get_feeder_zone(feeder))) {
        candidates.push_back(feeder);
      }
    }
    return candidates.size() > earlier_count;
  }

  /// Half of the top-up's feeder that completes the shortfall, since the top-up rounds that way.
  /// Smaller feeders in its place would come on top of it.
  double compute_top_up_tolerance_mw(const Shortfall& shortfall,
                                     std::span<const FeederId> candidates) const {
    double missing_mw = shortfall.missing_mw;
    for (const FeederId feeder : candidates) {
      if (missing_mw <= 0 || !std::ranges::binary_search(shortfall.top_up_feeders, feeder)) {
        break;
      }
      const double load_mw = point_.feeder_mw[feeder];
      if (load_mw >= missing_mw && load_mw <= 2 * missing_mw) {
        return load_mw / 2;
      }
      missing_mw -= load_mw;
    }
    return 0;
  }

  /// Keeps the first feeders, up to max_mw, and sorts them. Returns the load of the others,
  /// which the plans of later shortfalls take as shed.
  double defer_feeders(double max_mw, std::vector<FeederId>& feeders) {
    double deferred_mw = 0;
    std::erase_if(feeders, [&](FeederId feeder) {
      max_mw -= point_.feeder_mw[feeder];
      deferred_mw += max_mw < 0 ? std::exchange(point_.feeder_mw[feeder], 0) : 0;
      return max_mw < 0;
    });
    std::ranges::sort(feeders);
    return deferred_mw;
  }

  const GridModel& model_;
  const MakeupInputs& inputs_;
  OperatingPoint point_;
  /// What the measured frequency allows.
  double max_shed_mw_;
  /// The part that no table has promised to new events, which withheld relief may use.
  double free_surplus_mw_;
};

bool changes_verdict(const CommitMakeup& command, const StoredEvent& latest) {
  return command.is_sufficient != latest.is_makeup_sufficient ||
         std::abs(command.deferred_mw - latest.deferred_mw) >
             min_deferred_change * latest.deferred_mw ||
         !std::ranges::includes(latest.excluded_feeders, command.excluded_feeders);
}

}  // namespace

bool is_verified(const Shortfall& shortfall) {
  const std::vector<EventPointer>& episode = shortfall.demand.episode;
  return episode.front()->carried_events.size() + episode.size() <= max_verified_count;
}

bool is_short(const Shortfall& shortfall) {
  return !shortfall.failed_feeders.empty() ||
         shortfall.missing_mw > compute_tolerance_mw(shortfall.demand);
}

std::optional<CommitMakeup> plan_makeup(const GridModel& model, const MakeupInputs& inputs) {
  MakeupPlan plan(model, inputs);
  std::optional<CommitMakeup> verdict;
  for (const Shortfall& shortfall : inputs.shortfalls) {
    const ShedDemand& demand = shortfall.demand;
    CommitMakeup command =
        demand.action ? plan.plan_manual_shed(shortfall) : plan.plan_episode(shortfall);
    if (!command.order.feeders.empty()) {
      return command;
    }
    if ((!verdict || command.deferred_mw > verdict->deferred_mw) && !demand.action &&
        changes_verdict(command, *demand.episode.back())) {
      verdict = std::move(command);
    }
  }
  return verdict;
}

}  // namespace ras

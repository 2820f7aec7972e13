#include "controller/makeup_planner.hpp"

#include "arming/entry_physics.hpp"
#include "arming/makeup.hpp"
#include "controller/makeup_need.hpp"
#include "history/feeder_set.hpp"
#include "protocol/timing.hpp"
#include "table/episode_entry.hpp"

namespace ras {
namespace {

constexpr Duration order_life = 1500ms;
/// Long enough to span a change of leader. After it the newer tables and the operators take over.
constexpr Duration planning_window = 8s;
/// Of the emergency rating, less a margin for the drift of the load since the snapshot.
constexpr double max_loading_percent = 99.5;

/// Whether shedding the planned feeders loads no branch beyond its rating, or beyond what the entry
/// itself would have.
bool has_same_relief(const GridModel& model, const TableDetails& details,
                     std::span<const ContingencyId> contingencies, std::span<const FeederId> entry,
                     std::span<const FeederId> planned) {
  const EntryPhysics physics(model, details, contingencies);
  const auto get_loading_percent = [&](std::span<const FeederId> feeders) {
    return compute_max_loading_percent(model, physics.solve_after_shed(feeders).branch_flow_mw);
  };
  return get_loading_percent(planned) <=
             std::max(max_loading_percent, get_loading_percent(entry)) &&
         get_total_mw(details, planned) >=
             std::min(physics.get_deficit_mw(), get_total_mw(details, entry));
}

/// Sets the command's feeders and is_sufficient. other_shed counts as open beside the entry, unless
/// it is in avoided.
void select_replacements(const GridModel& model, const ComputedTable& table,
                         const EpisodeSummary& summary, std::span<const FeederId> avoided,
                         std::span<const FeederId> other_shed, CommitMakeup& command) {
  std::vector<ContingencyId> contingencies;
  list_contingencies(summary.events, contingencies);
  command.order.feeders = get_makeup_feeders(model, table, contingencies, avoided, other_shed);
  const std::vector<FeederId>& entry = summary.prefix_entries.back().feeders;
  const std::vector<FeederId> planned = subtract_feeders(
      unite_feeders(entry, unite_feeders(other_shed, command.order.feeders)), avoided);
  command.is_sufficient = has_same_relief(model, table.details, contingencies, entry, planned);
}

}  // namespace

void MakeupPlanner::advance(TimePoint now) {
  failure_detector_.advance(now);
  if (!context_.consensus.is_ready_leader || is_computing_ ||
      !registry_.has_event_within(planning_window, now) || !checks_.try_acquire(now)) {
    return;
  }
  const auto episodes = context_.get_history().get_episodes(1);
  if (episodes.empty() || !may_plan(episodes.back(), now)) {
    return;
  }
  const std::vector<EventPointer>& episode = episodes.back();
  const EventRecord& latest = episode.back()->record;
  const std::pair basis(latest.id, count_makeup_feeders(episode));
  if (basis == proposal_basis_ && !proposals_.is_due(now)) {
    return;
  }
  const EpisodeSummary summary = summarize_episode(episode);
  FailedTargets failed = failure_detector_.find_failed_targets(episode, summary, now);
  const bool needs_replanning = !summary.excluded_feeders.empty() &&
                                replanned_event_ != latest.id &&
                                count_makeup_feeders({&episode.back(), 1}) == 0;
  std::vector<FeederId> withdrawn = list_withdrawals(summary, now);
  if (failed.feeders.empty() && withdrawn.empty() && !needs_replanning) {
    return;
  }
  proposal_basis_ = basis;
  start_computation(list_missing_feeders(episode, summary, failed.area_feeders), summary,
                    {.expected_feeder_count = basis.second,
                     .excluded_feeders = unite_feeders(failed.feeders, withdrawn),
                     .order = {.event = latest, .version = summary.table.version},
                     .presumed_feeders = std::move(failed.presumed_feeders),
                     .withdrawn_feeders = std::move(withdrawn)},
                    now);
}

std::vector<FeederId> MakeupPlanner::list_withdrawals(const EpisodeSummary& summary,
                                                      TimePoint now) const {
  std::vector<FeederId> withdrawn;
  for (const TripOrder& order : context_.state.get_orders().trips) {
    if (now < order.expires_at) {
      withdrawn = unite_feeders(withdrawn, find_surplus_feeders(context_, order));
    }
  }
  std::erase_if(withdrawn, [&](FeederId feeder) {
    return context_.is_shown_open(feeder, summary.table.snapshot_time);
  });
  // One that a later event has selected is a target in its own right.
  return subtract_feeders(
      intersect_feeders(withdrawn, summary.makeup_feeders),
      unite_feeders(summary.prefix_entries.back().feeders,
                    unite_feeders(summary.excluded_feeders, summary.tripped_feeders)));
}

std::vector<FeederId> MakeupPlanner::list_missing_feeders(
    std::span<const EventPointer> episode, const EpisodeSummary& summary,
    std::span<const FeederId> area_feeders) const {
  std::vector<FeederId> presumed;
  for (const EventPointer& event : episode) {
    presumed = unite_feeders(presumed, event->presumed_feeders);
  }
  // A presumed feeder has been replaced already. Counting it again beside the one that turns out
  // to have failed in its place would replace the same load twice. A further result of its
  // own area's balance is in addition to it.
  presumed = subtract_feeders(presumed, area_feeders);
  const TimePoint expired_at = summary.events.back().detected_at + timing::event_life;
  std::vector<FeederId> missing =
      subtract_feeders(summary.excluded_feeders, summary.tripped_feeders);
  std::erase_if(missing, [&](FeederId feeder) {
    return context_.is_shown_open(feeder, summary.table.snapshot_time) ||
           (std::ranges::binary_search(presumed, feeder) &&
            !context_.is_shown_closed(feeder, expired_at + FailureDetector::opening_time));
  });
  return missing;
}

void MakeupPlanner::start_computation(std::span<const FeederId> missing, EpisodeSummary summary,
                                      CommitMakeup command, TimePoint now) {
  is_computing_ = true;
  const std::vector<FeederId> closed = unite_feeders(missing, command.excluded_feeders);
  // With presumed feeders, the opening of one says nothing about the load that is missing.
  if (command.presumed_feeders.empty()) {
    // The earlier exclusions have their replacements, unless a later event has changed the entry.
    command.order.replaced_feeders =
        command.excluded_feeders.empty()
            ? closed
            : subtract_feeders(command.excluded_feeders, command.withdrawn_feeders);
  }
  auto table = context_.state.get_decoded_tables().get_table(
      *context_.get_history().find_table(summary.table));
  std::vector<FeederId> avoided = unite_feeders(closed, list_unusable_feeders(summary, now));
  std::vector<FeederId> credited = list_underfrequency_feeders(context_, summary, table->details);
  context_.outbox.computations.push_back(
      {ComputationKind::makeup,
       [&model = context_.model, table = std::move(table), summary = std::move(summary),
        avoided = std::move(avoided), credited = std::move(credited),
        command = std::move(command)](std::size_t /*thread_count*/) {
         CommitMakeup result = command;
         select_replacements(model, *table, summary, subtract_feeders(avoided, credited),
                             unite_feeders(summary.makeup_feeders, credited), result);
         // Under-frequency trips are spread over the grid, and need not relieve a branch.
         if (!result.is_sufficient && !credited.empty()) {
           select_replacements(model, *table, summary, avoided, summary.makeup_feeders, result);
         }
         return ComputationResult{ComputationKind::makeup, std::move(result)};
       }});
}

void MakeupPlanner::handle_result(ComputationResult result, TimePoint now) {
  is_computing_ = false;
  auto& command = std::get<CommitMakeup>(*result.command);
  if (command.excluded_feeders.empty() && command.order.feeders.empty()) {
    replanned_event_ = command.order.event->id;
    if (command.is_sufficient) {
      return;
    }
  }
  // After a pause, or a later event, the evidence is out of date.
  const auto episode = context_.get_history().find_episode(command.order.event->id);
  if (!episode.empty() && may_plan(episode, now)) {
    command.order.issued_at = now;
    command.order.expires_at = now + order_life;
    proposals_.restart(now);
    context_.outbox.proposals.emplace_back(std::move(command));
  }
}

bool MakeupPlanner::may_plan(std::span<const EventPointer> episode, TimePoint now) const {
  const StoredEvent& latest = *episode.back();
  const Duration age = now - latest.record.detected_at;
  const bool was_restored = std::ranges::any_of(
      context_.state.get_orders().restorations,
      [&](const auto& restoration) { return restoration.second > latest.record.detected_at; });
  const auto known = registry_.get_log().get_events();
  return age >= timing::event_life && age < planning_window && !was_restored && !known.empty() &&
         known.back().id == latest.record.id && uses_real_version(episode) &&
         context_.get_history().find_table(latest.entry.table) != nullptr;
}

std::vector<FeederId> MakeupPlanner::list_unusable_feeders(const EpisodeSummary& summary,
                                                           TimePoint now) const {
  const GridModel& model = context_.model;
  // A feeder that cannot be reached or is already open is no replacement. It is passed over
  // without being committed as excluded: a later event may select it, and it may then open.
  std::vector<FeederId> unusable;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const SubstationId substation = model.get_feeder_substation(feeder);
    if (!context_.get_feeder_point(feeder).is_closed || context_.is_unmeasured(substation, now) ||
        context_.telemetry.get_last_updated(substation) <
            summary.events.back().detected_at + timing::arrival_bound) {
      unusable.push_back(feeder);
    }
  }
  return subtract_feeders(
      unusable, unite_feeders(summary.prefix_entries.back().feeders, summary.makeup_feeders));
}

}  // namespace ras

#include "controller/restoration_planner.hpp"

#include <ranges>

#include "arming/operating_point.hpp"
#include "history/feeder_set.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Every feeder reports each second.
constexpr Duration max_sample_delay = 1200ms;
constexpr std::size_t reviewed_episode_count = 16;
/// An episode stands until all but this share of its entry is restored. A standing one is shed
/// again in full, which is too much for a few feeders; the default's margin covers those.
constexpr double min_standing_share = 0.1;

std::vector<ContingencyId> list_lost_elements(const GridModel& model,
                                              const GridSnapshot& snapshot) {
  const Topology normal(model);
  const Topology present = make_operating_point(model, snapshot).topology;
  std::vector<ContingencyId> lost;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (normal.is_in_service(model.contingencies[id]) &&
        !present.is_in_service(model.contingencies[id])) {
      lost.push_back(id);
    }
  }
  return lost;
}

}  // namespace

std::map<FeederId, TimePoint> RestorationPlanner::list_pending_feeders(TimePoint now) const {
  const auto latest_episode = context_.get_history().get_episodes(1);
  const TimePoint latest_event_at =
      latest_episode.empty() ? TimePoint{} : latest_episode.back().back()->record.detected_at;
  auto restorations = context_.state.get_orders().restorations;
  std::erase_if(restorations, [&](const auto& restoration) {
    const TimePoint issued_at = restoration.second;
    return now >= issued_at + restoration_life || issued_at < latest_event_at ||
           registry_.has_event_within(now - issued_at, now);
  });
  std::map<FeederId, TimePoint> pending;
  if (restorations.empty()) {
    return pending;
  }
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    const auto restoration = entry.is_shed()
                                 ? restorations.find(context_.model.get_feeder_zone(feeder))
                                 : restorations.end();
    if (restoration != restorations.end() && entry.opened_at < restoration->second &&
        !context_.is_shown_closed(feeder, entry.opened_at + timing::event_life)) {
      pending.emplace_hint(pending.end(), feeder, restoration->second);
    }
  }
  return pending;
}

std::vector<FeederId> RestorationPlanner::list_reclosing_feeders(const TablePointer& table) const {
  return table && registry_.are_events_covered(table.get())
             ? details_cache_.get_details(*table)->reclosing_feeders
             : std::vector<FeederId>{};
}

std::vector<FeederId> RestorationPlanner::list_unseen_recloses(TimePoint now) const {
  std::vector<FeederId> feeders;
  const TablePointer table = context_.get_history().find_active_table(now);
  if (!table) {
    return feeders;
  }
  const auto details = details_cache_.get_details(*table);
  // A position from before the activation says nothing about the close, unless an event had voided
  // it.
  const TableHeader& header = table->image.header;
  const bool was_close_voided =
      std::ranges::any_of(registry_.get_log().get_events(), [&](const EventRecord& event) {
        return event.detected_at >= header.covered_until &&
               event.detected_at < header.activation_time;
      });
  const TimePoint min_position_time = header.recloses_feeders && !was_close_voided
                                          ? std::max(now - max_sample_delay, header.activation_time)
                                          : now - max_sample_delay;
  for (FeederId feeder = 0; feeder < details->feeder_kw.size(); ++feeder) {
    const PointRecord& point = context_.get_feeder_point(feeder);
    // A load in spite of an earlier open position means that this table had presumed it too.
    const bool is_presumed_closed =
        !point.is_closed && details->feeder_kw[feeder] != 0 &&
        (point.received_at < table->image.id.snapshot_time ||
         std::ranges::binary_search(details->reclosing_feeders, feeder));
    if (is_presumed_closed &&
        (context_.is_silent(point.substation, now) || point.position_at < min_position_time)) {
      feeders.push_back(feeder);
    }
  }
  return feeders;
}

std::vector<FeederId> RestorationPlanner::list_due_recloses(TimePoint now) const {
  const TablePointer active = context_.get_history().find_active_table(now);
  const bool is_commit_late =
      proposed_activation_time_ <= now &&
      (!active || active->image.header.activation_time < proposed_activation_time_);
  return unite_feeders(list_reclosing_feeders(active),
                       is_commit_late ? proposed_recloses_ : std::vector<FeederId>{});
}

void RestorationPlanner::record_proposal(TimePoint activation_time, const TableDetails& details) {
  proposed_activation_time_ = activation_time;
  proposed_recloses_ = details.reclosing_feeders;
}

GridSnapshot RestorationPlanner::take_planned_snapshot(TimePoint now) {
  GridSnapshot snapshot = context_.telemetry.take_snapshot(now);
  estimator_.record_loads(snapshot);
  // A feeder that was due to close and does not show closed may have closed unseen, and may close
  // at any time or never. So its load is counted, and it is the last to be armed.
  const std::vector<FeederId> overdue = list_due_recloses(now);
  std::vector<FeederId> feeders;
  for (const auto& [feeder, issued_at] : list_pending_feeders(now)) {
    const SubstationId substation = context_.model.get_feeder_substation(feeder);
    if (std::ranges::binary_search(overdue, feeder) ||
        (snapshot.substations[substation] == SubstationHealth::healthy &&
         !context_.is_silent(substation, now))) {
      feeders.push_back(feeder);
    }
  }
  // A peer can still order the active table's recloses that are no longer pending here.
  std::vector<FeederId> unseen = subtract_feeders(
      list_reclosing_feeders(context_.get_history().find_active_table(now)), feeders);
  std::erase_if(unseen, [&](FeederId feeder) { return snapshot.feeders[feeder].is_closed; });
  unseen = unite_feeders(unseen, list_unseen_recloses(now));
  estimator_.apply_reclose(feeders, snapshot);
  estimator_.apply_reclose(unseen, snapshot);
  snapshot.reclosing_feeders = feeders;
  for (const FeederId feeder : unseen) {
    snapshot.feeders[feeder].is_trusted = false;
  }
  for (const FeederId feeder : feeders) {
    snapshot.feeders[feeder].is_trusted &= !std::ranges::binary_search(overdue, feeder);
  }
  // A second trip of an element restores this table's state only if its shed feeders are still
  // open. Otherwise the element is left to the local default.
  if (feeders.empty()) {
    snapshot.returning_contingencies = list_lost_elements(context_.model, snapshot);
  }
  return snapshot;
}

std::vector<RestorationPlanner::Reclose> RestorationPlanner::list_armed_recloses(
    TimePoint now) const {
  std::vector<Reclose> recloses;
  auto pending = list_pending_feeders(now);
  if (pending.empty()) {
    return recloses;
  }
  const History& history = context_.get_history();
  for (const TablePointer& table : {history.find_active_table(now), history.find_newest_table()}) {
    std::map<TimePoint, std::vector<FeederId>> feeders_by_restoration;
    for (const FeederId feeder : list_reclosing_feeders(table)) {
      if (const auto node = pending.extract(feeder)) {
        feeders_by_restoration[node.mapped()].push_back(feeder);
      }
    }
    for (auto& [issued_at, feeders] : feeders_by_restoration) {
      recloses.push_back({table, issued_at, std::move(feeders)});
    }
  }
  return recloses;
}

bool RestorationPlanner::is_shed_standing(std::span<const EventPointer> episode, TimePoint ended_at,
                                          const GridSnapshot& snapshot) const {
  const auto& entries = context_.state.get_ledger().get_entries();
  const std::vector<FeederId>& targets = episode.back()->entry.feeders;
  const auto open_count = std::ranges::count_if(targets, [&](FeederId feeder) {
    const auto entry = entries.find(feeder);
    return entry != entries.end() && entry->second.is_shed() &&
           entry->second.opened_at < ended_at && !snapshot.feeders[feeder].is_closed;
  });
  return static_cast<double>(open_count) > min_standing_share * static_cast<double>(targets.size());
}

std::vector<ContingencyId> RestorationPlanner::list_standing_contingencies(
    const GridSnapshot& snapshot) const {
  std::vector<ContingencyId> standing;
  const auto add_contingency = [&](ContingencyId id) {
    // Each trip of a unit has its own shed. A line's counts once.
    const bool is_line = context_.model.contingencies[id].kind == ContingencyKind::line;
    if (standing.size() < EventRecord::max_standing_count &&
        !(is_line && std::ranges::count(standing, id) > 0)) {
      standing.push_back(id);
    }
  };
  const auto episodes = context_.get_history().get_episodes(reviewed_episode_count);
  TimePoint ended_at = no_deadline;
  for (const auto& episode : episodes | std::views::reverse) {
    if (is_shed_standing(episode, ended_at, snapshot)) {
      for (const EventPointer& event : episode) {
        add_contingency(event->record.id.contingency);
      }
    }
    ended_at = episode.front()->record.detected_at;
  }
  // A unit that is out with no load shed has been replaced, and must not be shed for again.
  for (const ContingencyId id : list_lost_elements(context_.model, snapshot)) {
    if (context_.model.contingencies[id].kind == ContingencyKind::line) {
      add_contingency(id);
    }
  }
  return standing;
}

}  // namespace ras

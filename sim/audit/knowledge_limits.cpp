#include "sim/audit/knowledge_limits.hpp"

#include <ranges>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// From a commit until the slowest node holds the table, with one repair of a lost fragment.
constexpr Duration distribution_time = 1s;
/// From the measurement of a change until a healthy scheme has activated a table for it.
constexpr Duration rearming_time = 4s;

/// From the loss until its first copies have arrived on the longest path.
Duration compute_flight_time(const RunRecords& run, const Loss& loss) {
  return loss.voted_at - loss.time + run.max_delay + 1ms;
}

/// The losses that can be open on the oldest version that was used, and those that overlap the
/// last.
Losses list_related_losses(const RunRecords& run, const ExpectedShed& shed) {
  const Table* oldest = shed.table;
  for (const Command* const trip : run.trips[shed.loss->index]) {
    if (oldest != nullptr && trip->version < oldest->version &&
        run.tables.contains(trip->version)) {
      oldest = &run.tables.at(trip->version);
    }
  }
  const Losses open =
      oldest == nullptr ? shed.open_losses : list_open_losses(run, *oldest, *shed.loss).front();
  Losses related;
  for (const Loss& loss : run.losses) {
    if (std::chrono::abs(loss.time - shed.loss->time) <= overlap_window ||
        std::ranges::count(open, &loss) > 0) {
      related.push_back(&loss);
    }
  }
  return related;
}

/// Whose clock can have put the node on another version.
Excuse find_clock_error(const RunRecords& run, const ExpectedShed& shed, NodeId node) {
  const Interval before{shed.loss->time - run.table_life, shed.loss->time + run.trip_deadline};
  std::vector<NodeId> nodes{node};
  for (const Loss* const loss : list_related_losses(run, shed)) {
    std::ranges::copy(loss->detectors, std::back_inserter(nodes));
  }
  return excuse_if(run.faults.has_controller_clock_error(before) ||
                       (shed.table != nullptr && shed.table->is_misdated) ||
                       std::ranges::any_of(nodes,
                                           [&](NodeId other) {
                                             return run.faults.has_clock_error(other, before) ||
                                                    run.faults.has_wrong_start_time(other, before);
                                           }),
                   "a clock was over 1 ms off");
}

/// Long paths to the controllers and short ones from them look exactly like a slow clock, on which
/// a full hold would miss the deadline.
Excuse find_clock_ambiguity(const RunRecords& run, const Loss& loss, NodeId node) {
  const auto delays = loss.clock_delays.find(node);
  return excuse_if(delays != loss.clock_delays.end() &&
                       std::min(delays->second.first, run.max_delay - delays->second.second) >
                           run.trip_deadline - run.max_delay,
                   "unequal delays looked like a slow clock");
}

/// Whether a detector of the loss can have had another table than the others.
bool can_tables_differ(const RunRecords& run, const Loss& loss) {
  const Interval before{loss.time - catch_up_time, loss.time};
  return run.faults.has_heavy_loss(before) || !run.faults.are_connected(loss.detectors, before) ||
         std::ranges::any_of(run.tables | std::views::values, [&](const Table& table) {
           return table.committed_at <= loss.time &&
                  Interval{table.activated_at,
                           std::max(table.activated_at, table.committed_at + distribution_time)}
                      .overlaps({loss.time, loss.time + max_relay_delay});
         });
}

/// One report must suffice for a trip, so nodes that hear different detectors cannot agree.
Excuse find_missed_report(const RunRecords& run, const ExpectedShed& shed, NodeId node) {
  const Losses losses = list_related_losses(run, shed);
  return excuse_if(std::ranges::any_of(losses,
                                       [&](const Loss* loss) {
                                         return run.has_missed_report(
                                             *loss, node, compute_flight_time(run, *loss));
                                       }) &&
                       std::ranges::any_of(
                           losses, [&](const Loss* loss) { return can_tables_differ(run, *loss); }),
                   "detectors can have held different tables, and the node missed one's report");
}

/// Whether an element or a feeder was switched at a substation that the controllers could not hear
/// from then until the table's snapshot.
bool has_unheard_change(const RunRecords& run, const Table& table) {
  const auto is_unheard = [&](NodeId node, TimePoint time) {
    if (time > table.snapshot.from) {
      return false;
    }
    const bool is_recent = time >= table.snapshot.from - run.telemetry_period;
    for (; time <= table.snapshot.from; time += run.telemetry_period) {
      if (run.faults.is_connected(node, {time, time + run.telemetry_period})) {
        return is_recent && run.faults.has_heavy_loss(table.snapshot);
      }
    }
    return true;
  };
  return std::ranges::any_of(
             run.losses,
             [&](const Loss& loss) {
               const NodeId site{
                   Role::substation,
                   run.grid.detector_sites[run.grid.contingencies[loss.contingency].detector_site]};
               return is_unheard(site, loss.returned_at <= table.snapshot.from ? loss.returned_at
                                                                               : loss.time) &&
                      table.lost_elements.contains(loss.contingency) ==
                          (loss.returned_at <= table.snapshot.from);
             }) ||
         std::ranges::any_of(run.commands | std::views::join, [&](const Command& command) {
           return !command.is_trip && command.has_operated &&
                  is_unheard(run.get_substation(command.feeder), command.time);
         });
}

/// The scheme chooses when it recloses. It cannot know which supplies dispatch will raise for the
/// load, nor of a loss whose event is still in flight.
Excuse find_restoration_limit(const RunRecords& run, const ExpectedShed& shed) {
  constexpr double max_flow_error = 0.05;
  const Loss& loss = *shed.loss;
  const auto has_close = [&](Interval interval) {
    return std::ranges::any_of(run.commands | std::views::join, [&](const Command& command) {
      return !command.is_trip && command.has_operated && interval.contains(command.time);
    });
  };
  const std::vector<double>& flows_mw = shed.table->flows_mw;
  const Interval snapshot = shed.table->snapshot;
  const bool is_close_unmeasured = shed.table->predicts_reclose
                                       ? has_close({snapshot.to, loss.time})
                                       : run.faults.has_heavy_loss(snapshot) && has_close(snapshot);
  // An earlier loss changes the power of every element but an interconnector.
  const bool is_comparable =
      loss.contingency < flows_mw.size() &&
      (shed.open_losses.size() == 1 ||
       run.grid.contingencies[loss.contingency].kind == ContingencyKind::interconnector);
  const double power_mw = loss.power_kw / 1000.0;
  return choose_excuse(
      excuse_if(is_comparable &&
                    std::abs(power_mw - flows_mw[loss.contingency]) >
                        max_flow_error * std::abs(power_mw) &&
                    is_close_unmeasured,
                "dispatch had followed a restoration, and no table had measured it"),
      excuse_if(has_close({loss.time - max_relay_delay, loss.voted_at + run.max_delay}),
                "feeders closed while the event was in flight"));
}

}  // namespace

Excuse find_missed_loss(const RunRecords& run, const ExpectedShed& shed, NodeId node) {
  return excuse_if(std::ranges::any_of(list_related_losses(run, shed),
                                       [&](const Loss* loss) {
                                         return run.find_delivery_fault(
                                                    *loss, node, compute_flight_time(run, *loss)) !=
                                                nullptr;
                                       }),
                   "an overlapping event did not reach the node");
}

Excuse find_missed_table(const RunRecords& run, const ExpectedShed& shed, NodeId node) {
  const Interval before{shed.loss->time - catch_up_time, shed.loss->time};
  return choose_excuse(
      excuse_if(!run.faults.is_connected(node, before), "the node was cut off from the tables"),
      excuse_if(run.faults.has_heavy_loss(before), "heavy packet loss delayed the table"),
      excuse_if(shed.table->committed_at > shed.loss->time - distribution_time &&
                    !run.faults.has_quorum({shed.table->snapshot.from, shed.loss->time}),
                "the table was committed late, for want of a quorum"));
}

Excuse find_missed_list(const RunRecords& run, const ExpectedShed& shed, NodeId node, Duration time,
                        bool has_late_trip) {
  if (find_missed_table(run, shed, node) == nullptr) {
    return nullptr;
  }
  // Only another event can put a loss on a version that its own detectors lack.
  return choose_excuse(
      excuse_if(RunRecords::has_missed_targets(*shed.loss, node, time),
                "the node can have lacked the table, and every timely list of targets was dropped"),
      excuse_if(has_late_trip && list_related_losses(run, shed).size() > 1 &&
                    can_tables_differ(run, *shed.loss),
                "both the node and the detectors can have lacked the table"));
}

Excuse find_disagreement(const RunRecords& run, const ExpectedShed& shed, NodeId node) {
  return choose_excuse(find_missed_loss(run, shed, node), find_missed_report(run, shed, node),
                       find_clock_error(run, shed, node),
                       find_clock_ambiguity(run, *shed.loss, node));
}

Excuse find_default_disagreement(const RunRecords& run, const Loss& loss) {
  if (std::ranges::count(run.trips[loss.index], "default", &Command::cause) == 0) {
    return nullptr;
  }
  // A table would have brought the substations into step. A flagged one has had none for this long.
  TimePoint from = loss.time - run.table_life;
  while (from > run.span.from && !run.has_commit({from, from + catch_up_time})) {
    from -= 1s;
  }
  const auto has_missed_loss = [&](NodeId node) {
    return run.is_degraded(node, loss) &&
           std::ranges::any_of(std::span(run.losses).first(loss.index), [&](const Loss& earlier) {
             return earlier.time >= from && earlier.is_reported &&
                    run.find_delivery_fault(earlier, node, run.trip_deadline) != nullptr;
           });
  };
  return excuse_if(run.faults.has_step({"set_settings"}, {from, loss.time}) ||
                       std::ranges::any_of(run.list_substations(), has_missed_loss),
                   "degraded substations can have missed an earlier event or a new default");
}

Excuse find_expiry(const RunRecords& run, const ExpectedShed& earlier, const Loss& later) {
  return excuse_if(earlier.table != nullptr &&
                       Interval{earlier.loss->time, later.time + max_relay_delay}.contains(
                           earlier.table->snapshot.to + run.table_life),
                   "the first event's version expired before the second");
}

Excuse find_missed_unit(const RunRecords& run, const ExpectedShed& shed, UnitId unit) {
  const NodeId node = run.get_substation(unit);
  return choose_excuse(
      run.find_delivery_fault(*shed.loss, node, run.trip_deadline - min_processing_time),
      excuse_if(run.is_degraded(node, *shed.loss), "the substation was flagged degraded"),
      find_missed_loss(run, shed, node), find_missed_table(run, shed, node));
}

Excuse find_missed_target(const RunRecords& run, const ExpectedShed& shed) {
  const Loss& loss = *shed.loss;
  const Interval deadline{loss.time, loss.time + run.trip_deadline};
  Excuse excuse =
      excuse_if(run.trips[loss.index].empty() && run.list_working_detectors(loss).empty(),
                "every detector of the element was down or starting");
  for (const FeederId feeder : shed.targets) {
    if (excuse == nullptr && run.find_open_time(feeder, loss.time) > deadline.to) {
      const NodeId node = run.get_substation(feeder);
      excuse = choose_excuse(run.find_delivery_fault(loss, node, run.trip_deadline),
                             find_missed_loss(run, shed, node), find_missed_table(run, shed, node));
    }
  }
  for (const UnitId unit : shed.unit_targets) {
    if (excuse == nullptr && !run.is_open(unit, deadline.to)) {
      excuse = choose_excuse(
          find_missed_unit(run, shed, unit),
          excuse_if(run.faults.is_unit_jammed(unit, deadline), "a breaker was jammed"));
    }
  }
  // What a degraded substation would have opened is not on record.
  for (const NodeId node : run.list_substations()) {
    if (excuse == nullptr && (shed.table == nullptr || run.is_degraded(node, loss))) {
      excuse = run.find_delivery_fault(loss, node, run.trip_deadline);
    }
  }
  const bool has_jam = std::ranges::any_of(run.trips[loss.index], [&](const Command* trip) {
    return run.faults.is_jammed(trip->feeder, {trip->time, trip->time + run.trip_deadline}) &&
           !run.is_open(trip->feeder, trip->time);
  });
  return choose_excuse(excuse, excuse_if(has_jam, "a breaker was jammed"));
}

Excuse find_unmeasured_change(const RunRecords& run, const ExpectedShed& shed) {
  const TimePoint time = shed.loss->time;
  const auto has_change = [&](TimePoint from) {
    const Interval interval{from, time + overlap_window};
    return run.faults.has_step({"step_load", "restore", "close_by_hand"}, interval) ||
           std::ranges::any_of(run.commands | std::views::join, [&](const Command& command) {
             return command.has_operated && interval.contains(command.time) &&
                    (command.is_trip ? command.cause != "table" &&
                                           command.time < shed.get_first_open_loss().time
                                     : run.is_automatic_reclose(command));
           });
  };
  if (shed.table == nullptr) {
    return nullptr;
  }
  const Excuse other_excuse =
      choose_excuse(find_restoration_limit(run, shed),
                    excuse_if(has_unheard_change(run, *shed.table),
                              "the grid had changed where the controllers could not hear it"));
  if (!has_change(shed.table->snapshot.from)) {
    return other_excuse;
  }
  const Interval since{shed.table->snapshot.from, time};
  return choose_excuse(
      excuse_if(has_change(std::max(since.from, time - run.telemetry_period - rearming_time)),
                "the grid had changed too recently for a table"),
      excuse_if(run.has_controller_alarm("table_outdated", {time, time}),
                "the grid had changed, and the table was alarmed as outdated"),
      excuse_if(
          !run.faults.has_quorum(since) || !run.faults.are_connected(shed.loss->detectors, since),
          "the grid had changed while no table could reach the detectors"),
      other_excuse);
}

}  // namespace ras::sim::audit

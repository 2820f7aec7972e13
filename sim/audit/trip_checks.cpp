// P2: each target trips on time. P4 and P8: no other command reaches a breaker.

#include "base/time_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// An under-frequency stage acts on a filtered measurement, after its delay.
constexpr Duration underfrequency_lag = 1s;
constexpr Duration sample_period = 100ms;

/// The first trip command from the time on that no reclose has undone by the loss. The command
/// for a loss after the end of this one's life is not a late one for this.
std::optional<TimePoint> find_command_time(const RunRecords& run, FeederId feeder, TimePoint from,
                                           const Loss& loss) {
  if (const Command* const last = run.find_last_operation(feeder, loss.time)) {
    from = std::max(from, last->time);
  }
  const auto command = std::ranges::find_if(run.commands[feeder], [&](const Command& item) {
    return item.time >= from && item.is_trip && !item.is_test && !item.is_expired &&
           (item.loss == nullptr || item.loss->time <= loss.time + compute_max_event_age(run));
  });
  return command == run.commands[feeder].end() ? std::nullopt : std::optional(command->time);
}

Excuse find_trip_excuse(const RunRecords& run, const ExpectedShed& shed, FeederId feeder,
                        bool has_table_trip) {
  const NodeId node = run.get_substation(feeder);
  const Excuse excuse = choose_excuse(
      run.find_delivery_fault(*shed.loss, node, run.trip_deadline - min_processing_time),
      excuse_if(run.is_degraded(node, *shed.loss), "the substation was flagged degraded"),
      find_missed_list(run, shed, node, run.trip_deadline - min_processing_time, has_table_trip));
  if (excuse != nullptr || shed.certain_targets.contains(feeder)) {
    return excuse;
  }
  if (shed.loss->history == nullptr && run.trips[shed.loss->index].empty()) {
    return "no record shows the version, and another one does not select the feeder";
  }
  // A clock error may choose another version, but must not delay a trip.
  return choose_excuse(find_missed_loss(run, shed, node), find_missed_table(run, shed, node),
                       has_table_trip ? nullptr : find_disagreement(run, shed, node));
}

void check_target(const Audit& audit, const ExpectedShed& shed, FeederId feeder) {
  const RunRecords& run = audit.run;
  const Loss& loss = *shed.loss;
  const NodeId node = run.get_substation(feeder);
  const TimePoint first_at = std::ranges::min(shed.open_losses, {}, &Loss::time)->time;
  const auto time = find_command_time(run, feeder, first_at, loss);
  const Verdict verdict(time && *time <= loss.time + run.trip_deadline, [&] {
    return find_trip_excuse(run, shed, feeder,
                            std::ranges::any_of(run.trips[loss.index], [&](const Command* trip) {
                              return trip->feeder == feeder && trip->cause == "table" &&
                                     trip->version == shed.table->version;
                            }));
  });
  if (!audit.findings.check(
          "P2 trip deadline", verdict, "event {}: feeder {} at substation {} was {} on version {}",
          loss.name, feeder, node.index,
          time ? fmt::format("commanded after {:.1f} ms", to_milliseconds(*time - loss.time))
               : "never commanded",
          shed.table->version)) {
    audit.count_miss(loss, node, run.trip_deadline, time);
  }
  if (time && *time >= loss.time &&
      (verdict.excuse == nullptr || *time <= loss.time + compute_max_event_age(run))) {
    record_latency(audit, loss, node, *time);
  }
}

/// No promise says which feeders top up the earlier losses' shed, but those must open on time.
void check_top_up_deadlines(const Audit& audit, const ExpectedShed& shed) {
  if (shed.correction_mw == 0) {
    return;
  }
  FeederSet feeders =
      compute_entry(*shed.table, std::span(shed.open_losses).first(shed.open_losses.size() - 1));
  for (const Command* const trip : audit.run.trips[shed.loss->index]) {
    if (trip->has_operated && trip->cause == "table" && trip->version == shed.table->version &&
        feeders.erase(trip->feeder) > 0) {
      check_target(audit, shed, trip->feeder);
    }
  }
}

/// The local default has no targets, but what it opens must open on time.
void check_default_deadlines(const Audit& audit, const ExpectedShed& shed) {
  const RunRecords& run = audit.run;
  for (const Command* const trip : run.trips[shed.loss->index]) {
    if (trip->cause != "default" || !trip->has_operated) {
      continue;
    }
    const Loss& latest = run.find_latest_loss(trip->time);
    const Loss& loss = trip->time <= shed.loss->time + run.trip_deadline ? *shed.loss : latest;
    const NodeId node = run.get_substation(trip->feeder);
    const Verdict verdict(trip->time <= loss.time + run.trip_deadline, [&] {
      return choose_excuse(
          run.find_delivery_fault(loss, node, run.trip_deadline - min_processing_time),
          find_missed_loss(run, shed, node));
    });
    if (!audit.findings.check("P2 default deadline", verdict,
                              "event {}: feeder {} tripped on the default after {:.1f} ms",
                              loss.name, trip->feeder, to_milliseconds(trip->time - loss.time))) {
      audit.count_miss(loss, node, run.trip_deadline, trip->time);
    }
    record_latency(audit, loss, node, trip->time);
  }
}

/// Answers whether a version selects a feeder for the losses up to a time.
class SelectionCache {
 public:
  explicit SelectionCache(const RunRecords& run) : run_(run) {}

  bool is_selected(const Command& trip, const Loss& latest) {
    const auto table = run_.tables.find(trip.version);
    const auto [entry, is_new] = entries_.try_emplace({trip.version, latest.index});
    if (is_new && table != run_.tables.end()) {
      for (const Losses& open : list_open_losses(run_, table->second, latest)) {
        entry->second.merge(compute_entry(table->second, open));
      }
    }
    return entry->second.contains(trip.feeder) ||
           (table != run_.tables.end() && is_repeated_shed(run_, table->second, trip));
  }

 private:
  const RunRecords& run_;
  std::map<std::pair<Version, std::size_t>, FeederSet> entries_;
};

bool is_underfrequency_real(const RunRecords& run, const Command& trip) {
  const auto stage = run.grid.feeders[trip.feeder].underfrequency_stage;
  return stage &&
         run.find_extremes({trip.time - underfrequency_lag, trip.time + sample_period}, trip.feeder)
                 .min_frequency_hz <= run.grid.frequency.underfrequency_stages_hz[*stage] + 0.01;
}

/// A substation that has not heard of an earlier loss charges the storm budget too little. Nor can
/// it order two losses that are closer than the relays' own delays.
Excuse find_budget_excuse(const Audit& audit, const Loss& latest, const Command& trip) {
  const RunRecords& run = audit.run;
  const auto table = run.tables.find(trip.version);
  if (table == run.tables.end()) {
    return nullptr;
  }
  const ExpectedShed& shed = audit.sheds[trip.loss->index];
  if (shed.alternative_feeders.contains(trip.feeder)) {
    return "another event was simultaneous or still in flight";
  }
  const Losses open = list_open_losses(run, table->second, latest).front();
  return compute_alternative_feeders(table->second, open, {}).contains(trip.feeder)
             ? find_disagreement(run, shed, run.get_substation(trip.feeder))
             : nullptr;
}

void check_cause(const Audit& audit, const Command& trip, SelectionCache& selections) {
  constexpr std::string_view rule = "P8 real cause";
  const RunRecords& run = audit.run;
  const double time_s = to_seconds(trip.time - run.span.from);
  if (trip.is_test) {
    audit.findings.check(rule, !trip.has_operated, "test {} opened feeder {}", trip.event_id,
                         trip.feeder);
  } else if (trip.cause == "underfrequency") {
    audit.findings.check(rule, is_underfrequency_real(run, trip),
                         "feeder {} tripped on under-frequency at {:.3f} s, above its stage",
                         trip.feeder, time_s);
  } else if (trip.cause != "manual" && !trip.is_frequency_trip() && !trip.is_loop_order() &&
             audit.findings.check(
                 rule, trip.loss != nullptr,
                 "feeder {} got a {} trip at {:.3f} s for event '{}', which is no loss",
                 trip.feeder, trip.cause, time_s, trip.event_id) &&
             trip.cause != "makeup") {
    const Loss& latest = run.find_latest_loss(trip.time);
    audit.findings.check(
        rule, trip.time <= latest.time + compute_max_event_age(run) || trip.is_expired,
        "feeder {} was commanded at {:.3f} s for event {}", trip.feeder, time_s, trip.loss->name);
    const bool is_selected = trip.cause == "table" ? selections.is_selected(trip, latest)
                                                   : !run.grid.feeders[trip.feeder].is_protected;
    audit.findings.check("P8 selected feeder",
                         {is_selected, [&] { return find_budget_excuse(audit, latest, trip); }},
                         "event {}: feeder {} was commanded, but version {} does not select it",
                         trip.loss->name, trip.feeder, trip.version);
  }
}

void check_single_operation(const Audit& audit, const std::vector<Command>& commands) {
  std::set<const Loss*> operated;
  std::set<const Loss*> reclosed;
  for (const Command& command : commands) {
    if (!command.is_trip && command.has_operated) {
      reclosed = operated;
      continue;
    }
    // A loop's trip counts for the latest loss.
    const bool follows_loss =
        !audit.run.losses.empty() && audit.run.losses.front().time <= command.time;
    if (const Loss* const loss = command.is_loop_order() && follows_loss
                                     ? &audit.run.find_latest_loss(command.time)
                                     : command.loss) {
      const bool is_repeat = command.has_operated && !operated.insert(loss).second;
      audit.findings.check("P4 single operation", !is_repeat && !reclosed.contains(loss),
                           "event {}: feeder {} was commanded again after it had opened",
                           loss->name, command.feeder);
    }
  }
}

}  // namespace

void record_latency(const Audit& audit, const Loss& loss, NodeId substation, TimePoint time) {
  if (const auto floor = loss.floors.find(substation.index);
      floor != loss.floors.end() && floor->second) {
    LossFigures& figures = audit.findings.losses[loss.index];
    audit.findings.trip_latencies.push_back(time - loss.time);
    if (figures.latency < time - loss.time) {
      figures.latency = time - loss.time;
      figures.last_substation = substation;
    }
    figures.max_floor = std::max(figures.max_floor, *floor->second);
  }
}

void check_trip_deadlines(const Audit& audit) {
  for (const ExpectedShed& shed : audit.sheds) {
    audit.findings.losses[shed.loss->index].target_count =
        shed.targets.size() + shed.unit_targets.size();
    check_default_deadlines(audit, shed);
    check_top_up_deadlines(audit, shed);
    for (const FeederId feeder : shed.targets) {
      if (!audit.run.is_open(feeder, shed.loss->time)) {
        check_target(audit, shed, feeder);
      }
    }
  }
}

void check_commands(const Audit& audit) {
  SelectionCache selections(audit.run);
  for (const std::vector<Command>& commands : audit.run.commands) {
    check_single_operation(audit, commands);
    for (const Command& command : commands) {
      if (command.is_trip) {
        check_cause(audit, command, selections);
      }
    }
  }
}

}  // namespace ras::sim::audit

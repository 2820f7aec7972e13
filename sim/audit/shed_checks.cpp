// P5 and P8: how much was shed, why, and with what result.

#include <algorithm>
#include <cmath>

#include "sim/audit/shed_exceptions.hpp"

namespace ras::sim::audit {
namespace {

constexpr double shed_tolerance = 0.05;
/// An event that is older than this must not move a breaker, except through make-up.
constexpr Duration max_event_age = 1s;
/// The frequency is recorded ten times a second, and measured four times.
constexpr Duration frequency_lag = 1s;
constexpr Duration frequency_period = 150ms;
/// A table that was computed from delayed telemetry can be active for this long afterwards.
constexpr Duration stalled_table_time = 4s;

/// A stalled test bed also shows open breakers as closed, which is evidence for a make-up.
bool has_long_stall(const RunRecords& run, const std::vector<std::string>& event_ids) {
  return std::ranges::any_of(event_ids, [&](const std::string& id) {
    const auto event = run.events.find(id);
    return event != run.events.end() &&
           run.stalls.has_long_stall(
               {event->second.time - stalled_table_time, event->second.time + follow_up_time});
  });
}

struct ShedTotals {
  /// The entry without the feeders that something else had opened.
  double expected_mw = 0;
  double shed_mw = 0;
  double default_mw = 0;
  double makeup_mw = 0;
  /// Opened by the stages during the episode, without the targets that expected_mw leaves out.
  double underfrequency_mw = 0;
  double max_feeder_mw = 0;
};

double compute_underfrequency_mw(const RunRecords& run, const Episode& episode, FeederId feeder) {
  const auto& commands = run.commands[feeder];
  const auto trip = std::ranges::find_if(commands, [&](const Command& command) {
    return command.has_operated && command.cause == "underfrequency" &&
           command.time >= episode.span.from && command.time <= episode.span.to + follow_up_time;
  });
  return trip == commands.end() ? 0 : trip->load_mw;
}

ShedTotals compute_totals(const RunRecords& run, const Episode& episode) {
  ShedTotals totals;
  FeederSet operated;
  for (const auto& [feeder, command] : episode.trips) {
    if (command->has_operated) {
      operated.insert(feeder);
      totals.shed_mw += command->load_mw;
      totals.default_mw += command->cause == "default" ? command->load_mw : 0;
      totals.makeup_mw += command->cause == "makeup" ? command->load_mw : 0;
      totals.max_feeder_mw =
          std::max(totals.max_feeder_mw, command->cause == "makeup" ? command->load_mw : 0);
    }
  }
  for (FeederId feeder = 0; feeder < run.commands.size(); ++feeder) {
    if (!episode.entry_mw.contains(feeder)) {
      totals.underfrequency_mw += compute_underfrequency_mw(run, episode, feeder);
    }
  }
  for (const Prefix& prefix : episode.prefixes) {
    for (const FeederId feeder : prefix.targets) {
      if (operated.contains(feeder) || !run.is_open(feeder, prefix.event->time + trip_deadline)) {
        totals.expected_mw += episode.entry_mw.at(feeder);
        totals.underfrequency_mw += compute_underfrequency_mw(run, episode, feeder);
        totals.max_feeder_mw = std::max(totals.max_feeder_mw, episode.entry_mw.at(feeder));
      }
    }
  }
  return totals;
}

void check_underfrequency_trip(const Audit& audit, FeederId feeder, const Command& command) {
  const RunRecords& run = audit.run;
  const auto stage = run.grid.feeders[feeder].underfrequency_stage;
  const bool is_real =
      stage && std::any_of(run.frequency_hz.lower_bound(command.time - frequency_lag),
                           run.frequency_hz.upper_bound(command.time + frequency_period),
                           [&](const auto& sample) {
                             return sample.second <=
                                    run.grid.frequency.underfrequency_stages_hz[*stage] + 0.01;
                           });
  audit.findings.check(
      Promise::p8, is_real,
      "feeder {} tripped on under-frequency, but the frequency was above its stage", feeder);
}

void check_trip_has_event(const Audit& audit, FeederId feeder, const Command& command) {
  if (command.is_test) {
    audit.findings.check(Promise::p8, !command.has_operated, "test {} opened feeder {}",
                         command.event_id, feeder);
  } else if (command.cause == "underfrequency") {
    check_underfrequency_trip(audit, feeder, command);
  } else {
    const auto event = audit.run.events.find(command.event_id);
    audit.findings.check(Promise::p8,
                         event != audit.run.events.end() && event->second.time <= command.time,
                         "feeder {} got a {} trip for event '{}', which no relay had detected",
                         feeder, command.cause, command.event_id);
  }
}

void check_trips_are_selected(const Audit& audit, const Episode& episode) {
  // By version and the events detected so far; the union over the tables of that version.
  std::map<std::pair<Version, ContingencySet>, FeederSet> entries;
  for (const auto& [feeder, command] : episode.trips) {
    if (command->cause == "makeup") {
      if (!audit.findings.check(
              Promise::p8, compute_unshed_mw(audit.run, episode, command->time) > 0,
              "episode {}: feeder {} got a make-up trip, but every target was open",
              episode.get_name(), feeder)) {
        audit.findings.stall_suspect_count +=
            has_long_stall(audit.run, episode.record->event_ids) ? 1 : 0;
      }
      continue;
    }
    const TimePoint time = command->time;
    const bool is_live = std::ranges::any_of(episode.prefixes, [&](const Prefix& prefix) {
      return prefix.event->time <= time && time <= prefix.event->time + max_event_age;
    });
    audit.findings.check(Promise::p8, is_live || command->is_expired,
                         "feeder {} was commanded for event {} over 1 s after its episode's events",
                         feeder, command->event_id);
    const auto [first, end] = audit.run.tables.equal_range(command->version);
    const auto [entry, is_new] =
        entries.try_emplace({command->version, episode.list_contingencies(command->version, time)});
    for (auto table = first; is_new && table != end; ++table) {
      entry->second.merge(table->second.compute_entry(entry->first.second));
    }
    audit.findings.check(Promise::p8, entry->second.contains(feeder),
                         "event {}: feeder {} was commanded, but is not in the entry of version {}",
                         command->event_id, feeder, command->version);
  }
}

/// Why the total may be outside the tolerance; nullptr if it may not.
const char* find_total_exception(const RunRecords& run, const Episode& episode,
                                 const ShedTotals& totals, double tolerance_mw) {
  const double excess_mw = totals.shed_mw - totals.expected_mw;
  if (excess_mw > 0 && excess_mw - totals.default_mw <= tolerance_mw) {
    return "labelled default trips, bounded by the default's entry under P8";
  }
  if (episode.has_mixed_versions()) {
    return "episode with mixed versions, judged under P1";
  }
  const double shortfall_mw = -excess_mw - totals.underfrequency_mw;
  if (excess_mw < 0 && shortfall_mw <= tolerance_mw) {
    return "under-frequency stages opened the missing load";
  }
  const double unshed_mw = compute_unshed_mw(run, episode, episode.span.to + follow_up_time);
  if (excess_mw < 0 && episode.uses_default() && unshed_mw <= tolerance_mw) {
    return "the default's entry opened, at less than its nominal load";
  }
  return excess_mw < 0 && (episode.uses_default() || shortfall_mw - unshed_mw <= tolerance_mw)
             ? find_makeup_exception(run, episode)
             : nullptr;
}

}  // namespace

void check_shed_totals(const Audit& audit) {
  for (const Episode& episode : audit.episodes) {
    const ShedTotals totals = compute_totals(audit.run, episode);
    audit.findings.episodes[episode.get_name()] = {totals.expected_mw, totals.shed_mw};
    const double tolerance_mw = std::max(shed_tolerance * totals.expected_mw, totals.max_feeder_mw);
    const double excess_mw = totals.shed_mw - totals.expected_mw;
    const bool is_kept = std::abs(excess_mw) <= tolerance_mw;
    if (const char* const reason =
            is_kept ? nullptr : find_total_exception(audit.run, episode, totals, tolerance_mw)) {
      audit.findings.add_exception(Promise::p5, reason);
    } else if (!audit.findings.check(Promise::p5, is_kept,
                                     "episode {} shed {:.1f} MW for an entry of {:.1f} MW; the "
                                     "tolerance is {:.1f} MW",
                                     episode.get_name(), totals.shed_mw, totals.expected_mw,
                                     tolerance_mw)) {
      const bool is_suspect = excess_mw - totals.makeup_mw <= tolerance_mw &&
                              has_long_stall(audit.run, episode.record->event_ids);
      audit.findings.stall_suspect_count += is_suspect ? 1 : 0;
    }
  }
}

void check_trip_causes(const Audit& audit) {
  for (FeederId feeder = 0; feeder < audit.run.commands.size(); ++feeder) {
    for (const Command& command : audit.run.commands[feeder]) {
      if (command.is_trip) {
        check_trip_has_event(audit, feeder, command);
      }
    }
  }
  for (const Episode& episode : audit.episodes) {
    check_trips_are_selected(audit, episode);
  }
  for (const std::string& id : audit.run.unknown_reported_events) {
    audit.findings.check(Promise::p8, false,
                         "a controller reported event {}, which no relay detected", id);
  }
}

void check_security(const Audit& audit) {
  const double limit_hz = audit.run.grid.frequency.get_first_stage_hz();
  for (const PhysicsRecord& record : audit.run.physics) {
    const bool is_secure = record.max_loading_percent <= 100 && record.min_frequency_hz > limit_hz;
    if (const char* const reason = is_secure ? nullptr : find_security_exception(audit, record)) {
      audit.findings.add_exception(Promise::p8, reason);
      continue;
    }
    audit.findings.check(Promise::p8, is_secure,
                         "after events {} the loading was {:.1f}% and the nadir {:.2f} Hz (limit "
                         "{:.2f} Hz), and the table had not alarmed it",
                         fmt::join(record.event_ids, ", "), record.max_loading_percent,
                         record.min_frequency_hz, limit_hz);
    audit.findings.stall_suspect_count +=
        !is_secure && has_long_stall(audit.run, record.event_ids) ? 1 : 0;
  }
}

}  // namespace ras::sim::audit

// P5: the MW that each episode shed.

#include <numeric>
#include <ranges>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// After a loss, for the controllers to measure a shortfall and to make it up.
constexpr Duration makeup_time = 3s;

/// Losses that are open against one table, or too close for their sheds to be told apart.
using Episode = std::span<const ExpectedShed>;

struct ShedTotals {
  double entry_mw = 0;
  /// Without the targets that were open already, and those at substations that were degraded.
  double due_mw = 0;
  /// The table's MW of each due target that never opened.
  std::map<FeederId, double> missed_mw;
  double max_feeder_mw = 0;
  /// By cause.
  std::map<std::string, double> shed_mw;
  /// By how much the feeders that the tables opened carried more than the tables assumed.
  double load_error_mw = 0;

  double get_tolerance_mw() const { return std::max(shed_tolerance * entry_mw, max_feeder_mw); }
};

ShedTotals compute_totals(const RunRecords& run, Episode episode) {
  ShedTotals totals;
  // A feeder counts once each time that it is closed.
  std::set<std::pair<FeederId, const Command*>> counted;
  for (const ExpectedShed& shed : episode) {
    const Loss& loss = *shed.loss;
    totals.entry_mw += shed.correction_mw + shed.reused_mw;
    totals.due_mw += loss.is_reported ? shed.reused_mw : 0;
    for (const FeederId feeder : shed.targets) {
      const double load_mw = shed.table->rule.get_feeder_mw(feeder);
      const Command* const last = run.find_last_operation(feeder, loss.time);
      totals.max_feeder_mw = std::max(totals.max_feeder_mw, load_mw);
      totals.entry_mw += load_mw;
      if (counted.emplace(feeder, last).second && !run.is_open(feeder, loss.time) &&
          !run.is_degraded(run.get_substation(feeder), loss)) {
        totals.due_mw += load_mw;
        if (run.find_open_time(feeder, loss.time) > loss.time + makeup_time) {
          totals.missed_mw[feeder] += load_mw;
        }
      }
    }
    for (const Command* const trip : shed.replacements) {
      totals.shed_mw["makeup"] += trip->load_mw;
      totals.max_feeder_mw = std::max(totals.max_feeder_mw, trip->load_mw);
    }
    for (const Command* const trip : run.trips[loss.index]) {
      if (!trip->has_operated || trip->is_ordered_makeup_opening()) {
        continue;
      }
      totals.shed_mw[trip->is_default_makeup() ? "default" : trip->cause] += trip->load_mw;
      if (trip->cause == "table" && shed.table != nullptr) {
        totals.entry_mw +=
            !shed.targets.contains(trip->feeder) && is_repeated_shed(run, *shed.table, *trip)
                ? trip->load_mw
                : 0;
        totals.load_error_mw += trip->load_mw - shed.table->rule.get_feeder_mw(trip->feeder);
      }
    }
  }
  return totals;
}

double sum_load_mw(const std::map<FeederId, double>& loads_mw) {
  const auto values = loads_mw | std::views::values;
  return std::accumulate(values.begin(), values.end(), 0.0);
}

bool is_target(Episode episode, FeederId feeder) {
  return std::ranges::any_of(
      episode, [&](const ExpectedShed& shed) { return shed.targets.contains(feeder); });
}

/// The table's load of the order-dependent feeders that stayed closed.
double sum_missed_order_dependent_mw(const RunRecords& run, Episode episode) {
  std::map<FeederId, double> missed_mw;
  for (const ExpectedShed& shed : episode) {
    for (const FeederId feeder : shed.order_dependent_feeders) {
      if (!is_target(episode, feeder) &&
          run.find_open_time(feeder, shed.loss->time) > shed.loss->time + makeup_time) {
        missed_mw[feeder] = shed.table->rule.get_feeder_mw(feeder);
      }
    }
  }
  return sum_load_mw(missed_mw);
}

/// The table trips that are no targets, and that the storm budget selects in another order, and the
/// part of makeup_mw that replaces such feeders.
double sum_alternative_mw(const RunRecords& run, Episode episode, double makeup_mw) {
  double total_mw = std::min(makeup_mw, sum_missed_order_dependent_mw(run, episode));
  for (const ExpectedShed& shed : episode) {
    for (const Command* const trip : run.trips[shed.loss->index]) {
      if (trip->has_operated && trip->cause == "table" &&
          shed.alternative_feeders.contains(trip->feeder) && !is_target(episode, trip->feeder)) {
        total_mw += trip->load_mw;
      }
    }
  }
  return total_mw;
}

Excuse find_excess_excuse(const Audit& audit, Episode episode, ShedTotals& totals,
                          double excess_mw) {
  const RunRecords& run = audit.run;
  const TimePoint first_time = episode.front().loss->time;
  const Interval tables{first_time - run.table_life, episode.back().loss->time + run.trip_deadline};
  if (excess_mw <= totals.load_error_mw && run.faults.has_step({"step_load"}, tables)) {
    return "the load stepped after it was measured";
  }
  if (excess_mw <= sum_alternative_mw(run, episode, totals.shed_mw["makeup"])) {
    return "another event was simultaneous or still in flight";
  }
  Excuse excuse = nullptr;
  for (const ExpectedShed& shed : episode) {
    for (const Command* const trip : run.trips[shed.loss->index]) {
      if (excuse == nullptr && trip->cause == "table" && shed.table != nullptr &&
          trip->version != shed.table->version) {
        excuse = find_disagreement(run, shed, run.get_substation(trip->feeder));
      }
    }
  }
  return excuse;
}

/// Whether some list of a table has a missed target, and no feeder that could replace it.
bool lacks_spare_feeders(const RunRecords& run, Episode episode, const ShedTotals& totals,
                         Interval interval) {
  const auto is_missed = [&](FeederId feeder) { return totals.missed_mw.contains(feeder); };
  const auto is_spare = [&](FeederId feeder) {
    return !run.is_open(feeder, interval.to) && !run.faults.is_jammed(feeder, interval) &&
           run.faults.is_connected(run.get_substation(feeder), interval);
  };
  return std::ranges::any_of(episode, [&](const ExpectedShed& shed) {
    return shed.table != nullptr &&
           std::ranges::any_of(shed.table->feeder_lists, [&](const FeederSet& list) {
             return std::ranges::any_of(list, is_missed) && std::ranges::none_of(list, is_spare);
           });
  });
}

bool is_unreported(const RunRecords& run, Episode episode, Interval interval) {
  return std::ranges::any_of(episode, [&](const ExpectedShed& shed) {
    return std::ranges::any_of(run.faults.get_controllers(), [&](NodeId controller) {
      return run.faults.is_running(controller, interval) &&
             run.find_delivery_fault(*shed.loss, controller, run.report_deadline) != nullptr;
    });
  });
}

/// P9 outranks P5. The frequency must be above nominal at the first make-up, and high at the last.
bool is_frequency_high(const RunRecords& run, TimePoint loss_time) {
  const auto get_frequency_pu = [&](TimePoint time) {
    return run.find_extremes({time, time}).max_frequency_hz / run.grid.frequency.nominal_hz;
  };
  return get_frequency_pu(loss_time + 1s) > 1 &&
         get_frequency_pu(loss_time + makeup_time) > high_frequency_pu;
}

bool is_shortfall_unmeasured(const RunRecords& run, Episode episode, const ShedTotals& totals,
                             double shortfall_mw) {
  return shortfall_mw <= -totals.load_error_mw && has_unmeasured_load_step(run, episode);
}

Excuse find_shortfall_excuse(const RunRecords& run, Episode episode, const ShedTotals& totals,
                             double shortfall_mw) {
  const Interval interval{episode.front().loss->time, episode.back().loss->time + makeup_time};
  double missed_mw = 0;
  double unheard_mw = 0;
  for (const auto& [feeder, load_mw] : totals.missed_mw) {
    missed_mw += load_mw;
    unheard_mw += run.faults.is_connected(run.get_substation(feeder), interval) ? 0 : load_mw;
  }

  const bool has_missed_target = missed_mw > 0;
  return choose_excuse(
      excuse_if(has_missed_target && is_unreported(run, episode, interval),
                "the event did not reach the controllers"),
      excuse_if(shortfall_mw <= unheard_mw, "the controllers could not hear the targets"),
      excuse_if(!run.can_commit({interval.from - catch_up_time, interval.to}),
                "the controllers had no quorum"),
      excuse_if(run.faults.has_step({"restore", "close_by_hand"}, interval) ||
                    interval.to - 1s > run.span.to,
                "the grid was restored before a make-up was due"),
      excuse_if(is_frequency_high(run, episode.back().loss->time),
                "the frequency was over nominal + 1% when a make-up was due"),
      excuse_if(is_shortfall_unmeasured(run, episode, totals, shortfall_mw),
                "the load stepped after it was measured"),
      excuse_if(lacks_spare_feeders(run, episode, totals, interval),
                "the reachable feeders were too few"));
}

/// Whether the controllers heard of every loss, and could commit it while the shortfall lasted.
bool is_shortfall_known(const RunRecords& run, Episode episode) {
  const Interval interval{episode.front().loss->time, episode.back().loss->time + makeup_time};
  return !is_unreported(run, episode, interval) &&
         run.can_commit({interval.from - catch_up_time, interval.to}) &&
         !run.faults.has_heavy_loss(interval) &&
         !run.faults.has_step({"restore", "close_by_hand"}, interval);
}

void check_episode(const Audit& audit, Episode episode) {
  const RunRecords& run = audit.run;
  const Loss& first = *episode.front().loss;
  ShedTotals totals = compute_totals(run, episode);
  auto& shed_mw = totals.shed_mw;
  const double own_mw = shed_mw["table"] + shed_mw["makeup"];
  audit.findings.losses[first.index].episode_mw = {totals.due_mw, own_mw + shed_mw["default"]};

  const double excess_mw = own_mw - totals.entry_mw - totals.get_tolerance_mw();
  audit.findings.check(
      "P5 upper bound",
      {excess_mw <= 0, [&] { return find_excess_excuse(audit, episode, totals, excess_mw); }},
      "the {} events from {} shed {:.1f} MW, {:.1f} of it as make-up, for an entry of {:.1f} MW",
      episode.size(), first.name, own_mw, shed_mw["makeup"], totals.entry_mw);

  const Interval interval{first.time, episode.back().loss->time + makeup_time};
  const double lower_mw = own_mw + shed_mw["default"] + run.sum_underfrequency_mw(interval) +
                          run.sum_opened_mw("frequency_loop", interval) +
                          run.sum_opened_mw("relief", interval);
  const double shortfall_mw = totals.due_mw - lower_mw - totals.get_tolerance_mw();
  audit.findings.check("P5 lower bound",
                       {shortfall_mw <= 0,
                        [&] { return find_shortfall_excuse(run, episode, totals, shortfall_mw); }},
                       "the {} events from {} shed {:.1f} MW for an entry of {:.1f} MW",
                       episode.size(), first.name, lower_mw, totals.due_mw);
  if (shortfall_mw > 0 && is_shortfall_known(run, episode) &&
      !is_shortfall_unmeasured(run, episode, totals, shortfall_mw)) {
    audit.findings.check("P5 shortfall alarm",
                         run.has_controller_alarm("shed_incomplete", {first.time}),
                         "the shed for event {} was short, and no alarm said so", first.name);
  }
}

}  // namespace

bool has_unmeasured_load_step(const RunRecords& run, std::span<const ExpectedShed> sheds) {
  return std::ranges::any_of(sheds, [&](const ExpectedShed& shed) {
    return run.faults.has_step({"step_load"}, {shed.loss->time - run.telemetry_period,
                                               shed.loss->time + run.trip_deadline + 50ms});
  });
}

void check_shed_totals(const Audit& audit) {
  for (auto first = audit.sheds.begin(); first != audit.sheds.end();) {
    auto end = first + 1;
    while (end != audit.sheds.end() && (end->open_losses.size() > 1 ||
                                        end->loss->time - (end - 1)->loss->time <= makeup_time)) {
      ++end;
    }
    check_episode(audit, {first, end});
    first = end;
  }
}

}  // namespace ras::sim::audit

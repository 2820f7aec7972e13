// P5 and P8: a replacement needs a missed target, and restores no more than the combined entry.

#include <ranges>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// The replacements of one loss.
struct Makeup {
  const Loss* loss = nullptr;
  Interval commands{TimePoint::max(), TimePoint::min()};
  double shed_mw = 0;
  double max_feeder_mw = 0;
  /// The losses that were open together with that one, up to the last command.
  std::span<const ExpectedShed> sheds;
};

Makeup find_makeup(const Audit& audit, const ExpectedShed& named) {
  Makeup makeup{named.loss};
  for (const Command* const trip : named.replacements) {
    makeup.commands = {std::min(makeup.commands.from, trip->time),
                       std::max(makeup.commands.to, trip->time)};
    makeup.shed_mw += trip->load_mw;
    makeup.max_feeder_mw = std::max(makeup.max_feeder_mw, trip->load_mw);
  }
  const ExpectedShed* end =
      std::find_if(&named, std::to_address(audit.sheds.end()), [&](const ExpectedShed& shed) {
        return shed.loss->time > makeup.commands.to || shed.table != named.table;
      });
  // A loss that nobody has reported is no part of any entry.
  while (end > &named + 1 && end[-1].loss->is_unloaded && !end[-1].loss->is_reported) {
    --end;
  }
  makeup.sheds = {&audit.sheds[named.get_first_open_loss().index], end};
  return makeup;
}

bool has_missed_target(const RunRecords& run, const Makeup& makeup, const ExpectedShed& shed) {
  const TimePoint due_at =
      std::max(makeup.commands.from - measurement_age, shed.loss->time + run.trip_deadline);
  return shed.table == nullptr || !shed.alternative_feeders.empty() ||
         shed.correction_mw + shed.reused_mw > 0 ||
         std::ranges::any_of(shed.targets, [&](FeederId feeder) {
           const TimePoint opened_at = run.find_open_time(feeder, shed.loss->time);
           const Command* const trip = run.find_last_operation(feeder, opened_at);
           return opened_at == shed.loss->time || opened_at > due_at || trip->cause != "table" ||
                  trip->loss == nullptr || trip->loss->index > makeup.sheds.back().loss->index;
         });
}

/// What is missing of the entries of the other recent losses whose elements were still out. The
/// stages and the frequency loop shed for those too.
double sum_other_shortfalls_mw(const Audit& audit, const Makeup& makeup) {
  const RunRecords& run = audit.run;
  const Loss& first = *makeup.sheds.front().loss;
  double missing_mw = 0;
  for (const ExpectedShed& shed : std::span(audit.sheds).first(first.index)) {
    if (shed.table == nullptr || shed.loss->returned_at < first.time ||
        shed.loss->time < first.time - run.table_life) {
      continue;
    }
    missing_mw += shed.table->sum_load_mw(shed.targets) + shed.reused_mw;
    for (const Command* const trip : run.trips[shed.loss->index]) {
      missing_mw -= trip->has_operated && !trip->is_ordered_makeup_opening() ? trip->load_mw : 0;
    }
    for (const Command* const trip : shed.replacements) {
      missing_mw -= trip->load_mw;
    }
  }
  return std::max(0.0, missing_mw);
}

void check_makeup(const Audit& audit, const Makeup& makeup) {
  const RunRecords& run = audit.run;
  const Table& table = *makeup.sheds.back().table;
  const FeederSet entry = compute_full_entry(table, makeup.sheds.back().open_losses);
  const double entry_mw =
      std::max(table.sum_load_mw(entry),
               table.sum_load_mw(compute_entry(table, makeup.sheds.back().open_losses)));
  // The stages act on their own, but a make-up must count those that had picked up before it.
  const double backstop_mw =
      run.sum_underfrequency_mw({makeup.sheds.front().loss->time, makeup.commands.to + 100ms}) +
      run.sum_opened_mw("frequency_loop",
                        {makeup.sheds.front().loss->time, makeup.commands.to - measurement_age});
  double open_mw = 0;
  // A replacement on an earlier version also served the losses that the episode does not carry.
  double shared_mw = backstop_mw;
  double load_error_mw = 0;
  for (const ExpectedShed& shed : makeup.sheds) {
    for (const Command* const trip : shed.replacements) {
      (shed.table == &table ? open_mw : shared_mw) +=
          trip->time <= makeup.commands.to ? trip->load_mw : 0;
    }
    for (const Command* const trip : run.trips[shed.loss->index]) {
      // The order cannot have counted a trip that came with it or after it.
      if (trip->has_operated && !trip->is_ordered_makeup_opening() &&
          trip->time <= makeup.commands.to - measurement_age) {
        open_mw += trip->load_mw;
      }
      if (trip->has_operated && trip->cause == "table" && shed.table != nullptr) {
        load_error_mw += trip->load_mw - shed.table->rule.get_feeder_mw(trip->feeder);
      }
    }
  }
  open_mw += std::max(0.0, shared_mw - sum_other_shortfalls_mw(audit, makeup));
  const auto has_missed = [&](const ExpectedShed& shed) {
    return has_missed_target(run, makeup, shed);
  };
  audit.findings.check("P8 needed make-up",
                       load_error_mw < -shed_tolerance / 5 * entry_mw ||
                           std::ranges::any_of(makeup.sheds, has_missed),
                       "event {} got a make-up, but its whole entry had opened", makeup.loss->name);

  double tolerance_mw = std::max(shed_tolerance * entry_mw, makeup.max_feeder_mw);
  for (const FeederId feeder : entry) {
    tolerance_mw = std::max(tolerance_mw, table.rule.get_feeder_mw(feeder));
  }
  const Verdict verdict(std::min(open_mw - entry_mw, makeup.shed_mw) <= tolerance_mw, [&] {
    return excuse_if(open_mw - load_error_mw <= entry_mw + tolerance_mw &&
                         has_unmeasured_load_step(run, makeup.sheds),
                     "the load stepped after it was measured");
  });
  audit.findings.check("P5 make-up bound", verdict,
                       "event {}: {:.1f} MW of make-up took the open events to {:.1f} MW, for a "
                       "combined entry of {:.1f} MW",
                       makeup.loss->name, makeup.shed_mw, open_mw, entry_mw);
}

}  // namespace

void assign_replacements(const RunRecords& run, std::span<ExpectedShed> sheds) {
  for (const Command& trip : run.commands | std::views::join) {
    if (!trip.is_ordered_makeup_opening()) {
      continue;
    }
    const auto is_earlier = [&](const ExpectedShed& shed) {
      return shed.loss->time <= trip.time && (shed.loss->is_reported || !shed.loss->is_unloaded);
    };
    auto newest_first = sheds | std::views::reverse;
    auto shed = std::ranges::find_if(newest_first, [&](const ExpectedShed& other) {
      return trip.loss != nullptr ? other.loss == trip.loss
                                  : is_earlier(other) && other.table != nullptr &&
                                        other.table->version == trip.version;
    });
    shed = shed != newest_first.end() ? shed : std::ranges::find_if(newest_first, is_earlier);
    if (shed != newest_first.end()) {
      shed->replacements.push_back(&trip);
    }
  }
}

void check_makeups(const Audit& audit) {
  for (const Command& trip : audit.run.commands | std::views::join) {
    if (trip.is_loop_order()) {
      const auto is_cause = [&](const Loss& loss) {
        return loss.time <= trip.time &&
               (trip.cause == "relief" || trip.time <= loss.time + audit.run.table_life);
      };
      audit.findings.check("P8 real cause", std::ranges::any_of(audit.run.losses, is_cause),
                           "feeder {} got a {} trip that follows no loss", trip.feeder, trip.cause);
    }
  }
  for (const ExpectedShed& shed : audit.sheds) {
    if (const Makeup makeup = find_makeup(audit, shed);
        makeup.shed_mw > 0 && shed.table != nullptr) {
      check_makeup(audit, makeup);
    }
  }
}

}  // namespace ras::sim::audit

// P5 and P8: a make-up needs a shortfall, and restores no more than the combined entry.

#include <ranges>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// The make-up that names one loss.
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
  for (const Command* const trip : audit.run.trips[named.loss->index]) {
    if (trip->is_ordered_makeup_opening()) {
      makeup.commands = {std::min(makeup.commands.from, trip->time),
                         std::max(makeup.commands.to, trip->time)};
      makeup.shed_mw += trip->load_mw;
      makeup.max_feeder_mw = std::max(makeup.max_feeder_mw, trip->load_mw);
    }
  }
  const ExpectedShed* const end =
      std::find_if(&named, std::to_address(audit.sheds.end()), [&](const ExpectedShed& shed) {
        return shed.loss->time > makeup.commands.to || shed.table != named.table;
      });
  makeup.sheds = {&audit.sheds[named.get_first_open_loss().index], end};
  return makeup;
}

bool has_missed_target(const RunRecords& run, const Makeup& makeup, const ExpectedShed& shed) {
  const TimePoint due_at =
      std::max(makeup.commands.from - measurement_age, shed.loss->time + run.trip_deadline);
  return shed.table == nullptr || !shed.withheld_feeders.empty() ||
         !shed.alternative_feeders.empty() || shed.correction_mw + shed.reused_mw > 0 ||
         std::ranges::any_of(shed.targets, [&](FeederId feeder) {
           const TimePoint opened_at = run.find_open_time(feeder, shed.loss->time);
           const Command* const trip = run.find_last_operation(feeder, opened_at);
           return opened_at == shed.loss->time || opened_at > due_at || trip->cause != "table" ||
                  trip->loss == nullptr || trip->loss->index > makeup.sheds.back().loss->index;
         });
}

double compute_unshed_mw(const RunRecords& run, const ExpectedShed& shed,
                         TimePoint time = TimePoint::max()) {
  double unshed_mw = shed.table->sum_load_mw(shed.targets) + shed.reused_mw;
  for (const Command* const trip : run.trips[shed.loss->index]) {
    unshed_mw -= trip->has_operated && trip->time <= time ? trip->load_mw : 0;
  }
  return unshed_mw;
}

/// Whether a fault had kept the loss from the controllers until the time.
bool is_unreported_at(const RunRecords& run, const Loss& loss, TimePoint time) {
  const auto has_delivery_fault = [&](NodeId controller) {
    return run.find_delivery_fault(loss, controller, run.report_deadline) != nullptr;
  };
  const auto is_earlier_report = [&](const Report& report) {
    return report.loss == &loss && report.time < time - measurement_age;
  };
  return !loss.is_reported ||
         (std::ranges::all_of(run.faults.get_controllers(), has_delivery_fault) &&
          std::ranges::none_of(run.reports | std::views::join, is_earlier_report));
}

/// The make-up of sheds that was commanded while the element of other was out and its loss was
/// unreported, up to the part of its entry that was unshed then.
double sum_makeup_for_unreported_mw(const RunRecords& run, std::span<const ExpectedShed> sheds,
                                    const ExpectedShed& other) {
  const Loss& loss = *other.loss;
  if (other.table == nullptr) {
    return 0;
  }
  double makeup_mw = 0;
  TimePoint commanded_at = loss.time;
  for (const ExpectedShed& shed : sheds) {
    for (const Command* const trip : run.trips[shed.loss->index]) {
      if (trip->is_ordered_makeup_opening() && loss.time < trip->time &&
          trip->time - measurement_age <= loss.returned_at &&
          is_unreported_at(run, loss, trip->time)) {
        makeup_mw += trip->load_mw;
        commanded_at = std::max(commanded_at, trip->time);
      }
    }
  }
  return std::max(std::min(makeup_mw, compute_unshed_mw(run, other, commanded_at)), 0.0);
}

Excuse find_unneeded_makeup_excuse(const Audit& audit, const Makeup& makeup) {
  const auto is_cause = [&](const ExpectedShed& other) {
    return other.loss->time < makeup.commands.from &&
           sum_makeup_for_unreported_mw(audit.run, {&audit.sheds[makeup.loss->index], 1}, other) >
               0;
  };
  return excuse_if(
      std::ranges::any_of(audit.sheds | std::views::drop(makeup.loss->index), is_cause),
      "the make-up followed an unreported loss");
}

void check_makeup(const Audit& audit, const Makeup& makeup) {
  const RunRecords& run = audit.run;
  const Table& table = *makeup.sheds.back().table;
  const FeederSet entry = compute_full_entry(table, makeup.sheds.back().open_losses);
  const double entry_mw =
      std::max(table.sum_load_mw(entry),
               table.sum_load_mw(compute_entry(table, makeup.sheds.back().open_losses)));
  // The stages act on their own, but a make-up must count those that had picked up before it.
  double open_mw =
      run.sum_underfrequency_mw({makeup.sheds.front().loss->time, makeup.commands.to + 100ms}) +
      run.sum_opened_mw("frequency_loop",
                        {makeup.sheds.front().loss->time, makeup.commands.to - measurement_age});
  double load_error_mw = 0;
  for (const ExpectedShed& shed : makeup.sheds) {
    for (const Command* const trip : run.trips[shed.loss->index]) {
      // The order cannot have counted a trip that came with it or after it.
      if (trip->has_operated &&
          trip->time <= makeup.commands.to - (trip->cause == "makeup" ? 0ms : measurement_age)) {
        open_mw += trip->load_mw;
      }
      if (trip->has_operated && trip->cause == "table" && shed.table != nullptr) {
        load_error_mw += trip->load_mw - shed.table->rule.get_feeder_mw(trip->feeder);
      }
    }
  }
  const bool has_overload =
      run.find_extremes({makeup.commands.from - measurement_age, makeup.commands.to})
          .max_loading_percent > 100;
  const bool is_needed = has_overload || load_error_mw < -shed_tolerance / 5 * entry_mw ||
                         std::ranges::any_of(makeup.sheds, [&](const ExpectedShed& shed) {
                           return has_missed_target(run, makeup, shed);
                         });
  audit.findings.check("P8 needed make-up",
                       {is_needed, [&] { return find_unneeded_makeup_excuse(audit, makeup); }},
                       "event {} got a make-up, but its whole entry had opened", makeup.loss->name);

  double tolerance_mw = std::max(shed_tolerance * entry_mw, makeup.max_feeder_mw);
  for (const FeederId feeder : entry) {
    tolerance_mw = std::max(tolerance_mw, table.rule.get_feeder_mw(feeder));
  }
  const Verdict verdict(std::min(open_mw - entry_mw, makeup.shed_mw) <= tolerance_mw, [&] {
    return choose_excuse(
        excuse_if(has_overload, "a branch was still overloaded at the make-up"),
        excuse_if(open_mw - sum_owed_mw(audit, makeup.sheds) <= entry_mw + tolerance_mw,
                  owed_excuse),
        excuse_if(open_mw - load_error_mw <= entry_mw + tolerance_mw &&
                      has_unmeasured_load_step(run, makeup.sheds),
                  "the load stepped after it was measured"));
  });
  audit.findings.check("P5 make-up bound", verdict,
                       "event {}: {:.1f} MW of make-up took the open events to {:.1f} MW, for a "
                       "combined entry of {:.1f} MW",
                       makeup.loss->name, makeup.shed_mw, open_mw, entry_mw);
}

}  // namespace

double sum_owed_mw(const Audit& audit, std::span<const ExpectedShed> sheds) {
  const RunRecords& run = audit.run;
  const Loss& first = *sheds.front().loss;
  double owed_mw = 0;
  for (const ExpectedShed& shed : audit.sheds) {
    const Loss& loss = *shed.loss;
    if (loss.time > sheds.back().loss->time + measurement_age) {
      owed_mw += sum_makeup_for_unreported_mw(run, sheds, shed);
    } else if (shed.table != nullptr && loss.returned_at >= first.time &&
               loss.time >= first.time - run.table_life &&
               (loss.index < first.index || !loss.is_reported)) {
      owed_mw += compute_unshed_mw(run, shed);
    }
  }
  return std::max(owed_mw, 0.0);
}

void check_makeups(const Audit& audit) {
  for (const ExpectedShed& shed : audit.sheds) {
    if (const Makeup makeup = find_makeup(audit, shed);
        makeup.shed_mw > 0 && shed.table != nullptr) {
      check_makeup(audit, makeup);
    }
  }
}

}  // namespace ras::sim::audit

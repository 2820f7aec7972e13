// P5 and P8: relief needs an overload, and stays within the entry of the losses that caused it.

#include <ranges>

#include "base/time_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// From the scan that shows an overload to the trip, on the longest paths. No order is recalled.
Duration compute_relief_delay(const RunRecords& run) {
  return run.telemetry_period / 4 + 5 * run.max_delay + 50ms;
}

/// What the table's entry for the losses since its snapshot leaves after the trip, with P5's
/// tolerance. The trips count at the table's load, which a later step of the load does not change.
double compute_remaining_mw(const RunRecords& run, const Table& table, const Command& relief) {
  Losses losses;
  for (const Loss& loss : run.losses) {
    if (loss.time >= table.snapshot.from && loss.time <= relief.time) {
      losses.push_back(&loss);
    }
  }
  FeederSet entry = compute_full_entry(table, losses);
  entry.merge(compute_entry(table, losses));
  entry.merge(compute_smaller_loss_relief(table, losses));
  double remaining_mw = (1 + shed_tolerance) * table.sum_load_mw(entry);
  FeederSet opened;
  for (const Command& trip : run.commands | std::views::join) {
    // The order cannot have counted an event's trip that came after its plan.
    const TimePoint counted_until = relief.time - (trip.cause == "relief" ? 0ms : measurement_age);
    if (trip.is_trip && trip.has_operated && trip.cause != "manual" && !trip.is_frequency_trip() &&
        trip.time >= table.snapshot.to && trip.time <= counted_until &&
        opened.insert(trip.feeder).second) {
      const double table_mw = table.rule.get_feeder_mw(trip.feeder);
      remaining_mw -= table_mw != 0 ? std::min(table_mw, trip.load_mw) : trip.load_mw;
    }
  }
  return remaining_mw;
}

/// The most that is left by a version that was in use at a loss whose element is still out.
double find_remaining_mw(const Audit& audit, const Command& relief) {
  const RunRecords& run = audit.run;
  double remaining_mw = -relief.load_mw;
  std::set<const Table*> used_tables;
  for (const ExpectedShed& shed : audit.sheds) {
    const Loss& loss = *shed.loss;
    if (loss.time > relief.time || loss.returned_at < relief.time - compute_relief_delay(run)) {
      continue;
    }
    for (const Table& table : std::views::values(run.tables)) {
      const bool is_in_use =
          shed.table != nullptr && loss.history != nullptr
              ? &table == shed.table
              : table.snapshot.from <= loss.time && loss.time <= table.snapshot.to + run.table_life;
      if (is_in_use && used_tables.insert(&table).second) {
        remaining_mw = std::max(remaining_mw, compute_remaining_mw(run, table, relief));
      }
    }
  }
  return remaining_mw;
}

}  // namespace

void check_relief(const Audit& audit) {
  const RunRecords& run = audit.run;
  for (const Command& trip : run.commands | std::views::join) {
    if (trip.cause != "relief" || !trip.has_operated) {
      continue;
    }
    const double time_s = to_seconds(trip.time - run.span.from);
    audit.findings.check(
        "P8 needed relief",
        run.find_extremes({trip.time - compute_relief_delay(run), trip.time}).max_loading_percent >
            100,
        "feeder {} was shed as relief at {:.3f} s, with no overload", trip.feeder, time_s);
    const double remaining_mw = find_remaining_mw(audit, trip);
    audit.findings.check("P5 relief bound", remaining_mw >= 0,
                         "feeder {} was shed as relief at {:.3f} s, {:.1f} MW beyond the bound",
                         trip.feeder, time_s, -remaining_mw);
  }
}

}  // namespace ras::sim::audit

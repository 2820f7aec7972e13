#pragma once

#include "sim/audit/knowledge_limits.hpp"

namespace ras::sim::audit {

/// An order can rest on a measurement of this age.
inline constexpr Duration measurement_age = 400ms;

inline constexpr double shed_tolerance = 0.05;
/// Above this, a deferred shed may wait and a feeder may reclose.
inline constexpr double high_frequency_pu = 1.01;

/// What a substation gets between the arrival of an event and its deadline.
inline constexpr Duration min_processing_time = 5ms;

/// A loss that is older than this must not move a breaker, except through make-up. It is 1 s by
/// default, and leaves time for four round trips after the deadline.
inline Duration compute_max_event_age(const RunRecords& run) {
  return std::max<Duration>(1s, run.trip_deadline + 8 * run.max_delay);
}

struct Audit {
  const RunRecords& run;
  const std::vector<ExpectedShed>& sheds;
  Findings& findings;

  /// Classifies a violation that is a missed deadline of the node. A result that never came has no
  /// time.
  void count_miss(const Loss& loss, NodeId node, Duration deadline,
                  std::optional<TimePoint> result_time) const;
};

/// Runs every check.
Findings check_promises(const RunRecords& run);

/// P1.
void check_versions(const Audit& audit);
/// P2.
void check_trip_deadlines(const Audit& audit);
/// Adds a trip at the time to the figures of the loss.
void record_latency(const Audit& audit, const Loss& loss, NodeId substation, TimePoint time);
/// P3.
void check_reports(const Audit& audit);
/// P4, and the part of P8 that forbids a trip without a cause.
void check_commands(const Audit& audit);
/// P5.
void check_shed_totals(const Audit& audit);
/// Whether the load stepped after the last measurement of some shed's targets. A step just after
/// the trips gives the same telemetry.
bool has_unmeasured_load_step(const RunRecords& run, std::span<const ExpectedShed> sheds);
/// The parts of P5 and P8 that limit the leader's replacements, and its relief.
void check_makeups(const Audit& audit);
void check_relief(const Audit& audit);
/// Sets ExpectedShed::replacements.
void assign_replacements(const RunRecords& run, std::span<ExpectedShed> sheds);
/// P6.
void check_degraded_operation(const Audit& audit);
void check_default_sheds(const Audit& audit);
/// P7.
void check_history(const Audit& audit);
void check_unit_history(const Audit& audit);
/// Whether the node could hand what it knew at the time to a quorum, before it next stopped.
bool could_commit(const RunRecords& run, NodeId node, TimePoint time);
/// The parts of P7 and P8 that the steps of a run-down must meet.
void check_run_downs(const Audit& audit);
/// The part of P8 that requires a secure grid.
void check_outcomes(const Audit& audit);
/// P9, and the part of P8 that forbids a reclose without a cause.
void check_overfrequency(const Audit& audit);
/// The part of P8 that forbids a needless shed by the frequency loop.
void check_frequency_loop(const Audit& audit);

/// P1, P2, P4, P5 and P8 for units, and the cap on generation.
void check_units(const Audit& audit);

/// The limits of the scenario.
void check_expectations(const Audit& audit);

/// The alarms that must precede a loss.
void check_warnings(const Audit& audit);
/// An overload that no table had foreseen must be alarmed once it has occurred.
void check_overload_alarm(const Audit& audit, const Outcome& outcome);

}  // namespace ras::sim::audit

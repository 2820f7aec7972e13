#pragma once

#include "base/time.hpp"

namespace ras {

/// The fixed durations of the scheduling and distribution of tables. Each group is named for the
/// file that uses it.
struct TableParameters {
  // ac_checker

  static constexpr Duration max_ac_pause = 40s;
  /// The same until every slice of the pairs has been solved for the present topology and settings.
  static constexpr Duration max_early_ac_pause = 4s;

  // import_monitor

  static constexpr Duration min_import_search_interval = 10s;
  static constexpr Duration max_import_search_interval = 60s;

  // plan_keeper

  /// Drift changes the best units and the triples' feeders only slowly. See journal/kept-plan.md.
  static constexpr Duration min_plan_search_interval = 60s;

  // rollout_meter

  /// For the substations, whose heartbeats are too old to be sampled, and for jitter.
  static constexpr Duration rollout_margin = 30ms;

  // table_monitor

  /// The next table is compared from this long before its activation, so that the alarm is on by
  /// then. If feeders close at the activation, the alarm is due sooner: an event that is still on
  /// its way to the substations meets closed feeders with the earlier table.
  static constexpr Duration lookahead_margin = 300ms;
  /// Between two comparisons of the telemetry with the table in force.
  static constexpr Duration comparison_interval = 90ms;

  // table_scheduler

  /// A slot is still taken this close to its activation: a table that is a little late is better
  /// than none for another period.
  static constexpr Duration min_snapshot_lead = 600ms;
  /// Two snapshots further apart than this are not of the same grid.
  static constexpr Duration max_comparable_skew = 200ms;
  static constexpr Duration default_proposal_interval = 3s;
  static constexpr Duration default_retry_interval = 3s;
  /// An interim default is proposed once a change of the settings has lacked its default for this
  /// long.
  static constexpr Duration interim_default_delay = 500ms;
  static constexpr Duration interim_proposal_interval = 3s;

  // telemetry_coverage

  /// With points missing, the start is over once no new one has been heard for this long. The first
  /// table of all waits longer: the substations may be starting too, and none is at risk of losing
  /// a table.
  static constexpr Duration warmup_quiet_time = 1500ms;
  /// Replaces warmup_quiet_time before the first table.
  static constexpr Duration first_table_quiet_time = 5s;
  /// A peer's CoverageReport counts for this long.
  static constexpr Duration coverage_report_life = 1500ms;
  /// Longer than a report is old, so that a partition that every controller sees deposes none.
  static constexpr Duration resignation_delay = 1500ms;
  static constexpr Duration coverage_report_interval = 500ms;

  // unicast_push

  /// The length of one block on a forwarder's link, which its router must queue.
  static constexpr Duration max_block_time = 50ms;
  /// Of all blocks on a forwarder's link.
  static constexpr Duration max_forwarding_time = 300ms;
  /// A forwarder has missed at most one heartbeat.
  static constexpr Duration max_heartbeat_age = 2200ms;

  static_assert(min_import_search_interval <= max_import_search_interval);
  static_assert(warmup_quiet_time <= first_table_quiet_time);
  static_assert(coverage_report_interval < coverage_report_life);
  static_assert(coverage_report_life <= resignation_delay);
  static_assert(max_block_time < max_forwarding_time);
  static_assert(max_comparable_skew < min_snapshot_lead);
};

}  // namespace ras

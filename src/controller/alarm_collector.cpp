#include "controller/alarm_collector.hpp"

#include <fmt/core.h>

#include "controller/alarms/ems_alarms.hpp"
#include "controller/alarms/protection_state.hpp"
#include "controller/alarms/switch_status.hpp"
#include "controller/alarms/underfrequency_sheds.hpp"
#include "controller/alarms/unit_alarms.hpp"
#include "controller/controller_parameters.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {}  // namespace

void AlarmCollector::advance(bool is_forced, Duration monotonic) {
  if (alarm_updates_.try_acquire(components_.clock.get_time(monotonic)) || is_forced) {
    update_alarms(monotonic);
  }
}

void AlarmCollector::record_resumption(Duration monotonic) {
  resumed_at_ = monotonic;
  request_update();
}

void AlarmCollector::check_timing_digest(NodeId sender, const Heartbeat& heartbeat) {
  if (heartbeat.timing_digest == timing::compute_settings_digest()) {
    mistimed_nodes_.erase(sender);
  } else {
    mistimed_nodes_.insert(sender);
  }
}

void AlarmCollector::update_alarms(Duration monotonic) {
  const TimePoint now = components_.clock.get_time(monotonic);
  const bool is_resuming =
      resumed_at_ > components_.started_at && is_awaiting_heartbeats(monotonic);
  components_.status.is_starting =
      monotonic < components_.started_at + ControllerParameters::alarm_grace || is_resuming;
  std::vector<Alarm> alarms;
  // Slow disks count as faulty too, but the log still advances on them.
  const bool has_committed =
      std::exchange(checked_commit_index_, components_.consensus.commit_index) !=
      components_.consensus.commit_index;
  if (components_.consensus.leader &&
      (!components_.consensus.lacks_working_disks || has_committed)) {
    leader_known_at_ = monotonic;
  }
  const bool is_leader_overdue =
      monotonic >= leader_known_at_ + ControllerParameters::election_grace;
  components_.status.is_commit_blocked = components_.consensus.leader && is_leader_overdue;
  if (!components_.status.is_starting) {
    add_consensus_alarms(components_.consensus, components_.controller_count, is_leader_overdue,
                         alarms);
    add_field_alarms(components_.get_model(), components_.field_monitor.get_health(), now, alarms);
    add_ems_alarms(components_.get_model(), components_.status.ems, alarms);
    components_.meter_balance.add_alarms(components_.get_model(), components_.telemetry, now,
                                         alarms);
    if (!components_.is_armed(now)) {
      add_alarm(alarms, alarm_names::table_stale, "", "no committed version is within its life");
    }
  } else if (!is_awaiting_heartbeats(monotonic)) {
    // A lost site leaves its contingencies unprotected, so its alarm has no grace period.
    add_field_alarms(components_.get_model(), components_.field_monitor.get_health(), now, alarms);
    std::erase_if(alarms,
                  [](const Alarm& alarm) { return alarm.name != alarm_names::detector_site_lost; });
  }
  if (components_.consensus.has_disk_fault) {
    add_alarm(alarms, alarm_names::disk_failure, "", "a write of the log failed or is overdue");
  } else if (components_.archive_queue.has_failed()) {
    add_alarm(alarms, alarm_names::disk_failure, "", "a write of the archive failed");
  }
  if (!mistimed_nodes_.empty()) {
    std::vector<ElementId> nodes;
    std::ranges::transform(mistimed_nodes_, std::back_inserter(nodes), to_element);
    add_alarm(alarms, alarm_names::timing_mismatch, "",
              list_first_names(components_.get_model(), nodes), nodes);
  }
  if (components_.clock.is_suspect()) {
    add_alarm(alarms, alarm_names::clock_suspect, "",
              "the wall clock differs from the scheme's time");
  }
  components_.computation_failures.add_alarms(monotonic, alarms);
  components_.tracker.add_alarms(now, alarms);
  if (auto difference = components_.scheduler.get_disagreement()) {
    add_alarm(alarms, alarm_names::table_disagreement, "", std::move(*difference));
  }
  if (const auto& deviation = components_.table_monitor.get_deviation()) {
    add_alarm(alarms, alarm_names::table_outdated, "", *deviation);
    alarms.back().is_notice = !components_.table_monitor.is_deviation_persistent(now);
  }
  if (components_.coverage.is_mostly_silent() && !components_.status.is_starting) {
    add_alarm(alarms, arming_alarm_names[static_cast<std::size_t>(ArmingAlarmKind::shortfall)], "",
              fmt::format("only {} of {} substations are heard, so no table is computed",
                          components_.coverage.get_heard_substation_count(),
                          count_active_substations(components_.get_model())));
  }
  if (const TableDetails* const details = components_.scheduler.get_newest_details()) {
    if (!components_.status.is_starting) {
      add_import_alarm(components_.get_model(), components_.field_monitor.get_health(),
                       components_.state, *details, alarms);
    }
    for (const ArmingAlarm& alarm : details->alarms) {
      add_alarm(alarms, arming_alarm_names.at(static_cast<std::size_t>(alarm.kind)), "",
                fmt::format("{} in all: {}", alarm.count, alarm.detail), alarm.elements);
    }
  }
  if (components_.consensus.is_caught_up) {
    components_.computation_failures.run_step("alarms", monotonic, [&] {
      components_.episode_alarms.add_alarms(components_.context, components_.registry, now, alarms);
    });
    components_.makeup_planner.add_alarms(alarms);
    add_defective_breaker_alarm(components_.get_model(), components_.state, alarms);
    add_tripped_unit_alarm(components_.context, alarms);
    add_underfrequency_alarm(components_.context, now, alarms);
    add_command_alarms(components_.context, alarms);
    if (!components_.status.is_starting) {
      add_switch_alarm(components_.get_model(), components_.state.get_history(),
                       components_.field_monitor.get_health(), now, alarms);
    }
    components_.default_monitor.add_alarms(
        components_.context, components_.field_monitor.get_health(), monotonic, alarms);
    for (const std::string_view kind :
         list_full_record_kinds(components_.state.get_history(), components_.state.get_limits())) {
      add_alarm(alarms, alarm_names::history_full, std::string(kind),
                "at 90% of the limit, beyond which the oldest move to the archive");
      alarms.back().is_latched = true;
    }
    components_.rollout.add_alarms(components_.field_monitor.get_health(),
                                   components_.status.pending_step, alarms);
    components_.upgrade.add_alarms(monotonic, alarms);
  }
  if (is_resuming) {
    // An alarm that is only withheld must not clear, which would end its acknowledgement.
    std::ranges::copy(*components_.alarm_manager.get_alarms(), std::back_inserter(alarms));
  }
  components_.alarm_manager.update(std::move(alarms), now, monotonic);
}

}  // namespace ras

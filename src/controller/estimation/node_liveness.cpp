#include "controller/estimation/node_liveness.hpp"

namespace ras {

void NodeLiveness::record_report(SubstationId substation, TimePoint now) {
  const Duration gap = now - telemetry_.get_last_heard(substation);
  if (gap <= parameters_.telemetry_timeout) {
    return;
  }
  runs_.resize(std::max<std::size_t>(runs_.size(), substation + 1));
  GapRun& run = runs_[substation];
  if (gap > parameters_.slow_scan_timeout) {
    run.outage_ended_at = now;
  } else {
    run = {is_run_current(run, now) ? run.gap_count + 1 : 1, now, run.outage_ended_at};
  }
}

bool NodeLiveness::is_run_current(const GapRun& run, TimePoint time) const {
  // A report of a change can split one long gap into two short ones.
  return std::chrono::abs(time - run.ended_at) <= 2 * parameters_.slow_scan_timeout;
}

bool NodeLiveness::has_slow_scan(SubstationId substation, TimePoint heard_at) const {
  return substation < runs_.size() &&
         runs_[substation].gap_count >= parameters_.min_slow_scan_count &&
         is_run_current(runs_[substation], heard_at);
}

TimePoint NodeLiveness::get_expiry(SubstationId substation, TimePoint heard_at) const {
  return heard_at + (has_slow_scan(substation, heard_at) ? parameters_.slow_scan_timeout
                                                         : parameters_.telemetry_timeout);
}

Liveness NodeLiveness::get_state(SubstationId substation, TimePoint now) const {
  if (now <= get_expiry(substation, telemetry_.get_last_updated(substation))) {
    return Liveness::live;
  }
  return is_silent(substation, now) ? Liveness::silent : Liveness::repeating;
}

TimePoint NodeLiveness::get_silence_start(SubstationId substation) const {
  return get_expiry(substation, telemetry_.get_last_heard(substation));
}

TimePoint NodeLiveness::get_resumption_time(SubstationId substation) const {
  const TimePoint resumed_at = telemetry_.get_resumption_time(substation);
  return has_slow_scan(substation, telemetry_.get_last_heard(substation))
             ? std::min(resumed_at, runs_[substation].outage_ended_at)
             : resumed_at;
}

bool NodeLiveness::is_isolated(TimePoint now) const {
  for (SubstationId id = 0; id < telemetry_.get_model().substations.size(); ++id) {
    if (now - telemetry_.get_last_heard(id) <= parameters_.isolation_timeout) {
      return false;
    }
  }
  return true;
}

bool NodeLiveness::is_site_isolated(ContingencyId contingency, TimePoint now) const {
  const PointRecord& relays = *telemetry_.find_point({PointKind::contingency, contingency});
  return now - std::max(telemetry_.get_last_heard(relays.substation), relays.received_at) >
         parameters_.isolation_timeout;
}

bool NodeLiveness::is_heartbeat_overdue(TimePoint sent_at, TimePoint received_at,
                                        TimePoint now) const {
  return now - std::min(received_at, sent_at + parameters_.max_heartbeat_delay) >
         EstimatorParameters::heartbeat_timeout;
}

}  // namespace ras

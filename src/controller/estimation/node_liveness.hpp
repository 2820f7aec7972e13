#pragma once

#include "controller/estimation/estimator_parameters.hpp"

namespace ras {

/// What this controller receives from a substation.
///
///     transition  from             to         when
///     stall       live             repeating  no new sample has arrived within the timeout
///     time out    live, repeating  silent     no sample at all has
///     resume      any              live       a new sample arrives
///
/// Invariant: only a live substation's positions are current, and after a resumption only those
/// that were received since. A silent substation may still be running and tripping.
enum class Liveness : std::uint8_t { live, repeating, silent };
inline constexpr std::array<std::string_view, 3> liveness_names = {"live", "repeating", "silent"};

/// Decides whether a node is silent.
class NodeLiveness {
 public:
  NodeLiveness(const EstimatorParameters& parameters, const TelemetryStore& telemetry)
      : parameters_(parameters), telemetry_(telemetry) {}

  /// Call for each telemetry datagram of a substation, before its samples are stored.
  void record_report(SubstationId substation, TimePoint now);

  Liveness get_state(SubstationId substation, TimePoint now) const;
  bool is_live(SubstationId substation, TimePoint now) const {
    return get_state(substation, now) == Liveness::live;
  }
  bool is_silent(SubstationId substation, TimePoint now) const {
    return now > get_silence_start(substation);
  }
  /// When the substation became silent, or will unless it reports.
  TimePoint get_silence_start(SubstationId substation) const;
  /// When it last became live.
  TimePoint get_resumption_time(SubstationId substation) const;

  /// Whether this controller hears no substation at all.
  bool is_isolated(TimePoint now) const;
  /// Whether it hears neither the substation nor the detectors of the contingency's element.
  bool is_site_isolated(ContingencyId contingency, TimePoint now) const;
  /// For a substation or a detector. The other times are those of its latest heartbeat.
  bool is_heartbeat_overdue(TimePoint sent_at, TimePoint received_at, TimePoint now) const;

 private:
  /// Consecutive gaps above telemetry_timeout and within slow_scan_timeout.
  struct GapRun {
    std::uint64_t gap_count = 0;
    TimePoint ended_at{};
    /// The end of the latest gap above slow_scan_timeout.
    TimePoint outage_ended_at{};
  };

  bool is_run_current(const GapRun& run, TimePoint time) const;
  /// Whether the substation's gaps up to its report at heard_at are those of a slow scan.
  bool has_slow_scan(SubstationId substation, TimePoint heard_at) const;
  TimePoint get_expiry(SubstationId substation, TimePoint heard_at) const;

  const EstimatorParameters& parameters_;
  const TelemetryStore& telemetry_;
  /// By substation.
  std::vector<GapRun> runs_;
};

}  // namespace ras

#pragma once

#include "arming/estimation/telemetry_store.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// Learns which substations send all their telemetry at once, at every timing::telemetry_period.
/// The gaps between their reports are no silence.
class ReportIntervals {
 public:
  void record_report(SubstationId substation, TimePoint previous_at, TimePoint now) {
    if (now - previous_at <= get_max_telemetry_gap()) {
      return;
    }
    runs_.resize(std::max<std::size_t>(runs_.size(), substation + 1));
    GapRun& run = runs_[substation];
    if (now - previous_at > get_max_scan_gap()) {
      run.outage_ended_at = now;
    } else {
      run = {is_current(run, now) ? run.gap_count + 1 : 1, now, run.outage_ended_at};
    }
  }

  /// Whether the substation's gaps up to its report at heard_at are those of a slow scan.
  bool is_slow(SubstationId substation, TimePoint heard_at) const {
    return substation < runs_.size() && runs_[substation].gap_count >= min_gap_count &&
           is_current(runs_[substation], heard_at);
  }
  /// The longest gap that is normal for a substation whose last report was at heard_at.
  Duration get_max_gap(SubstationId substation, TimePoint heard_at) const {
    return is_slow(substation, heard_at) ? get_max_scan_gap() : get_max_telemetry_gap();
  }
  /// The end of the latest gap that was too long for a slow scan. Requires is_slow.
  TimePoint get_outage_end(SubstationId substation) const {
    return runs_[substation].outage_ended_at;
  }

 private:
  /// Consecutive long gaps.
  struct GapRun {
    std::uint64_t gap_count = 0;
    TimePoint ended_at{};
    TimePoint outage_ended_at{};
  };

  static constexpr std::uint64_t min_gap_count = 3;

  static Duration get_max_scan_gap() { return timing::telemetry_period + 300ms; }
  /// A report of a change can split one long gap into two short ones.
  static bool is_current(const GapRun& run, TimePoint time) {
    return std::chrono::abs(time - run.ended_at) <= 2 * get_max_scan_gap();
  }

  /// By substation.
  std::vector<GapRun> runs_;
};

}  // namespace ras

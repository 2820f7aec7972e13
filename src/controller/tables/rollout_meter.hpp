#pragma once

#include <deque>

#include "controller/tables/retirement_tracker.hpp"

namespace ras {

/// Measures the time from a leader's proposal of a version until the detectors hold it. That covers
/// the disks, the paths and the links as they are, where get_activation_lead covers their limits.
/// A lead that turns out too short only delays the retirement of the previous version.
class RolloutMeter {
 public:
  /// Takes the sample of the previous proposal, and starts that of this one.
  void record_proposal(Version version, std::span<const NodeHealth> detectors, TimePoint now);
  /// How long after its proposal an urgent table activates: at most get_activation_lead.
  Duration get_urgent_lead() const;

 private:
  Duration measure_rollout(std::span<const NodeHealth> detectors) const;

  Version proposed_version_ = default_version;
  TimePoint proposed_at_{};
  /// Oldest first.
  std::deque<Duration> samples_;
};

}  // namespace ras

#include "controller/tables/rollout_meter.hpp"

#include "controller/tables/table_parameters.hpp"
#include "controller/types/ticks.hpp"
#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t sample_count = 3;
/// The slowest few are repairing a lost fragment, which no lead of this size awaits.
constexpr std::size_t awaited_detector_percent = 95;

}  // namespace

Duration RolloutMeter::measure_rollout(std::span<const NodeHealth> detectors) const {
  std::vector<Duration> times;
  for (const NodeHealth& detector : detectors) {
    if (!detector.is_retired && !detector.is_silent) {
      times.push_back(detector.heartbeat.newest_table.version == proposed_version_
                          ? detector.heartbeat.newest_table_received_at - proposed_at_
                          : get_activation_lead());
    }
  }
  std::ranges::sort(times);
  return times.empty() ? get_activation_lead()
                       : times[times.size() * awaited_detector_percent / 100];
}

void RolloutMeter::record_proposal(Version version, std::span<const NodeHealth> detectors,
                                   TimePoint now) {
  // Until then, a heartbeat that acknowledges the previous version can be on its way.
  if (proposed_version_ != default_version && now >= proposed_at_ + get_activation_lead()) {
    samples_.push_back(measure_rollout(detectors));
    if (samples_.size() > sample_count) {
      samples_.pop_front();
    }
  }
  proposed_version_ = version;
  proposed_at_ = now;
}

Duration RolloutMeter::get_urgent_lead() const {
  // A lease of this length is renewed before the hold of a report could outlast it.
  const Duration min_lead = timing::round_trip + 2 * ticks::slow + TableParameters::rollout_margin;
  return samples_.empty() ? get_activation_lead()
                          : std::clamp(std::ranges::max(samples_) + TableParameters::rollout_margin,
                                       min_lead, get_activation_lead());
}

}  // namespace ras

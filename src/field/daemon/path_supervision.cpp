#include "field/daemon/path_supervision.hpp"

#include <algorithm>

#include "field/daemon/field_daemon_parameters.hpp"
#include "field/daemon/path_meter.hpp"

namespace ras {
namespace {

constexpr std::uint32_t unicast_batch_size = 4;
/// The first sweep is once more as fast for so many feeders of the largest entry, up to a limit.
constexpr std::size_t feeders_per_speed_step = 25;
constexpr std::size_t max_speed_factor = 20;
constexpr std::uint32_t sweeps_per_measurement = 4;

}  // namespace

PathProbe make_path_probe(std::uint32_t detector, std::size_t plane) {
  return {0, static_cast<std::uint8_t>(ProbeType::plain), static_cast<std::uint8_t>(plane),
          static_cast<std::uint8_t>(detector >> 8U), static_cast<std::uint8_t>(detector)};
}

ProbeSchedule::ProbeSchedule(std::uint32_t detector, const WanConfig& wan, Duration now)
    : substation_count_(wan.multicast ? 0 : count_peers(wan, Role::substation)) {
  const std::uint32_t detector_count = std::max(count_peers(wan, Role::detector), detector + 1);
  period_ = get_probe_period(detector_count);
  first_period_end_ = now + period_;
  phase_ = static_cast<double>(detector) / detector_count;
  // Detectors that swept in step would all send to one substation at once.
  next_substation_ = static_cast<std::uint32_t>(substation_count_ * phase_) / unicast_batch_size *
                     unicast_batch_size;
  due_at_ = now;
  due_at_ += std::chrono::floor<Duration>(get_interval() * phase_);
}

Duration ProbeSchedule::get_interval() const {
  // Until a table states the level, a substation may expect get_probe_period. It tolerates one
  // slower period, and by then the measurement has normally started.
  const Duration period = due_at_ < first_period_end_ ? get_rate_limited_period() : period_;
  const std::uint32_t batch_count =
      (substation_count_ + unicast_batch_size - 1) / unicast_batch_size;
  return std::max<Duration>(period / std::max(batch_count, 1U) / speed_factor_, 1us);
}

Duration ProbeSchedule::get_rate_limited_period() const {
  return std::max(period_, substation_count_ * FieldDaemonParameters::min_probe_spacing);
}

void ProbeSchedule::start_measurement(std::size_t largest_entry_size, Duration now) {
  is_measuring_ = true;
  period_ = get_rate_limited_period();
  speed_factor_ = static_cast<int>(
      std::clamp<std::size_t>(largest_entry_size / feeders_per_speed_step, 1, max_speed_factor));
  unswept_count_ = substation_count_;
  due_at_ = now + std::chrono::floor<Duration>(get_interval() * phase_);
}

std::vector<Destination> ProbeSchedule::take_due_destinations(Duration now) {
  if (now < due_at_) {
    return {};
  }
  const Duration interval = get_interval();
  due_at_ += interval * ((now - due_at_) / interval + 1);
  if (substation_count_ == 0) {
    return {Destination::to_everyone()};
  }
  is_batch_timed_ =
      is_measuring_ &&
      (speed_factor_ > 1 ||
       (next_substation_ / unicast_batch_size + sweep_count_) % sweeps_per_measurement == 0);
  std::vector<Destination> destinations;
  while (destinations.size() < unicast_batch_size && next_substation_ < substation_count_) {
    destinations.push_back(Destination::to_node({Role::substation, next_substation_++}));
  }
  sweep_count_ += next_substation_ / substation_count_;
  next_substation_ %= substation_count_;
  unswept_count_ -= std::min(unswept_count_, destinations.size());
  speed_factor_ = unswept_count_ > 0 ? speed_factor_ : 1;
  return destinations;
}

PathMonitor::PathMonitor(std::uint32_t detector_count, Duration now) {
  add_detectors(detector_count, now);
}

void PathMonitor::add_detectors(std::uint32_t detector_count, Duration now) {
  timeout_ = std::max(timeout_, get_probe_period(detector_count) * 7 / 2);
  heard_at_.resize(std::max(heard_at_.size(), detector_count / 2 * plane_count), now);
}

bool PathMonitor::handle_datagram(ByteView datagram, Duration now) {
  const auto type = find_probe_type(datagram);
  if (!type || type == ProbeType::echo) {
    return false;
  }
  if (type == ProbeType::timed) {
    timeout_ = std::max(timeout_, get_stated_period(datagram) * 7 / 2);
  }
  const std::size_t path = get_probe_detector(datagram) / 2 * plane_count + datagram[2];
  if (path < heard_at_.size()) {
    heard_at_[path] = now;
  }
  return true;
}

std::vector<std::uint32_t> PathMonitor::list_failed_paths(Duration now) const {
  std::vector<std::uint32_t> paths;
  for (std::uint32_t path = 0;
       path < heard_at_.size() && paths.size() < Heartbeat::max_failed_path_count; ++path) {
    if (now - heard_at_[path] > timeout_) {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace ras

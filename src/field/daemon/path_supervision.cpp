#include "field/daemon/path_supervision.hpp"

#include <algorithm>

namespace ras {
namespace {

constexpr std::uint32_t unicast_batch_size = 16;

}  // namespace

PathProbe make_path_probe(std::uint32_t detector, std::size_t plane) {
  return {0, probe_format_version, static_cast<std::uint8_t>(plane),
          static_cast<std::uint8_t>(detector >> 8U), static_cast<std::uint8_t>(detector)};
}

ProbeSchedule::ProbeSchedule(std::uint32_t detector, const WanConfig& wan, Duration now)
    : substation_count_(wan.multicast ? 0 : count_peers(wan, Role::substation)) {
  const std::uint32_t detector_count = std::max(count_peers(wan, Role::detector), detector + 1);
  const std::uint32_t batch_count =
      (substation_count_ + unicast_batch_size - 1) / unicast_batch_size;
  interval_ = get_probe_period(detector_count) / std::max(batch_count, 1U);
  due_at_ = now + interval_ * detector / detector_count;
}

std::vector<Destination> ProbeSchedule::take_due_destinations(Duration now) {
  if (now < due_at_) {
    return {};
  }
  due_at_ += interval_ * ((now - due_at_) / interval_ + 1);
  if (substation_count_ == 0) {
    return {Destination::to_everyone()};
  }
  std::vector<Destination> destinations;
  while (destinations.size() < unicast_batch_size && next_substation_ < substation_count_) {
    destinations.push_back(Destination::to_node({Role::substation, next_substation_++}));
  }
  next_substation_ %= substation_count_;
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
  if (!is_path_probe(datagram)) {
    return false;
  }
  const std::size_t detector = std::size_t{datagram[3]} << 8U | datagram[4];
  const std::size_t path = detector / 2 * plane_count + datagram[2];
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

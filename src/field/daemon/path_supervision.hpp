#pragma once

// Supervision of the event's path, which carries nothing else between events.
//
// Each detector periodically sends a probe with an event's sockets, class and destination. That
// keeps the routers' multicast state for the source, and lets each substation list the paths that
// have failed. Probes are not authenticated: whoever can block events can also let probes pass, and
// a forged one causes no action. Times are monotonic.

#include <algorithm>

#include "net/transport/wan_config.hpp"

namespace ras {

/// A zero, with which no other datagram starts; the format version; the plane; the detector.
using PathProbe = std::array<std::uint8_t, 5>;

inline constexpr std::uint8_t probe_format_version = 1;

inline bool is_path_probe(ByteView datagram) {
  return datagram.size() == sizeof(PathProbe) && datagram[0] == 0 &&
         datagram[1] == probe_format_version && datagram[2] < plane_count;
}

/// Grows with detector_count, so that a node gets few probes, up to 60 s: PIM routers expire a
/// source after 210 s.
inline Duration get_probe_period(std::uint32_t detector_count) {
  return std::clamp<Duration>(detector_count * 250ms, 2s, 60s);
}

PathProbe make_path_probe(std::uint32_t detector, std::size_t plane);

/// Decides when a detector sends probes, and to whom.
class ProbeSchedule {
 public:
  ProbeSchedule(std::uint32_t detector, const WanConfig& wan, Duration now);

  /// Without multicast the substations take turns, since a burst would delay an event on the link.
  std::vector<Destination> take_due_destinations(Duration now);
  Duration get_deadline() const { return due_at_; }

 private:
  /// 0 with multicast.
  std::uint32_t substation_count_;
  std::uint32_t next_substation_ = 0;
  Duration interval_{};
  Duration due_at_{};
};

/// A substation's record of the probes.
class PathMonitor {
 public:
  PathMonitor(std::uint32_t detector_count, Duration now);

  /// Also supervises the detectors below detector_count that are new.
  void add_detectors(std::uint32_t detector_count, Duration now);
  /// Returns false if the datagram is not a probe.
  bool handle_datagram(ByteView datagram, Duration now);
  /// The value of Heartbeat::failed_paths: the paths on which both detectors have missed three
  /// probes.
  std::vector<std::uint32_t> list_failed_paths(Duration now) const;

 private:
  Duration timeout_{};
  /// By 2 * site + plane.
  std::vector<Duration> heard_at_;
};

}  // namespace ras

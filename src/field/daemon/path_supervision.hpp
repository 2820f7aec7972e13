#pragma once

// Supervision of the event's path, which carries nothing else between events.
//
// Each detector periodically sends a probe with an event's sockets, class and destination. That
// keeps the routers' multicast state for the source, and lets each substation list the paths that
// have failed. Probes are not authenticated: whoever can block events can also let probes pass, and
// a forged one causes no action but its echo. Times are monotonic.

#include <algorithm>

#include "net/transport/wan_config.hpp"

namespace ras {

/// A zero, with which no other datagram starts; the ProbeType; the plane; the detector.
using PathProbe = std::array<std::uint8_t, 5>;

/// field/daemon/path_meter.hpp has the last two, which continue after a PathProbe's bytes.
enum class ProbeType : std::uint8_t { plain = 1, timed, echo };
inline constexpr std::size_t timed_probe_size = 19;
inline constexpr std::size_t probe_echo_size = 25;

inline std::optional<ProbeType> find_probe_type(ByteView datagram) {
  constexpr std::array<std::size_t, 4> sizes = {0, sizeof(PathProbe), timed_probe_size,
                                                probe_echo_size};
  const bool is_probe = datagram.size() >= sizeof(PathProbe) && datagram[0] == 0 &&
                        datagram[1] < sizes.size() && datagram.size() == sizes[datagram[1]] &&
                        datagram[2] < plane_count;
  return is_probe ? std::optional(static_cast<ProbeType>(datagram[1])) : std::nullopt;
}

inline bool is_path_probe(ByteView datagram) {
  return find_probe_type(datagram).has_value();
}

inline std::uint32_t get_probe_detector(ByteView probe) {
  return std::uint32_t{probe[3]} << 8U | probe[4];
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

  /// Without multicast, from format level 1: from this call on some probes are timed, and the rate
  /// no longer grows with the grid. The first sweep is faster if the detector has many targets.
  void start_measurement(std::size_t largest_entry_size, Duration now);
  bool is_measuring() const { return is_measuring_; }
  /// Whether the probes of the last take_due_destinations are timed. After a fast sweep, or without
  /// one, a path's probe is timed in one sweep of four.
  bool is_batch_timed() const { return is_batch_timed_; }
  Duration get_period() const { return period_; }

  /// Without multicast the substations take turns, since a burst would delay an event on the link.
  std::vector<Destination> take_due_destinations(Duration now);
  Duration get_deadline() const { return due_at_; }

 private:
  Duration get_interval() const;
  Duration get_rate_limited_period() const;

  /// 0 with multicast.
  std::uint32_t substation_count_;
  std::uint32_t next_substation_ = 0;
  Duration period_{};
  /// This detector's rank among all, from 0 to 1, which spreads the detectors' probes.
  double phase_ = 0;
  Duration due_at_{};
  Duration first_period_end_{};
  bool is_measuring_ = false;
  bool is_batch_timed_ = false;
  std::uint32_t sweep_count_ = 0;
  /// Divides the interval, until unswept_count_ is 0.
  int speed_factor_ = 1;
  std::size_t unswept_count_ = 0;
};

/// A substation's record of the probes.
class PathMonitor {
 public:
  PathMonitor(std::uint32_t detector_count, Duration now);

  /// Also supervises the detectors below detector_count that are new.
  void add_detectors(std::uint32_t detector_count, Duration now);
  /// Returns false if the datagram is not a probe. A timed one states its sender's period.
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

#pragma once

// Without multicast, a detector measures the one-way delay to each substation, so that it can send
// its events farthest first. The substation echoes a timed probe with its time of arrival.
//
// A probe has a tag that only its sender can make, so a false echo needs access to that path. It
// could then change the order of that path's copies, or drop them anyway.

#include "field/daemon/path_supervision.hpp"

namespace ras {

/// A PathProbe; the period in seconds (2 bytes); the time in microseconds (4); the tag (8).
using TimedProbe = std::array<std::uint8_t, timed_probe_size>;
/// The probe, with ProbeType::echo; the substation (2 bytes); its time of arrival (4).
using ProbeEcho = std::array<std::uint8_t, probe_echo_size>;

/// These two take a TimedProbe.
Duration get_stated_period(ByteView probe);
ProbeEcho make_probe_echo(ByteView probe, std::uint32_t substation, TimePoint received_at);

/// What a detector knows of its paths to one substation.
struct PathState {
  /// By plane.
  std::array<std::optional<Duration>, plane_count> delays;
  /// Its notices can have path_notice_type.
  bool has_path_key = false;
};

/// Times are the scheme's.
class PathMeter {
 public:
  explicit PathMeter(std::uint32_t detector);

  TimedProbe make_probe(std::uint32_t substation, std::size_t plane, Duration period,
                        TimePoint now) const;
  /// Takes a ProbeEcho. Returns its substation if it answers a recent probe.
  std::optional<std::uint32_t> handle_echo(ByteView echo, TimePoint now);
  void set_path_key(std::uint32_t substation, bool is_held);

  /// By substation. The list ends with the last that has answered.
  const std::vector<PathState>& get_paths() const { return paths_; }

 private:
  using Tag = std::array<std::uint8_t, 8>;

  Tag compute_tag(std::uint32_t substation, std::size_t plane, std::uint32_t sent_us) const;
  PathState& get_path(std::uint32_t substation);

  std::uint32_t detector_;
  std::array<std::uint8_t, 16> key_{};
  std::vector<PathState> paths_;
};

}  // namespace ras

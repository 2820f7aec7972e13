#pragma once

#include <string>
#include <vector>

#include "sim/emulator/network_settings.hpp"

namespace ras::fanout {

enum class Design : std::uint8_t {
  multicast,  ///< Detectors multicast through the emulator.
  unicast,    ///< Detectors send one copy to each node through the emulator.
  central,    ///< Detectors send to the controllers, and each of those multicasts.
  bridge,     ///< IP multicast between network namespaces, with no emulator.
  nats,       ///< Publish and subscribe through a nats-server, with no emulator.
};

struct Options {
  Design design = Design::multicast;
  sim::NetworkSettings network;
  std::uint64_t seed = 1;
  std::uint32_t receiver_count = 1200;
  std::uint32_t controller_count = 5;
  /// Each episode comes from another pair of detectors, so that it has other path delays.
  std::uint32_t detector_site_count = 10;
  std::uint32_t episode_count = 50;
  double episode_interval_ms = 250;
  /// The events of one episode, from its start.
  std::vector<double> event_offsets_ms = {0};
  /// The rounds of one event, from its detection.
  std::vector<double> repeat_offsets_ms = {0, 1, 11};
  std::size_t event_size_bytes = 130;
  std::uint32_t telemetry_per_s = 60'000;
  bool is_realtime = true;
  std::uint16_t nats_port = 0;
  /// Design::bridge: namespace n is /run/netns/fanout-n, with the addresses 10.1.0.(n + 1) and
  /// 10.2.0.(n + 1).
  std::uint32_t namespace_count = 40;

  std::size_t get_event_count() const { return episode_count * event_offsets_ms.size(); }
};

}  // namespace ras::fanout

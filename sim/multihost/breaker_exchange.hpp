#pragma once

#include <thread>

#include "net/transport/udp_socket.hpp"
#include "sim/emulator/emulator.hpp"
#include "sim/equipment/shared_grid.hpp"

namespace ras::sim {

/// Keeps the hosts' replicas of the grid alike. Loads and element trips follow from the scenario,
/// so only the positions of feeders and units are sent: each host's own, on a change and
/// periodically. A host without nodes relays them, so that the physics outlasts a partition that
/// leaves that host out.
class BreakerExchange {
 public:
  BreakerExchange(const GridModel& grid, const EmulatorConfig& config,
                  const std::filesystem::path& shared_memory_path);

 private:
  void run(const std::stop_token& stop);
  Endpoint get_endpoint(std::uint32_t host) const;
  void send_to_other_hosts(ByteView datagram) const;
  void apply_positions(ByteView datagram);

  const HostMap hosts_;
  const bool is_relay_;
  /// The feeders of each host.
  std::vector<std::vector<FeederId>> feeders_;
  /// When each host sent the positions that were last applied.
  std::vector<TimePoint> sent_times_;
  SharedGrid shared_;
  /// For each generator, the last opening that another host has sent.
  std::vector<TimePoint> unit_opening_times_;
  UdpSocket socket_;
  std::jthread thread_;
};

}  // namespace ras::sim

#pragma once

#include "sim/emulator/network_model.hpp"
#include "sim/emulator/statistics.hpp"

namespace ras::sim {

/// Controls a running emulator. Each call returns once the emulator has applied it, and throws
/// std::runtime_error if the emulator does not answer. Not thread-safe.
class EmulatorClient {
 public:
  /// Waits up to the timeout for the emulator that was started with this configuration.
  explicit EmulatorClient(const EmulatorConfig& config, Duration timeout = 10s);

  void add_partition(const Partition& partition);
  void remove_partitions();
  void set_network(const NetworkSettings& settings);
  /// Sends again, through the current network, the protection datagrams of the last age.
  void replay_packets(Duration age);
  EmulatorStatistics get_statistics();

  /// A copy of the emulator's current model, for path delays and reachability.
  const NetworkModel& get_model() const { return model_; }

 private:
  FileDescriptor connection_;
  NetworkModel model_;
};

}  // namespace ras::sim

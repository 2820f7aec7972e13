#pragma once

#include <map>

#include "sim/emulator/network_model.hpp"

namespace ras::sim {

/// The delays between a node and the controllers. Forward is away from a substation, and towards a
/// detector. A longer forward delay looks like a clock error that would make a held trip late.
struct ClockDelays {
  Duration min_forward{};
  Duration max_reverse{};
};

/// The ground truth of which nodes ran and which paths were open at each time of a run.
class AvailabilityHistory {
 public:
  /// A node is down until its first record. Times must not decrease.
  void record_node(NodeId node, bool is_up, TimePoint time);
  void record_network(const NetworkModel& model, TimePoint time);

  bool is_up(NodeId node) const;
  bool is_up_throughout(NodeId node, TimePoint from, TimePoint to) const;

  /// floor_us of paths.jsonl. A fault that begins just after the detection counts as well: a
  /// substation must run until the deadline, and a detector and its path must last for the first
  /// copy to be sent and to arrive.
  std::optional<Duration> find_floor(std::uint32_t detector_site, SubstationId substation,
                                     TimePoint detected_at) const;
  /// Nullopt if no running controller has a path in both directions.
  std::optional<ClockDelays> find_clock_delays(NodeId node, TimePoint time) const;

 private:
  std::optional<Duration> find_lasting_delay(const Path& path, TimePoint sent_at) const;

  /// Changes only.
  std::map<NodeId, std::map<TimePoint, bool>> node_states_;
  std::map<TimePoint, NetworkModel> networks_;
};

}  // namespace ras::sim

#pragma once

#include "sim/emulator/emulator.hpp"

namespace ras::sim {

/// Drops the packets between two sets of nodes, which may overlap.
struct Partition {
  std::vector<NodeId> nodes;
  std::vector<NodeId> others;
  Planes planes = Planes::both;
  /// If true, only the packets from nodes to others are dropped.
  bool is_one_way = false;

  RAS_FIELDS(nodes, others, planes, is_one_way)
};

/// One direction between two nodes, by their numbers in the AddressPlan.
struct Path {
  std::uint32_t source = 0;
  std::uint32_t destination = 0;
  std::size_t plane = 0;
};

/// The delay and reachability of every path: a pure function of the seed, the settings and the
/// partitions.
class NetworkModel {
 public:
  explicit NetworkModel(EmulatorConfig config) : config_(std::move(config)) {}

  const AddressPlan& get_plan() const { return config_.plan; }
  const NetworkSettings& get_settings() const { return config_.settings; }

  /// Each path keeps its relative position in the range of delays.
  void set_settings(const NetworkSettings& settings) { config_.settings = settings; }
  void add_partition(const Partition& partition);
  void remove_partitions() { partitions_.clear(); }

  Duration get_min_delay() const;
  /// The fixed delay, without jitter or time on the access links.
  Duration get_delay(const Path& path) const;
  bool is_partitioned(const Path& path) const;
  // Each fraction is the packet's own random draw from [0, 1).
  Duration get_packet_delay(const Path& path, double jitter_fraction) const;
  bool is_lost(const Path& path, Duration time, double loss_fraction) const;
  double get_link_rate_mbit_s(std::uint32_t node_number) const;

  /// The lowest delay over the planes that are not partitioned, or nullopt if both are.
  std::optional<Duration> find_lowest_delay(NodeId source, NodeId destination) const;

 private:
  /// A one-way partition, indexed by node number.
  struct Cut {
    std::vector<bool> sources;
    std::vector<bool> destinations;
    Planes planes = Planes::both;
  };

  std::uint64_t hash_path(const Path& path) const;

  EmulatorConfig config_;
  std::vector<Cut> partitions_;
};

}  // namespace ras::sim

#pragma once

// The push of a table on a network without multicast.
//
// The number of copies is the number of nodes times the size of a table, which no controller can
// send on a large grid. So the leader divides each fragment's recipients into blocks, and gives
// each block to one detector for each plane. Every detector then sends about twice what it
// receives, and the leader one datagram for each block. journal/unicast-tables.md has the options.

#include <deque>

#include "controller/types/controller_view.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Every list is in ascending order.
struct PushTopology {
  std::vector<std::uint32_t> detectors;
  std::vector<std::uint32_t> substations;
  /// By zone.
  std::vector<std::vector<std::uint32_t>> zone_substations;
  /// By plane: the detectors that can forward on it.
  std::array<std::vector<std::uint32_t>, plane_count> forwarders;
};

PushTopology make_push_topology(const GridModel& model, const FieldHealth& health,
                                const TableHeader& header, TimePoint now);

/// On two planes, so many copies are 10 Gbit/s in the WAN's core during a push.
inline constexpr std::size_t default_max_duplicated_count = 400'000;

/// The messages that give every node its fragments on each plane, detectors last. The leader sends
/// a small push itself, and likewise whatever the forwarders' links have no time for.
///
/// From format level 2, a push of more copies than max_duplicated_count has each fragment on one
/// plane only. Repairing its losses takes a round trip, but far less traffic than the second
/// copies.
std::deque<OutgoingMessage> plan_unicast_push(
    std::span<const TableFragment> fragments, const PushTopology& topology,
    double detector_link_mbit_s, std::size_t max_duplicated_count = default_max_duplicated_count);

}  // namespace ras

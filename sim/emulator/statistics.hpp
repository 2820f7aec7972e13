#pragma once

#include <array>

#include "scheme/protocol/routing.hpp"

namespace ras::sim {

/// One traffic class since the emulator started. A multicast datagram is received once, and
/// then counted for each member.
struct ClassStatistics {
  std::uint64_t received_count = 0;
  std::uint64_t delivered_count = 0;

  // What the modelled network did.
  std::uint64_t lost_count = 0;
  std::uint64_t partitioned_count = 0;
  std::uint64_t link_queue_drop_count = 0;
  std::uint64_t unroutable_count = 0;

  // What the host did: these are faults of the test bed, not of the system under test.
  /// Datagrams dropped because the emulator read or sent them too slowly.
  std::uint64_t overload_drop_count = 0;
  /// How long after its modelled time a datagram was delivered. The percentiles are upper bounds,
  /// within 13%. Telemetry is delivered once a millisecond, so it is up to that late by design.
  Duration lateness_p50{};
  Duration lateness_p99{};
  Duration lateness_max{};
  /// The same for the protection class's repeats and secondary copies, which the figures above
  /// leave out, so that their lateness excuses no late trip.
  Duration repeat_lateness_p99{};
  Duration repeat_lateness_max{};

  /// Deliveries of a batched class that are not due yet. A shard that is behind reports none.
  std::uint64_t in_flight_count = 0;

  /// By Role: what has crossed the access links of this host's nodes, on both planes.
  std::array<std::uint64_t, 3> sent_byte_counts{};
  std::array<std::uint64_t, 3> received_byte_counts{};

  RAS_FIELDS(received_count, delivered_count, lost_count, partitioned_count, link_queue_drop_count,
             unroutable_count, overload_drop_count, lateness_p50, lateness_p99, lateness_max,
             repeat_lateness_p99, repeat_lateness_max, in_flight_count, sent_byte_counts,
             received_byte_counts)
};

/// Indexed by TrafficClass.
using EmulatorStatistics = std::array<ClassStatistics, traffic_class_count>;

}  // namespace ras::sim

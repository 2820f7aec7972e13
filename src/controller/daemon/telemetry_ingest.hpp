#pragma once

#include <mutex>
#include <thread>

#include "net/transport/wan.hpp"
#include "scheme/protocol/envelope.hpp"

namespace ras {

/// Authenticated telemetry, in order of receipt on each plane.
struct TelemetryBatch {
  struct Origin {
    NodeId sender;
    std::uint32_t sample_count = 0;
  };

  /// One for each datagram; its samples follow those of the one before.
  std::vector<Origin> origins;
  std::vector<PointSample> samples;
  DropCounts drop_counts{};
  /// Monotonic. No datagram that reached the host before this time is still queued behind this
  /// batch. clear keeps it.
  Duration complete_until{};

  void clear();
};

/// Receives, authenticates and decodes telemetry on one thread for each plane. That is nearly all
/// of its cost; the controller's thread only stores the samples.
class TelemetryIngest {
 public:
  /// The Wan must outlive this.
  TelemetryIngest(const Wan& wan, NodeId self, const KeyRing& keys);

  /// Replaces batch with what has arrived since the last call, reusing its capacity. It never
  /// waits: while an ingest thread holds the lock it returns an empty batch.
  void take_batch(TelemetryBatch& batch);
  void replace_keys(const KeyRing& keys);
  /// Datagrams dropped because take_batch was not called in time.
  std::uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  void receive_plane(const std::stop_token& stop, Planes plane);
  /// Returns the current keys.
  std::shared_ptr<const KeyRing> exchange_batch(TelemetryBatch& received, Planes plane);

  const Wan& wan_;
  const NodeId self_;
  std::mutex mutex_;
  TelemetryBatch pending_;
  /// TelemetryBatch::complete_until of pending_, for planes A and B.
  std::array<Duration, plane_count> complete_until_{};
  std::shared_ptr<const KeyRing> keys_;
  std::atomic<std::uint64_t> overflow_count_ = 0;
  /// Last, so that they are joined before the other members are destroyed.
  std::vector<std::jthread> threads_;
};

}  // namespace ras

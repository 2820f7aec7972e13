#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <unordered_map>

#include "sim/emulator/network_model.hpp"

namespace ras::sim {

/// The evidence of drops.jsonl: the copies of each event that the network dropped between a source
/// and a node, before the first one arrived. A node with any such copy lists all of its sources.
class DropLog {
 public:
  /// due_at is when the copy arrives, or would have.
  void add_copy(const EventId& event, bool lists_targets, const Path& path, TimePoint due_at,
                bool is_dropped);
  /// Ends the log. The offset is added to each time.
  std::vector<nlohmann::json> take_records(const AddressPlan& plan, Duration time_offset);

 private:
  struct Copies {
    TimePoint arrives_at = TimePoint::max();
    std::vector<TimePoint> dropped_times;
  };
  struct Broadcast {
    EventId event;
    TimePoint started_at{};
    /// By destination, then by source and whether the copies list the targets.
    std::unordered_map<std::uint32_t, std::map<std::pair<std::uint32_t, bool>, Copies>> nodes;
  };

  /// Ends the broadcasts that started before the time, and keeps only what is evidence.
  void end_broadcasts(TimePoint time);

  std::vector<Broadcast> broadcasts_;
  std::size_t ended_count_ = 0;
};

}  // namespace ras::sim

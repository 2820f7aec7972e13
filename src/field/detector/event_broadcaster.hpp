#pragma once

#include "field/table_store.hpp"
#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Repeats a detector's events blindly on both planes, since no retry fits in the deadline.
class EventBroadcaster {
 public:
  explicit EventBroadcaster(NodeId self) : self_(self) {}

  /// From this call on, each notice has an OutgoingMessage::unicast_round.
  void disable_multicast() { has_multicast_ = false; }

  /// The first round is due at start_at. A real event must be in the log by then.
  void add_event(const EventRecord& event, TimePoint start_at,
                 std::optional<std::int32_t> pre_fault_kw = std::nullopt);
  /// Call after an event or a table has arrived. An event whose targets that changes is repeated
  /// at once, because its next round can be too late for the deadline.
  void review_targets(TimePoint now);

  /// Sends at most one round of each event, so that a first copy never waits for a bitmap.
  void handle_timer(const EventLog& events, const TableStore& tables, TimePoint now,
                    std::vector<OutgoingMessage>& messages);
  TimePoint get_deadline() const;
  /// Call after the node's time has jumped.
  void restart_timers(TimePoint now);

 private:
  struct Broadcast {
    EventRecord event;
    TimePoint start_at{};
    std::optional<std::int32_t> pre_fault_kw;
    std::size_t round = 0;
    /// The targets are computed once for each prefix that the detector learns.
    std::vector<EventRecord> target_prefix;
    std::optional<UnicastTargets> unicast_targets;
    std::vector<TargetBitmap> bitmaps;
    TimePoint review_at = no_deadline;

    /// Of the next round.
    TimePoint get_deadline() const;
  };

  void update_targets(Broadcast& broadcast, const EventLog& events, const EventPrefix& prefix,
                      const TableStore& tables) const;
  void send_round(Broadcast& broadcast, const EventLog& events, const TableStore& tables,
                  std::vector<OutgoingMessage>& messages) const;
  void send_changed_targets(Broadcast& broadcast, const EventLog& events, const TableStore& tables,
                            std::vector<OutgoingMessage>& messages) const;

  NodeId self_;
  bool has_multicast_ = true;
  std::vector<Broadcast> broadcasts_;
};

}  // namespace ras

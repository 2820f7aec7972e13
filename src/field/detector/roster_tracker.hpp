#pragma once

#include "field/detector/roster_coordinator.hpp"
#include "field/table_store.hpp"

namespace ras {

/// Keeps the roster of a detector's side while a majority of the controllers do not answer it. The
/// detector follows a coordinator that hears it, and otherwise becomes one.
class RosterTracker {
 public:
  /// layout must outlive this.
  RosterTracker(NodeId self, const SchemeLayout& layout, TimePoint now);

  /// Forgets the roster and every time. Call it after the node's time has jumped.
  void restart(TimePoint now);
  /// The controller has answered a time request, so the path works in both directions.
  void add_round_trip(std::uint32_t controller, TimePoint now);
  void handle_poll(NodeId sender, const RosterPoll& poll, TimePoint now,
                   std::vector<OutgoingMessage>& messages);
  void handle_reply(NodeId sender, const RosterReply& reply, TimePoint now) {
    coordinator_.add_reply(sender, reply, now);
  }
  /// See RosterCoordinator::handle_timer. With may_poll false, the detector only follows.
  void handle_timer(bool may_poll, TimePoint now, TimePoint latest_loss_at,
                    std::vector<OutgoingMessage>& messages);
  TimePoint get_deadline() const;

  /// The roster that a report of the contingency must name in place of a table; null if there is
  /// none. table is the usable one, or null.
  const RosterSummary* find_roster(ContingencyId contingency, const CachedTable* table,
                                   const EventLog& events, TimePoint time) const;

 private:
  /// From when the detector polls, unless a further round trip or poll arrives.
  TimePoint get_polling_start() const;
  /// Suspends the polling if the polls of several coordinators are waiting in queues.
  void record_late_poll(NodeId sender, TimePoint sent_at, TimePoint now);
  void adopt_summary(const std::optional<RosterSummary>& summary, TimePoint now);

  const NodeId self_;
  RosterCoordinator coordinator_;
  /// By controller.
  std::vector<TimePoint> round_trips_at_;
  /// From this time on, no majority has answered.
  TimePoint quorum_lost_at_{};
  /// Another coordinator serves this detector until then.
  TimePoint deferred_until_{};
  /// By coordinator: RosterPoll::sent_at of its latest poll.
  std::map<NodeId, TimePoint> polled_at_;
  struct LatePoll {
    TimePoint sent_at{};
    TimePoint received_at{};
  };
  /// By coordinator: its latest poll that took longer than a round allows for the reply.
  std::map<NodeId, LatePoll> late_polls_;
  bool is_polling_ = false;
  std::optional<RosterSummary> summary_;
  TimePoint summary_expires_at_{};
};

}  // namespace ras

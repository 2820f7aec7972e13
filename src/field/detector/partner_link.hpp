#pragma once

#include "field/detector/loss_detector.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Carries a detector's power readings to its partner, and takes those of the partner and the
/// controllers. See PowerComparison.
class PartnerLink {
 public:
  /// losses must outlive this.
  PartnerLink(NodeId self, LossDetector& losses) : self_(self), losses_(losses) {}

  /// Returns why the message was dropped, if it was.
  std::optional<DropCause> handle_readings(NodeId sender, const PowerReadings& message,
                                           Instant now);
  /// Sends the readings if they are due. With may_send false, only a partner that has sent some
  /// gets them: one of format level 0 would count them as malformed.
  void handle_timer(bool may_send, Instant now, std::vector<OutgoingMessage>& messages);
  /// On the monotonic clock.
  Duration get_deadline() const { return due_at_; }
  /// Call after the node's time has jumped, since the partner drops a message with a wrong date.
  void restart_timer() { sent_at_.reset(); }

 private:
  NodeId get_partner() const { return {Role::detector, self_.index ^ 1}; }

  NodeId self_;
  LossDetector& losses_;
  /// Monotonic. Absent if the next readings are due at once.
  std::optional<Duration> sent_at_;
  Duration due_at_ = Duration::max();
  std::optional<Duration> partner_heard_at_;
  /// PowerReadings::sent_at of the partner's latest message.
  TimePoint partner_sent_at_{};
};

}  // namespace ras

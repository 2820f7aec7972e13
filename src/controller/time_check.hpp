#pragma once

#include "protocol/node_clock.hpp"
#include "protocol/routing.hpp"

namespace ras {

/// Compares the time of a controller that has just started with the field's.
///
/// Field nodes follow the majority of the controllers, each when it next asks. A majority that
/// restarted on one wrong clock would therefore leave detectors and substations on different times,
/// and events would seem expired. So a controller tells nobody its time until its running peers
/// have confirmed it or this check has ended.
class TimeCheck {
 public:
  TimeCheck(std::uint32_t detector_count, std::uint32_t substation_count)
      : detector_count_(detector_count), node_count_(detector_count + substation_count) {}

  bool has_ended() const { return has_ended_; }
  void handle_reply(NodeId sender, const TimeReply& reply, Duration monotonic);
  /// Asks further field nodes, or ends the check and corrects clock if the field contradicts it.
  void advance(Duration monotonic, NodeClock& clock, std::vector<OutgoingMessage>& messages);

 private:
  struct Sample {
    OffsetBounds bounds;
    bool is_confirmed = false;
  };

  /// Returns false if the samples do not yet decide.
  bool try_decide(Duration monotonic, NodeClock& clock) const;
  void send_requests(Duration monotonic, TimePoint now, std::vector<OutgoingMessage>& messages);

  const std::uint32_t detector_count_;
  const std::uint32_t node_count_;
  std::map<NodeId, Sample> samples_;
  Duration first_reply_at_{};
  std::uint64_t request_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace ras

#pragma once

// What the parts of a Controller share. They read the state and append to the outbox.

#include <algorithm>
#include <utility>

#include "arming/estimation/telemetry_store.hpp"
#include "controller/computation.hpp"
#include "controller/feed_item.hpp"
#include "controller/peer_message.hpp"
#include "controller/report_intervals.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/upgrade/upgrade_status.hpp"
#include "raft/node.hpp"
#include "scheme/protocol/node_clock.hpp"
#include "scheme/protocol/routing.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// A substation that returns later than this needs a new restoration: the operator who ordered
/// the last one no longer expects its load.
inline constexpr Duration restoration_life = 120s;

struct Outbox {
  std::vector<OutgoingMessage> messages;
  std::vector<FeedContent> feed;
  /// Dropped unless this controller leads, so whoever proposes also retries.
  std::vector<LogCommand> proposals;
  std::vector<std::pair<raft::PeerId, PeerMessage>> peer_messages;
  std::vector<Computation> computations;
};

struct ControllerContext {
  std::uint32_t index = 0;
  /// The one in force. A part that keeps anything from it needs a call in Controller::adopt_model.
  const GridModel& model;
  const ReplicatedState& state;
  const TelemetryStore& telemetry;
  const raft::Status& consensus;
  const NodeClock& clock;
  Outbox& outbox;
  const ReportIntervals& report_intervals;
  /// Of the newest users file that this controller or a peer has read. Never null.
  std::shared_ptr<const AccountList> accounts = std::make_shared<const AccountList>();
  /// Never null.
  std::shared_ptr<const UpgradeStatus> upgrade = std::make_shared<const UpgradeStatus>();

  const History& get_history() const { return state.get_history(); }
  const PointRecord& get_feeder_point(FeederId feeder) const {
    return *telemetry.find_point({PointKind::feeder, feeder});
  }
  /// Whether telemetry that was measured at or after the time shows the breaker in the position.
  bool is_breaker_shown(FeederId feeder, bool is_closed, TimePoint since) const {
    const PointRecord& point = get_feeder_point(feeder);
    return point.is_closed == is_closed && point.position_at >= since && point.received_at >= since;
  }
  bool is_shown_open(FeederId feeder, TimePoint since) const {
    return is_breaker_shown(feeder, false, since);
  }
  bool is_shown_closed(FeederId feeder, TimePoint since) const {
    return is_breaker_shown(feeder, true, since);
  }
  /// Whether telemetry shows that the breaker has been closed at or after the time, however
  /// briefly.
  bool was_closed_since(FeederId feeder, TimePoint since) const {
    const PointRecord& point = get_feeder_point(feeder);
    return is_shown_closed(feeder, since) || std::min(point.reclosed_at, point.closed_at) >= since;
  }
  bool is_silent(SubstationId substation, TimePoint now) const {
    const TimePoint heard_at = telemetry.get_last_heard(substation);
    return heard_at < now - report_intervals.get_max_gap(substation, heard_at);
  }
  /// When the substation's telemetry last resumed after a gap that is not normal for it.
  TimePoint get_resumption_time(SubstationId substation) const {
    const TimePoint resumed_at = telemetry.get_resumption_time(substation);
    return report_intervals.is_slow(substation, telemetry.get_last_heard(substation))
               ? std::min(resumed_at, report_intervals.get_outage_end(substation))
               : resumed_at;
  }
  /// Silent but for repeats of its old samples, which do not show that it runs.
  bool is_unmeasured(SubstationId substation, TimePoint now) const {
    const TimePoint updated_at = telemetry.get_last_updated(substation);
    return updated_at < now - report_intervals.get_max_gap(substation, updated_at);
  }
};

/// Limits how often something happens. A correction of the clock never suspends it.
class RateLimit {
 public:
  explicit RateLimit(Duration interval) : interval_(interval) {}

  bool is_due(TimePoint now) const { return now >= last_at_ + interval_ || now < last_at_; }
  /// Returns whether the interval has passed, and if so starts the next one.
  bool try_acquire(TimePoint now) {
    if (!is_due(now)) {
      return false;
    }
    last_at_ = now;
    return true;
  }
  void restart(TimePoint now) { last_at_ = now; }
  void reset() { last_at_ = {}; }

 private:
  Duration interval_;
  TimePoint last_at_{};
};

}  // namespace ras

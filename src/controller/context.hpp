#pragma once

// What the parts of a Controller share. They read the state and append to the outbox.

#include <algorithm>
#include <utility>

#include "arming/estimation/telemetry_store.hpp"
#include "controller/computation.hpp"
#include "controller/feed_item.hpp"
#include "controller/peer_message.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/upgrade/upgrade_status.hpp"
#include "raft/node.hpp"
#include "scheme/protocol/node_clock.hpp"
#include "scheme/protocol/routing.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

struct StateEstimator;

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
  const StateEstimator& estimator;
  /// Of the newest users file that this controller or a peer has read. Never null.
  std::shared_ptr<const AccountList> accounts = std::make_shared<const AccountList>();
  /// Never null.
  std::shared_ptr<const UpgradeStatus> upgrade = std::make_shared<const UpgradeStatus>();
  /// The commands up to this FieldCommand::id precede the last time at which no controller ran.
  /// Their state has been read from disks that can be old. Absent until a leader has set it.
  std::optional<std::uint64_t> command_count_at_cold_start;

  const History& get_history() const { return state.get_history(); }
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

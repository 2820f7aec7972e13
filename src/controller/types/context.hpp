#pragma once

// What a component of the controller may use, apart from the components that it is given.
//
// Each struct in `uses` grants access to one shared object. A class lists those that it needs in
// its own `Context` type, and a function takes one of the aliases below. A context converts to any
// narrower one, so the compiler checks each list. It holds only references, and is stored by value.

#include <algorithm>
#include <concepts>
#include <utility>

#include "arming/estimation/telemetry_store.hpp"
#include "base/rate_limit.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/types/computation.hpp"
#include "controller/types/feed_item.hpp"
#include "controller/types/peer_message.hpp"
#include "controller/types/upgrade_status.hpp"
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

namespace uses {

struct State {
  const ReplicatedState& state;

  /// The one in force. A component that keeps anything from it needs a call in
  /// ModelScope::adopt_model.
  const GridModel& get_model() const { return state.get_model(); }
  const History& get_history() const { return state.get_history(); }
};

struct Estimator {
  const StateEstimator& estimator;
};

/// The samples themselves. Their interpretation belongs to the StateEstimator.
struct Telemetry {
  const TelemetryStore& telemetry;
};

struct Consensus {
  /// Of this controller.
  std::uint32_t index;
  const raft::Status& consensus;
};

struct Clock {
  const NodeClock& clock;
};

/// The only one that permits a write.
struct Output {
  Outbox& outbox;
};

struct Accounts {
  /// Of the newest users file that this controller or a peer has read. Never null.
  const std::shared_ptr<const AccountList>& accounts;
};

struct Upgrade {
  /// Never null.
  const std::shared_ptr<const UpgradeStatus>& upgrade;
};

struct ColdStart {
  /// The commands up to this FieldCommand::id precede the last time at which no controller ran.
  /// Their state has been read from disks that can be old. Absent until a leader has set it.
  const std::optional<std::uint64_t>& command_count_at_cold_start;
};

}  // namespace uses

template <typename... Grants>
struct ContextOf : Grants... {
  explicit ContextOf(Grants... grants) : Grants(grants)... {}
  /// Implicit, so that a caller passes its own context.
  template <typename... WiderGrants>
  requires(std::derived_from<ContextOf<WiderGrants...>, Grants>&&...)
      ContextOf(const ContextOf<WiderGrants...>& wider)
      : Grants(wider)... {}
};

using StateContext = ContextOf<uses::State>;
using EstimateContext = ContextOf<uses::State, uses::Estimator>;
using TelemetryContext = ContextOf<uses::State, uses::Estimator, uses::Telemetry>;

}  // namespace ras

#pragma once

#include "controller/commands/operator_service.hpp"
#include "controller/controller.hpp"
#include "sim/physics/grid_simulation.hpp"
#include "tests/fuzz/targets/sample_data.hpp"

namespace ras::fuzz {

/// A scheme of one controller with healthy telemetry, on virtual time. Acts as the daemon does.
/// After construction the time is sample_time, and a version is active.
class ControllerDriver : public OperatorService {
 public:
  ControllerDriver();

  /// Seals the message with the sender's key. Drops one that does not fit in a datagram.
  void deliver_message(NodeId sender, const Message& message);
  void advance_time(Duration duration);
  /// Advances far enough for a make-up, and for a table from whatever was received.
  void finish_run() { advance_time(2500ms); }

  /// A notice of contingency 0 at sample_time, and the confirmations of it and of one trip.
  std::vector<ReceivedMessage> make_event_messages() const;
  SnapshotContent take_snapshot() const { return controller_.get_state().take_snapshot(); }

  std::shared_ptr<const ControllerView> get_view() const override { return view_; }
  bool confirm_view(Duration /*timeout*/) override { return get_view()->status.is_current(); }
  const Feed& get_feed() const override { return feed_; }
  CommandResult execute_request(OperatorRequest request) override;

 private:
  void send_telemetry();
  void execute_output();

  Duration now_ = 6s;
  Duration telemetry_at_{};
  sim::GridSimulation grid_;
  Controller controller_;
  Feed feed_{1};
  std::shared_ptr<const ControllerView> view_;
  std::optional<CommandResult> answer_;
  Bytes datagram_;
};

}  // namespace ras::fuzz

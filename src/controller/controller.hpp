#pragma once

// One controller, as a state machine with no socket, clock, thread or file.
//
// The host calls any number of input functions, then take_output, and calls take_output again no
// later than get_deadline. Every `monotonic` is the host's monotonic clock.
//
// Reports depend on nothing but the notices, the confirmations and the telemetry, so they are on
// time without a leader, without a disk and during recovery. Everything that changes the field or
// is acknowledged (a table, an order, a trip record) goes through the replicated log first.

#include "controller/consensus_driver.hpp"
#include "controller/controller_parameters.hpp"

namespace ras {

class Controller {
 public:
  Controller(ControllerSetup setup, raft::StoredState stored, Duration monotonic, TimePoint wall);
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;

  /// Takes an authenticated message, Telemetry included. plane is 0 for A and 1 for B.
  void handle_message(const ReceivedMessage& received, std::size_t plane, Duration monotonic) {
    run_step("message", monotonic, [&] { router_.handle_message(received, plane, monotonic); });
  }
  /// The same for the samples of one Telemetry datagram.
  void handle_samples(NodeId sender, std::span<const PointSample> samples, Duration monotonic) {
    run_step("telemetry", monotonic, [&] { router_.handle_samples(sender, samples, monotonic); });
  }
  void handle_ems_report(const EmsReport& report, Duration monotonic) {
    run_step("telemetry", monotonic, [&] { router_.handle_ems_report(report, monotonic); });
  }
  /// For a caller that queues telemetry: it has passed on all that reached it before this time.
  void set_telemetry_complete_until(Duration monotonic) { telemetry_complete_until_ = monotonic; }
  void count_drops(DropCause cause, std::uint32_t count = 1) {
    components_.count_drops(cause, count);
  }
  void set_send_failure_count(std::uint64_t count) {
    components_.status.send_failure_count = count;
  }
  void handle_write_result(bool is_durable, Duration monotonic);
  void handle_archive_result(bool is_durable, Duration monotonic) {
    components_.archive_queue.handle_result(is_durable, monotonic);
  }
  /// Makes the longest computations end soon, so that the process can.
  void cancel_searches() { components_.scheduler.cancel_searches(); }
  void handle_computation_result(ComputationResult result, Duration monotonic);
  void submit_request(OperatorRequest request, Duration monotonic);
  void add_accounts(AccountList accounts) {
    components_.account_exchange.add_list(std::move(accounts));
  }
  /// Call about once a second.
  void observe_wall_clock(Duration monotonic, TimePoint wall);
  /// Call at the start, and after the keys behind ControllerSetup's signers have changed.
  /// model_revision is the one for which the host has every node's key and address.
  void set_provisioning(KeyRing keys, std::uint64_t model_revision) {
    model_scope_.set_provisioning(std::move(keys), model_revision);
  }

  ControllerOutput take_output(Duration monotonic);
  Duration get_deadline() const;

  /// Once is_read_confirmed, take_view shows everything that was committed before this call.
  raft::ReadId request_read() { return components_.raft_node.request_read(); }
  bool is_read_confirmed(raft::ReadId read) const {
    return components_.consensus.is_caught_up && components_.consensus.confirmed_read >= read;
  }
  TimePoint get_time(Duration monotonic) const { return components_.clock.get_time(monotonic); }
  const raft::Status& get_consensus_status() const { return components_.consensus; }
  /// The stored snapshot is useless. The host must move its store aside, and start on an empty one.
  bool has_undecodable_snapshot() const { return driver_.has_undecodable_snapshot(); }
  const ReplicatedState& get_state() const { return components_.state; }
  const TelemetryStore& get_telemetry() const { return components_.telemetry; }
  const OpeningReports& get_opening_reports() const { return components_.opening_reports; }
  /// Copies only what has changed since the last view.
  std::shared_ptr<const ControllerView> take_view(Duration monotonic) {
    return views_.take_view(monotonic);
  }

 private:
  void run_step(std::string_view name, Duration monotonic, const auto& step) {
    components_.computation_failures.run_step(name, monotonic, step);
  }
  bool is_busy() const;
  void run_report_tick(Duration monotonic);
  void run_fast_tick(Duration monotonic, ControllerOutput& output);
  void run_slow_tick(Duration monotonic, ControllerOutput& output);
  void submit_own_requests(Duration monotonic);
  /// Whether a table may be computed.
  bool has_good_inputs(TimePoint now) const;
  void request_time(Duration monotonic);

  ControllerComponents components_;
  AlarmCollector alarms_{components_};
  ViewBuilder views_{components_, alarms_};
  ModelScope model_scope_{components_, alarms_, views_};
  MessageRouter router_{components_, model_scope_, alarms_};
  ConsensusDriver driver_;

  std::size_t outstanding_computation_count_ = 0;
  std::optional<Duration> telemetry_complete_until_;
  Duration report_tick_at_{};
  Duration fast_tick_at_{};
  Duration slow_tick_at_{};
  RateLimit time_requests_{ControllerParameters::time_request_interval};
  std::uint64_t time_request_count_ = 0;
  bool was_armed_ = false;
};

}  // namespace ras

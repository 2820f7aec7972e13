#pragma once

// Three controllers on virtual time, with a simulated grid behind their telemetry. The test plays
// the detectors and the substations.

#include <gmock/gmock.h>

#include <set>

#include "controller/controller.hpp"
#include "controller/tracking/event_summary.hpp"
#include "field/detector/manual_sheds.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras {

/// A small generated grid, computed once.
std::shared_ptr<const GridModel> get_test_model();
TablePointer get_test_default_table();

/// What one controller has output since its start.
struct ControllerRecord {
  std::vector<std::pair<TimePoint, TargetReport>> reports;
  std::vector<AcknowledgedItem> acknowledged;
  std::size_t feed_gap_count = 0;
  /// Everything but the traffic between controllers.
  std::vector<OutgoingMessage> messages;
  std::vector<Milestone> milestones;
  std::map<std::string, CommandResult> answers;

  /// The latest status of each target of the event.
  std::map<FeederId, TargetStatus> get_statuses(const EventId& event) const;

  template <typename T>
  std::vector<T> get_messages() const {
    std::vector<T> matches;
    for (const OutgoingMessage& outgoing : messages) {
      if (const auto* const match = std::get_if<T>(&outgoing.message)) {
        matches.push_back(*match);
      }
    }
    return matches;
  }
};

class ControllerCluster : public testing::Test {
 protected:
  static constexpr std::uint32_t controller_count = 3;
  static constexpr Duration peer_delay = 10ms;

  struct Node {
    std::unique_ptr<Controller> controller;
    raft::StoredState disk;
    ControllerRecord record;
    bool is_cut_from_peers = false;
    bool is_cut_from_field = false;
    /// Their telemetry does not reach this controller.
    std::set<SubstationId> unheard_substations;
    /// The delay of its telemetry queue, as the daemon would report it.
    Duration telemetry_queue_delay{};
    bool is_disk_full = false;
    ExpiredBatches archive;
    bool is_archive_writable = true;
    /// Its computations never finish.
    bool is_starved = false;
    /// Those that it has not run because it was starved.
    std::vector<Computation> starved_computations;
  };

  ControllerCluster();

  void start_controller(std::uint32_t index, Duration clock_error = {});
  void run_for(Duration duration);
  /// Fails the test if the condition is still false after the timeout.
  void run_until(const std::function<bool()>& condition, Duration timeout = 10s);
  /// Runs until every running controller has an active version.
  void run_until_armed();

  TimePoint get_now() const { return start_time_ + monotonic_; }
  std::uint32_t get_leader() const;
  std::uint32_t get_follower() const { return (get_leader() + 1) % controller_count; }
  std::shared_ptr<const ControllerView> get_view(std::uint32_t index);
  const History& get_history() const;
  bool has_alarm(std::uint32_t index, std::string_view name);

  void send_to_controllers(NodeId sender, const Message& message);
  /// Delivers the substation's present measurements at once. It also happens every 250 ms.
  void send_telemetry(SubstationId substation);
  void send_detector_heartbeats(const TableId& table, std::uint32_t first_detector = 0);
  CommandResult execute(std::uint32_t index, OperatorCommand command, std::string request_id = "");

  /// The contingency whose entry in the active version has the most feeders, or the next ones.
  ContingencyId find_large_contingency(std::size_t rank = 0) const;
  /// Trips the element, and sends its detector's notice. Sets targets to the episode's entry.
  EventRecord trip_contingency(ContingencyId contingency, Duration hold = {},
                               std::optional<std::int32_t> power_kw = {});
  NodeId get_detector(const EventId& event) const;
  NodeId get_substation(FeederId feeder) const;
  void confirm_trip(const EventRecord& event, FeederId feeder,
                    TripOutcome outcome = TripOutcome::tripped);
  /// Opens and confirms every target but the excepted ones.
  void open_targets(const EventRecord& event, const std::set<FeederId>& excepted = {});
  /// The feeders in the orders that any controller has sent.
  std::set<FeederId> get_ordered_feeders(BreakerAction action) const;

  const GridModel& model = *get_test_model();
  std::array<Node, controller_count> nodes;
  /// Each is a sender and a recipient among the controllers.
  std::set<std::pair<std::uint32_t, std::uint32_t>> cut_links;
  std::function<bool(const Message&)> is_peer_message_lost = [](const Message&) { return false; };
  std::set<SubstationId> silent_substations;
  /// Changes each measurement before it is sent.
  std::function<void(PointSample&)> edit_sample = [](PointSample& /*sample*/) {};
  std::vector<FeederId> targets;
  /// Whether every detector reports the newest table every 250 ms.
  bool do_detectors_acknowledge = false;
  std::size_t snapshot_threshold_entries = 10'000;
  RetentionLimits retention;
  bool catches_step_errors = false;
  /// Called whenever a controller signs a table.
  std::function<void()> on_signing = [] {};
  TablePointer provisioned_default = get_test_default_table();
  /// If set, the controllers start with it, as after a second provisioning.
  std::shared_ptr<const GridModel> second_model;

 private:
  struct PeerDatagram {
    std::uint32_t recipient = 0;
    ReceivedMessage received;
  };

  void run_controller(std::uint32_t index);
  void route_message(std::uint32_t sender, OutgoingMessage outgoing);

  const TimePoint start_time_{1'800'000'000s};
  Duration monotonic_{};
  std::multimap<Duration, PeerDatagram> in_flight_;
  std::map<ContingencyId, std::uint32_t> sequences_;
  /// As a detector keeps them.
  ManualSheds manual_sheds_{controller_count};
  EventLog events_{[](TimePoint /*detected_at*/) { return TableId{}; }};
  std::uint64_t start_count_ = 0;
  std::uint64_t request_count_ = 0;

 protected:
  sim::GridSimulation grid{model, {}, start_time_};
};

}  // namespace ras

#pragma once

#include "field/detector/event_broadcaster.hpp"
#include "field/detector/event_stamper.hpp"
#include "field/detector/loss_detector.hpp"
#include "field/detector/manual_sheds.hpp"
#include "field/detector/partner_link.hpp"
#include "field/detector/report_journal.hpp"
#include "field/detector/roster_tracker.hpp"
#include "field/detector/unit_commands.hpp"
#include "field/field_node.hpp"
#include "scheme/protocol/fragment_relay.hpp"
#include "scheme/protocol/table_server.hpp"

namespace ras {

/// Turns relay signals into signed events, and relays tables to nodes that missed them.
class Detector final : public FieldNode {
 public:
  /// A real trip of a contingency in test mode also runs a test, numbered with this offset.
  static constexpr std::uint32_t test_mode_count_offset = 1'000'000'000;

  /// default_table is the ID of the provisioned local default. journal is the stored file, if any.
  Detector(NodeId self, SchemeLayout layout, std::vector<MonitoredElement> elements,
           const TableId& default_table, const ClockReading& clocks, ByteView journal = {});

  void handle_message(const ReceivedMessage& received, Duration monotonic) override;
  void handle_relay_message(const RelayMessage& message, Duration age, Duration monotonic) override;
  void handle_stop(Duration /*monotonic*/) override { journal_.handle_stop(actions_.writes); }
  void handle_write_result(StoredFile file, bool is_durable, Duration monotonic) override;

  void disable_multicast(double detector_link_mbit_s) override {
    FieldNode::disable_multicast(detector_link_mbit_s);
    table_server_ = TableServer(make_detector_repair_budget(detector_link_mbit_s));
    broadcaster_.disable_multicast();
    has_multicast_ = false;
  }
  std::optional<std::size_t> find_largest_entry_size() const override;

 private:
  /// A report that is not preferred still uses up its sequence.
  bool needs_notice(const EventNotice& notice) const override {
    return losses_.get_numbering().is_sequence_new(notice.event.id);
  }
  void process_notice(const EventNotice& notice, TimePoint now) override;
  bool process_message(const ReceivedMessage& received, TimePoint now) override;
  void complete_heartbeat(Heartbeat& heartbeat) override;
  void process_table(const TableDecoding& decoding, TimePoint now) override;
  void process_timer(TimePoint now) override;
  TimePoint get_role_deadline() const override;
  void restart_role_timers(TimePoint now) override {
    broadcaster_.restart_timers(now);
    partner_link_.restart_timer();
    rosters_.restart(now);
    journal_.get_file_state().restart_timer(now);
  }
  void discard_tables() override {
    FieldNode::discard_tables();
    table_server_.discard_versions();
  }

  void queue_detections(std::span<const Detection> detections);
  void send_reports(TimePoint now);
  void send_power_readings(Instant now);
  void poll_field_nodes(TimePoint now);
  void report_event(const Detection& detection, TimePoint now);
  /// A substation that has missed an urgent table expects none yet, and takes a bitmap for it only
  /// with the proof that it exists.
  void relay_certificate(const TableId& table, TimePoint now);
  void start_test(const TestOrder& order, TimePoint now);

  LossDetector losses_;
  PartnerLink partner_link_{self_, losses_};
  /// Any table has had power for these. A snapshot from just after a supply's loss has none.
  std::set<ContingencyId> known_supplies_;
  /// Each with its monotonic time. They wait until the time is checked: a report with a wrong date
  /// counts as a second loss beside the partner's, and a replay at that date would trip.
  std::vector<std::pair<Detection, Duration>> unreported_;
  /// Monotonic.
  Duration frequency_due_at_{};
  EventStamper stamper_{self_.index};
  ManualSheds manual_sheds_{layout_.controller_count};
  UnitCommands unit_commands_;
  EventBroadcaster broadcaster_;
  DefaultStamper default_stamper_;
  RosterTracker rosters_{self_, layout_, clock_.get_start_time()};
  ReportJournal journal_{confirmations_, default_stamper_};
  TableServer table_server_{detector_repair_budget};
  FragmentForwarder forwarder_{self_};
  /// The tests that have been started, with their detection times.
  std::map<EventId, TimePoint> tests_;
  bool has_multicast_ = true;
};

}  // namespace ras

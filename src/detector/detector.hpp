#pragma once

#include "detector/event_broadcaster.hpp"
#include "detector/event_stamper.hpp"
#include "field/field_node.hpp"
#include "protocol/table_server.hpp"

namespace ras {

/// Turns relay signals into pinned events, and relays tables to nodes that missed them.
class Detector final : public FieldNode {
 public:
  /// A real trip of a contingency in test mode also runs a test, numbered with this offset.
  static constexpr std::uint32_t test_mode_count_offset = 1'000'000'000;

  /// default_table is the ID of the provisioned local default.
  Detector(NodeId self, SchemeLayout layout, const TableId& default_table,
           const ClockReading& clocks);

  /// From this call on, each notice has an OutgoingMessage::unicast_round.
  void disable_multicast() { broadcaster_.disable_multicast(); }

 private:
  struct Relay {
    SignalQualifier qualifier;
    TimePoint forwarded_at{};
  };

  void process_notice(const EventNotice& notice, TimePoint now) override;
  bool process_message(const ReceivedMessage& received, TimePoint now) override;
  void process_samples(std::span<const PointSample> samples, TimePoint received_at,
                       TimePoint now) override;
  void process_table(const TableImage& image, std::vector<TableFragment> fragments,
                     TimePoint now) override;
  void process_timer(TimePoint now) override;
  TimePoint get_role_deadline() const override { return broadcaster_.get_deadline(); }
  void restart_role_timers(TimePoint now) override { broadcaster_.restart_timers(now); }

  void report_event(const Detection& detection, TimePoint now);
  void start_test(const TestOrder& order, TimePoint now);

  std::map<ContingencyId, Relay> relays_;
  EventStamper stamper_;
  EventBroadcaster broadcaster_;
  TableServer table_server_;
  /// The tests that have been started, with their detection times.
  std::map<EventId, TimePoint> tests_;
};

}  // namespace ras

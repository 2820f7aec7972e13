#pragma once

#include "scheme/protocol/routing.hpp"

namespace ras {

/// Events, trips and statements that no controller has acknowledged yet. They are resent with
/// backoff.
class ConfirmationQueue {
 public:
  struct Item {
    std::optional<EventRecord> event;
    std::optional<TripRecord> trip;
    /// It comes from the journal, so this run's clock did not date it.
    bool is_restored = false;
    /// Present only without event and trip.
    std::optional<Statement> statement;
    /// It has been sent since the last retry began.
    bool is_sent = false;

    RAS_FIELDS(event, trip, statement)
    bool is_unit_opening() const;
  };

  /// Replaces an earlier record of the same event.
  void add_event(const EventRecord& event, TimePoint send_at);
  /// Replaces an earlier outcome of the same command. event is the record that the trip names.
  /// is_restored is as in Item.
  void add_trip(const TripRecord& trip, const std::optional<EventRecord>& event, TimePoint send_at,
                bool is_restored = false);
  /// Removes the command's record from the queue, and from messages that have not been sent yet.
  void cancel_trip(const BreakerCommand& command, std::span<OutgoingMessage> messages);
  void add_statement(Statement statement, TimePoint send_at);
  void erase_statements();
  void restore_item(const Item& item, TimePoint send_at);
  void handle_acknowledgement(const Acknowledgement& acknowledgement);

  /// Statements wait until level is level_1, and a unit's opening until level_2.
  void handle_timer(TimePoint now, FormatLevel level, std::vector<OutgoingMessage>& messages);
  TimePoint get_deadline() const { return items_.empty() ? no_deadline : send_at_; }
  void restart_timer(TimePoint now) { send_at_ = now; }
  /// Call after the node's time has stepped by more than max_dating_error.
  void shift_times(Duration step);

  /// Whether a trip of the point's actuator is not acknowledged.
  bool has_trip(PointId point) const;
  const std::vector<Item>& get_items() const { return items_; }
  /// Increases whenever the items change.
  std::uint64_t get_revision() const { return revision_; }

 private:
  void send_statements(TimePoint now, FormatLevel level,
                       std::vector<OutgoingMessage>& messages) const;
  void add_item(const Item& item, TimePoint send_at);

  std::vector<Item> items_;
  TimePoint send_at_ = no_deadline;
  std::uint32_t send_count_ = 0;
  std::uint64_t revision_ = 0;
};

}  // namespace ras

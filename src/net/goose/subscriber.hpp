#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/message_order.hpp"
#include "net/goose/station_drops.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras::goose {

/// The state machine of one subscription. It does no I/O, and allocates only when built.
///
/// One lost message never invalidates the samples, so it restarts no timer that they feed. While a
/// publisher's intervals grow, the next message but one comes after the time-to-live. It does come
/// within the longest time-to-live that the publisher uses, which is therefore the timeout.
class Subscriber {
 public:
  struct Result {
    /// Empty if nothing is to be reported. A dropped message can invalidate the last samples.
    std::span<const PointSample> samples;
    std::optional<StationDrop> drop;
    /// It states its own time-to-live, so an expiry produces none.
    RelayMessage relay_message;
    bool has_missed_state = false;
  };

  Subscriber(Subscription subscription, TimePoint now);

  /// Handles a message whose gocbRef is the subscription's. members is scratch space.
  Result handle_message(const Pdu& pdu, TimePoint received_at, std::vector<Member>& members);

  const std::string& get_reference() const { return subscription_.block.reference; }
  TimePoint get_deadline() const;
  /// Returns the last samples, marked invalid, if the subscription has just timed out.
  std::span<const PointSample> handle_timer(TimePoint now);
  /// Follows a step of the clock.
  void shift_deadline(Duration step);

  /// Whether the samples were invalidated, by a timeout or a changed layout, and not replaced.
  bool is_expired() const { return is_expired_; }
  bool has_message() const { return order_.get_expiry().has_value(); }
  ReplayWindow& get_replay_window() { return order_.get_replay_window(); }
  bool has_point(PointId point) const;
  std::span<const PointSample> get_samples() const { return samples_; }
  /// Whether a member of Subscription::command_statuses is false in the last message.
  bool is_rejecting_commands() const { return rejecting_since_.has_value(); }
  /// The same, for longer than a device needs to notice that this node has started.
  bool has_lasting_rejection() const { return has_lasting_rejection_; }

 private:
  bool matches_layout(const Pdu& pdu, std::span<const Member> members) const;
  /// Returns false if a member has the wrong type.
  bool read_relays(std::span<const Member> members);
  void read_command_statuses(std::span<const Member> members, TimePoint received_at);
  /// Returns how long the message's content stays valid.
  Duration extend_time_to_live(Duration time_to_live);
  RelayMessage invalidate_readings(Duration time_to_live);
  std::span<const PointSample> invalidate_samples();

  Subscription subscription_;
  std::vector<PointSample> samples_;
  std::vector<RelayReading> readings_;
  MessageOrder order_;
  TimePoint expires_at_;
  /// Since the subscription last timed out.
  Duration longest_time_to_live_{};
  std::optional<TimePoint> rejecting_since_;
  bool has_lasting_rejection_ = false;
  bool is_expired_ = false;
};

}  // namespace ras::goose

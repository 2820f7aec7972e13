#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/message_order.hpp"
#include "net/goose/station_drops.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras::goose {

/// A publisher that has not been heard this long after the start is reported as expired.
inline constexpr Duration first_message_timeout = 10s;

/// The state machine of one subscription. It does no I/O, and allocates only when built.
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

  TimePoint get_deadline() const;
  /// Returns the last samples, marked invalid, if the time-to-live has just expired.
  std::span<const PointSample> handle_timer(TimePoint now);
  /// Follows a step of the clock.
  void shift_deadline(Duration step);

  /// Whether the samples were invalidated, by a timeout or a changed layout, and not replaced.
  bool is_expired() const { return is_expired_; }
  bool has_point(PointId point) const;

 private:
  bool matches_layout(const Pdu& pdu, std::span<const Member> members) const;
  /// Returns false if a member has the wrong type.
  bool read_relays(std::span<const Member> members);
  RelayMessage invalidate_readings(Duration time_to_live);
  std::span<const PointSample> invalidate_samples();

  Subscription subscription_;
  std::vector<PointSample> samples_;
  std::vector<RelayReading> readings_;
  MessageOrder order_;
  TimePoint first_message_deadline_;
  bool is_expired_ = false;
};

}  // namespace ras::goose

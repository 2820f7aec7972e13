#pragma once

#include "net/goose/replay_window.hpp"

namespace ras::goose {

/// Decides which messages of one control block are newer than all that were accepted.
///
/// A message is newer if it repeats the current state with a later sqNum, or if its state changed
/// later (t), whatever its stNum: a lower stNum with a later t can only be a rollover or a restart
/// of the publisher. A slightly higher stNum is newer whatever its t, since the publisher's clock
/// can step back. Once the time-to-live has expired, as after a restart with a reset clock, any
/// other message is newer too. One that the ReplayWindow contains never is.
class MessageOrder {
 public:
  bool is_newer(const Pdu& pdu, TimePoint received_at) const;
  /// Whether a newer message shows that every message of some state was lost.
  bool has_missed_state(const Pdu& pdu) const;
  /// How long ago the state of a newer message can have begun, judged without the publisher's
  /// clock: 0 for the first message of the next state, else since the last accepted message.
  Duration get_max_change_age(const Pdu& pdu, TimePoint received_at) const;
  /// See RelayMessage::change_age. Call it before accept.
  /// opened_at is the time of the change by the input's own timestamp, on the publisher's clock.
  Duration estimate_change_age(const Pdu& pdu, TimePoint received_at,
                               std::optional<TimePoint> opened_at = std::nullopt) const;
  void accept(const Pdu& pdu, TimePoint received_at);

  /// When the time-to-live of the last accepted message expires; absent before the first.
  std::optional<TimePoint> get_expiry() const { return expires_at_; }
  ReplayWindow& get_replay_window() { return replay_window_; }
  /// Follows a step of the receiver's clock.
  void shift_expiry(Duration step);

 private:
  ReplayWindow replay_window_;
  TimePoint changed_at_{};
  /// When the first message with changed_at_ arrived.
  TimePoint state_received_at_{};
  TimePoint accepted_at_{};
  std::uint32_t state_number_ = 0;
  std::uint32_t sequence_number_ = 0;
  std::optional<TimePoint> expires_at_;
};

}  // namespace ras::goose

#pragma once

#include <memory>
#include <span>

#include "net/goose/station_drops.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras {

/// The samples of one accepted message, or of one subscription whose time-to-live has expired.
struct StationMessage {
  std::span<const PointSample> samples;
  /// Time since the kernel received the message; 0 for an expiry.
  Duration age{};
  RelayMessage relay_message;
  /// The state before this one was not received, so a breaker can have moved twice unseen.
  bool has_missed_state = false;
};

/// A detector's or substation's connection to the equipment at its site.
///
/// Not thread-safe. No call blocks or allocates. Returned spans are valid until the next call of
/// receive or handle_timers, so publish may be called while iterating over them.
class StationLan {
 public:
  /// Opens the socket; throws std::system_error. The first handle_timers publishes "no command".
  /// With is_restart, stNum starts above that of any earlier run, instead of at 1.
  StationLan(const StationLanConfig& config, TimePoint now, bool is_restart = false);
  ~StationLan();

  /// Poll for input, level-triggered.
  int get_descriptor() const;
  /// Unless it is -1, call handle_network_changes when it is readable. That call allocates.
  int get_change_descriptor() const;
  void handle_network_changes();

  /// Reads a bounded batch. A retransmission of an unchanged state is returned too, with its
  /// original measured_at.
  std::span<const StationMessage> receive(TimePoint now);

  /// Sends the commands at once, in one message for each publication that they change, and
  /// retransmits them until they expire. A command replaces the previous one for its actuator.
  void publish(std::span<const BreakerCommand> commands, TimePoint now);

  /// Whether a command of the last publish has left the host, and its bay is heard on the LAN and
  /// does not report that it rejects commands.
  bool is_delivered(const BreakerCommand& command) const;
  /// Whether a command is still to be withdrawn.
  bool has_command() const;

  /// When handle_timers is next due. Any other call can change it.
  TimePoint get_deadline() const;
  /// Retransmits, and withdraws expired commands. Returns the last samples, marked invalid, of each
  /// subscription that has just timed out, or that was not heard after the start.
  std::span<const StationMessage> handle_timers(TimePoint now);

  /// Whether any subscription has timed out: an alarm.
  bool has_expired_subscription() const;
  /// Whether some Subscription::command_statuses member has stayed false: an alarm.
  bool has_rejecting_bay() const;
  /// Whether every transmission has failed for longer than address resolution takes: an alarm.
  bool has_send_failure() const;
  const StationDropCounts& get_drop_counts() const;

  /// What has been accepted from each control block. These two calls allocate.
  Bytes encode_replay_windows() const;
  /// Call it before the first receive. Returns false, and changes nothing, for malformed bytes.
  bool restore_replay_windows(ByteView encoded);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ras

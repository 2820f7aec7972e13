#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/pdu.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras::goose {

/// stNum and sqNum roll over to 1: 0 is reserved for the first message of a state.
constexpr std::uint32_t increment_counter(std::uint32_t counter) {
  return counter == UINT32_MAX ? 1 : counter + 1;
}

/// The state machine of one GOOSE control block. It does no I/O, and allocates only when built.
class Publisher {
 public:
  struct Options {
    /// After a change, the interval starts at min_interval and quadruples up to max_interval.
    Duration min_interval{};
    Duration max_interval{};
    bool is_simulated = false;
  };

  Publisher(ControlBlock block, std::size_t member_count, Options options);

  /// Starts a new state, whose first message is due at once.
  void set_state(std::span<const Member> members, TimePoint now);

  /// The next message is followed by another after min_interval.
  void restart_backoff() { interval_ = options_.min_interval; }

  /// As a restart of the device does: the next state follows last_state_number.
  void reset_counters(std::uint32_t last_state_number = 0) { state_number_ = last_state_number; }

  /// When the next message is due; no_deadline before the first state.
  TimePoint get_deadline() const { return deadline_; }
  /// Returns the next message and schedules the one after. Valid until the next set_state.
  Pdu emit_message(TimePoint now);

  /// Follows a step of the clock.
  void shift_deadline(Duration step);

 private:
  ControlBlock block_;
  Options options_;
  Bytes data_;
  std::uint32_t entry_count_ = 0;
  TimePoint changed_at_{};
  std::uint32_t state_number_ = 0;
  std::uint32_t sequence_number_ = 0;
  Duration interval_{};
  TimePoint deadline_ = no_deadline;
};

}  // namespace ras::goose

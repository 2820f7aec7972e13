#pragma once

#include "net/transport/wan.hpp"

namespace ras {

/// While a table arrives, reads the control class at intervals, and not for each datagram. Its
/// fragments would otherwise be most of a node's wake-ups. Times are monotonic.
class ControlPoller {
 public:
  static constexpr Duration interval = 10ms;

  /// The loop watches the class already, with an equivalent handler.
  ControlPoller(const Wan& wan, EventLoop& loop, Wan::DatagramHandler handler)
      : wan_(wan), loop_(loop), handler_(std::move(handler)) {}

  void observe_fragment(Duration now);
  /// A time reply that waited would widen the bound on the clock's error.
  void observe_time_request(Duration now);
  /// Returns to the loop's watch once an interval has had no fragment.
  void handle_timer(Duration now);
  Duration get_deadline() const { return poll_at_.value_or(Duration::max()); }

 private:
  void stop_polling();

  const Wan& wan_;
  EventLoop& loop_;
  Wan::DatagramHandler handler_;
  ReceiveBatch batch_ = Wan::make_batch(TrafficClass::control);
  /// Present while the loop's watch is paused.
  std::optional<Duration> poll_at_;
  bool has_new_fragment_ = false;
  Duration replies_expected_until_{};
};

}  // namespace ras

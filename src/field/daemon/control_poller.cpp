#include "field/daemon/control_poller.hpp"

namespace ras {

void ControlPoller::observe_fragment(Duration now) {
  has_new_fragment_ = true;
  if (!poll_at_ && now >= replies_expected_until_) {
    wan_.set_paused(loop_, TrafficClass::control, true);
    poll_at_ = now + interval;
  }
}

void ControlPoller::observe_time_request(Duration now) {
  replies_expected_until_ = now + timing::round_trip;
  stop_polling();
}

void ControlPoller::handle_timer(Duration now) {
  if (now < get_deadline()) {
    return;
  }
  has_new_fragment_ = false;
  const std::size_t count = wan_.poll(TrafficClass::control, batch_, handler_);
  if (!has_new_fragment_) {
    stop_polling();
  } else if (poll_at_) {
    // A socket may have more, which is read after any queued protection datagram.
    poll_at_ = count >= ReceiveBatch::default_buffer_count ? now : now + interval;
  }
}

void ControlPoller::stop_polling() {
  if (poll_at_) {
    poll_at_.reset();
    wan_.set_paused(loop_, TrafficClass::control, false);
  }
}

}  // namespace ras

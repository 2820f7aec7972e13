#include "field/detector/input_history.hpp"

#include "field/detector/detector_parameters.hpp"

namespace ras {

void InputHistory::add_reading(Level level, Duration received_at, Duration time_to_live) {
  // After an expiry the level is invalid, so a change at an unknown time is no drop.
  if (level != get_level(received_at)) {
    high_until_ = is_high(received_at) ? received_at : high_until_;
    qualified_until_ = is_qualified(received_at) ? received_at : qualified_until_;
    changed_at_ = received_at;
  }
  level_ = level;
  // Many relays allow twice their next interval, which one lost frame exceeds while intervals grow.
  expires_at_ = received_at + time_to_live + DetectorParameters::coincidence_window;
}

bool InputHistory::was_high(Duration now) const {
  return is_qualified(now) ||
         (qualified_until_ && now - *qualified_until_ <= DetectorParameters::coincidence_window);
}

bool InputHistory::was_briefly_high(Duration now) const {
  return is_high(now) ||
         (high_until_ && now - *high_until_ <= DetectorParameters::coincidence_window);
}

bool InputHistory::is_qualified(Duration now) const {
  return is_high(now) && now - changed_at_ >= qualification_time_;
}

}  // namespace ras

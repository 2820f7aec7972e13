#pragma once

#include <optional>

#include "base/time.hpp"

namespace ras {

/// The recent past of one relay input. Times are kernel receive times on the monotonic clock.
class InputHistory {
 public:
  /// high is the level of an element in service: closed, carrying power, or not signalled.
  enum class Level : std::uint8_t { invalid, low, intermediate, high };

  /// A high level counts once it has lasted for qualification_time.
  explicit InputHistory(Duration qualification_time) : qualification_time_(qualification_time) {}

  void add_reading(Level level, Duration received_at, Duration time_to_live);
  /// Treats the present high level as having lasted for the qualification time.
  void skip_qualification() { changed_at_ -= qualification_time_; }

  /// invalid before the first reading, and from a coincidence window after the time-to-live.
  Level get_level(Duration now) const { return is_expired(now) ? Level::invalid : level_; }
  bool is_valid(Duration now) const { return get_level(now) != Level::invalid; }
  bool is_high(Duration now) const { return get_level(now) == Level::high; }
  bool is_low(Duration now) const { return get_level(now) == Level::low; }
  bool has_reading() const { return expires_at_.has_value(); }
  bool is_expired(Duration now) const { return !expires_at_ || now > *expires_at_; }
  Duration get_change_time() const { return changed_at_; }

  /// Whether a qualified high level lasts, or ended within the coincidence window.
  bool was_high(Duration now) const;
  /// The same for a high level of any duration.
  bool was_briefly_high(Duration now) const;
  bool was_ever_high() const { return high_until_ || level_ == Level::high; }
  bool has_dropped(Duration now) const { return is_low(now) && was_high(now); }

 private:
  bool is_qualified(Duration now) const;

  Duration qualification_time_;
  Level level_ = Level::invalid;
  Duration changed_at_{};
  std::optional<Duration> expires_at_;
  /// When the last high level ended, and the last qualified one.
  std::optional<Duration> high_until_;
  std::optional<Duration> qualified_until_;
};

}  // namespace ras

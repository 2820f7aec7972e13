#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace ras {

/// Schedules the rewriting of one file: one write at a time, and a retry after a failure.
class FileState {
 public:
  void mark_changed(TimePoint write_at) { write_at_ = std::min(write_at_, write_at); }
  TimePoint get_deadline() const { return is_writing_ ? no_deadline : write_at_; }
  bool has_failed() const { return has_failed_; }

  /// Returns whether the caller must write the file now.
  bool start_write(TimePoint now) {
    if (now < get_deadline()) {
      return false;
    }
    is_writing_ = true;
    write_at_ = no_deadline;
    return true;
  }

  void finish_write(bool is_durable, TimePoint now) {
    is_writing_ = false;
    has_failed_ = !is_durable;
    if (has_failed_) {
      write_at_ = now + retry_interval;
    }
  }

  /// Call after the node's time has jumped.
  void restart_timer(TimePoint now) { write_at_ = write_at_ == no_deadline ? no_deadline : now; }

 private:
  static constexpr Duration retry_interval = 500ms;

  TimePoint write_at_ = no_deadline;
  bool is_writing_ = false;
  bool has_failed_ = false;
};

}  // namespace ras

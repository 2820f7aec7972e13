#pragma once

#include <algorithm>

#include "field/field_node_parameters.hpp"

namespace ras {

/// Schedules the rewriting of one file: one write at a time, and a retry after a failure.
class FileState {
 public:
  void mark_changed(TimePoint write_at) { write_at_ = std::min(write_at_, write_at); }
  /// For a change that every node makes at once, and that a restart takes from a table if there is
  /// one. While the node has a table, the write waits for its slot, so that nodes which share
  /// storage do not stall it.
  void mark_common_change(TimePoint earliest) {
    common_write_at_ = std::min(common_write_at_, earliest);
  }
  /// Whether the node has a table within its life.
  void set_has_table(bool has_table) { has_table_ = has_table; }
  /// Until this call, and in a small scheme, mark_common_change does not wait.
  void assign_slot(std::uint32_t index, std::uint32_t role_count, std::uint32_t node_count) {
    slot_period_ = node_count < min_slotted_node_count
                       ? Duration{}
                       : std::min(FieldNodeParameters::max_write_slot_period,
                                  node_count * FieldNodeParameters::write_slot_length);
    slot_phase_ = slot_period_ * index / std::max(role_count, 1U);
  }
  TimePoint get_deadline() const {
    return is_writing_ ? no_deadline : std::min(write_at_, get_slot_time());
  }
  bool has_failed() const { return has_failed_; }

  /// Returns whether the caller must write the file now.
  bool start_write(TimePoint now) {
    if (now < get_deadline()) {
      return false;
    }
    is_writing_ = true;
    write_at_ = common_write_at_ = no_deadline;
    return true;
  }

  void finish_write(bool is_durable, TimePoint now) {
    is_writing_ = false;
    has_failed_ = !is_durable;
    if (has_failed_) {
      write_at_ = now + FieldNodeParameters::write_retry_interval;
    }
  }

  /// Call after the node's time has jumped.
  void restart_timer(TimePoint now) {
    if (std::min(write_at_, common_write_at_) != no_deadline) {
      write_at_ = now;
    }
  }

 private:
  static constexpr std::uint32_t min_slotted_node_count = 500;

  TimePoint get_slot_time() const {
    if (common_write_at_ == no_deadline || slot_period_ == Duration{} || !has_table_) {
      return common_write_at_;
    }
    return common_write_at_ + slot_period_ -
           (common_write_at_.time_since_epoch() + slot_phase_) % slot_period_;
  }

  TimePoint write_at_ = no_deadline;
  TimePoint common_write_at_ = no_deadline;
  Duration slot_period_{};
  Duration slot_phase_{};
  bool has_table_ = false;
  bool is_writing_ = false;
  bool has_failed_ = false;
};

}  // namespace ras

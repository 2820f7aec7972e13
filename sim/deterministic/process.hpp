#pragma once

#include "protocol/node_clock.hpp"
#include "sim/deterministic/network.hpp"
#include "sim/deterministic/scheduler.hpp"

namespace ras::sim::deterministic {

enum class DiskContent : std::uint8_t { intact, old, empty };

/// A daemon's shell and its host: life cycle, clocks, timer and disk. A subclass holds the
/// production state machine.
class Process {
 public:
  Process(World& world, NodeId id);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  NodeId get_id() const { return id_; }
  bool is_running() const { return is_running_; }
  bool is_active() const { return is_running_ && !is_paused_; }

  /// No effect on a running process.
  void start(DiskContent disk = DiskContent::intact);
  /// Each write in progress is lost or complete, at random: the stores replace content atomically.
  void kill();
  void set_paused(bool is_paused);
  /// Steps the wall clock to true time plus the error.
  void set_wall_clock_error(Duration error);
  void set_sync_time(Duration time) { sync_time_ = time; }
  /// No write that starts within the duration completes before its end.
  void stall_disk(Duration duration);
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }
  /// Copies the disk, for DiskContent::old.
  virtual void back_up_disk() = 0;

  void receive_message(const SharedMessage& message, std::size_t plane);

  static constexpr Duration normal_sync_time = 3ms;

 protected:
  virtual void start_program(DiskContent disk) = 0;
  virtual void stop_program() = 0;
  virtual void handle_message(const ReceivedMessage& message, std::size_t plane) = 0;
  virtual void handle_timer() = 0;
  /// On the monotonic clock.
  virtual Duration get_deadline() const = 0;
  virtual TimePoint get_program_time() const = 0;

  Duration read_monotonic() const;
  ClockReading read_clocks() const;
  /// Runs an input from this host now, or on resumption. It is dropped if the process is down.
  void run_local_input(Action input);
  /// As run_local_input after the delay, unless the process is killed first.
  void schedule_local_input(Duration delay, Action input);
  /// Starts a write. apply_write changes the disk, and handle_result tells the program.
  void start_write(Action apply_write, std::function<void(bool)> handle_result);
  /// Call after each input.
  void update_timer();

  World& world_;
  const NodeId id_;
  NodeTrace& trace_;

 private:
  void run_timer();
  void record_clock_quality();

  bool is_running_ = false;
  bool is_paused_ = false;
  std::uint32_t start_count_ = 0;
  std::vector<Action> deferred_local_inputs_;
  std::vector<std::pair<SharedMessage, std::size_t>> deferred_messages_;
  TimePoint timer_at_ = no_deadline;

  const Duration monotonic_offset_;
  /// The error of a healthy clock.
  const Duration wall_clock_bias_;
  Duration wall_clock_error_{};
  /// The wall clock's error at the start, until the program's time is exact.
  Duration start_clock_error_{};
  ClockQuality clock_quality_ = ClockQuality::wrong;

  Duration sync_time_ = normal_sync_time;
  bool is_disk_full_ = false;
  TimePoint disk_idle_at_{};
  /// The effects of the writes in progress, oldest first.
  std::vector<Action> pending_writes_;
};

}  // namespace ras::sim::deterministic

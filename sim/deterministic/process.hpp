#pragma once

#include "scheme/protocol/node_clock.hpp"
#include "sim/deterministic/network.hpp"
#include "sim/deterministic/scheduler.hpp"
#include "sim/scenario/step.hpp"

namespace ras::sim::deterministic {

using DiskContent = action::Restart::Disk;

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

  /// No write that starts within the duration completes before its end.
  void stall_disk(Duration duration);

  void apply(const action::Kill& /*kill*/) { kill(); }
  void apply(const action::PowerLoss& /*power_loss*/) { kill(); }
  void apply(const action::Restart& restart);
  void apply(const action::Pause& /*pause*/) { set_paused(true); }
  void apply(const action::Resume& /*resume*/) { set_paused(false); }
  /// Only slows the computations. The player adds the stalls.
  void apply(const action::Starve& starve);
  void apply(const action::SkewClock& skew) { wall_clock_error_ = skew.offset; }
  void apply(const action::ScaleInputs& inputs) { input_scale_ = inputs.scale; }
  void apply(const action::SlowDisk& slow_disk) { sync_time_ = slow_disk.sync_time; }
  void apply(const action::FillDisk& /*fill_disk*/) { is_disk_full_ = true; }
  void apply(const action::Heal& heal);
  void apply(const action::SnapshotDisk& /*snapshot*/) { back_up_disk(); }

  void receive_message(const SharedMessage& message, std::size_t plane);

 protected:
  double get_input_scale() const { return input_scale_; }
  /// Copies the disk, for DiskContent::old.
  virtual void back_up_disk() = 0;
  virtual void start_program(DiskContent disk) = 0;
  virtual void stop_program() = 0;
  virtual void handle_message(const ReceivedMessage& message, std::size_t plane) = 0;
  virtual void handle_timer() = 0;
  /// On the monotonic clock.
  virtual Duration get_deadline() const = 0;

  Duration read_monotonic() const;
  ClockReading read_clocks() const;
  /// Runs an input from this host now, or on resumption. It is dropped if the process is down.
  void run_local_input(Action input);
  /// As run_local_input after the delay, unless the process is killed first.
  void schedule_local_input(Duration delay, Action input);
  /// How long a computation that starts now takes, if it takes normal_time on an idle host.
  Duration scale_computation_time(Duration normal_time) const;
  /// Starts a write. apply_write changes the disk, and handle_result tells the program.
  void start_write(Action apply_write, std::function<void(bool)> handle_result);
  /// Call after each input.
  void update_timer();
  void record_alarm(std::string_view name, bool is_active, const std::string& subject = "",
                    const std::string& detail = "");

  World& world_;
  const NodeId id_;

 private:
  static constexpr Duration normal_sync_time = 3ms;

  void set_paused(bool is_paused);
  void run_timer();

  bool is_running_ = false;
  bool is_paused_ = false;
  std::uint32_t start_count_ = 0;
  std::vector<Action> deferred_local_inputs_;
  /// Each with its plane and its time of arrival.
  std::vector<std::tuple<SharedMessage, std::size_t, TimePoint>> deferred_messages_;
  TimePoint timer_at_ = no_deadline;
  /// By name and subject. They end with the process.
  std::set<std::pair<std::string, std::string>> active_alarms_;

  const Duration monotonic_offset_;
  /// The error of a healthy clock.
  const Duration wall_clock_bias_;
  double input_scale_ = 1;
  Duration wall_clock_error_{};

  double slowdown_ = 1;
  TimePoint starved_until_{};

  Duration sync_time_ = normal_sync_time;
  bool is_disk_full_ = false;
  TimePoint disk_idle_at_{};
  /// The effects of the writes in progress, oldest first.
  std::vector<Action> pending_writes_;
};

}  // namespace ras::sim::deterministic

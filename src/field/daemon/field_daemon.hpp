#pragma once

#include <memory>

#include "base/background_worker.hpp"
#include "base/log.hpp"
#include "config/first_feeders.hpp"
#include "config/identity_files.hpp"
#include "field/daemon/daemon_program.hpp"
#include "field/daemon/notice_filter.hpp"
#include "field/daemon/path_supervision.hpp"
#include "field/daemon/recent_datagrams.hpp"
#include "field/daemon/replay_window_file.hpp"
#include "field/daemon/unicast_scheduler.hpp"
#include "net/goose/station_lan.hpp"
#include "net/transport/event_loop.hpp"
#include "net/transport/wan.hpp"

namespace ras {

/// The shell of a detector or substation: its sockets, timers and files.
///
/// One thread runs the state machine, and serves protection traffic first. Disk and log writes,
/// and a detector's table decoding, run on their own threads, so that they never delay a trip.
class FieldDaemon {
 public:
  FieldDaemon(std::filesystem::path config_path, NodeConfig config, FieldNode& node,
              bool is_restart = false);

  /// Returns on SIGTERM or SIGINT. SIGHUP reloads the keys and the routes.
  void run();

 private:
  using Completion = std::function<void()>;

  void handle_datagram(const Datagram& datagram);
  void handle_probe(const Datagram& datagram, ProbeType type);
  /// Returns whether the notice is dropped or deferred, with no signature check.
  bool screen_notice(ByteView datagram);
  /// Returns whether the fragment is a copy of a recent one, as from the other plane.
  bool screen_fragment(ByteView datagram);
  void handle_deferred_notices();
  /// received_at is the kernel's timestamp.
  void open_datagram(ByteView datagram, std::optional<TimePoint> received_at);
  void handle_station_messages(std::span<const StationMessage> messages);
  void handle_signal(int signal);
  void announce_configuration();
  /// Accepts the detectors of the node's files and those of its local default.
  void update_accepted_detectors();
  /// Handles the queued input, and returns a reading before which all of it had arrived.
  ClockReading read_queued_input();
  void handle_timers();
  void send_message(const OutgoingMessage& outgoing);
  /// Joins consecutive datagrams of one size, until send_telemetry_segments.
  void queue_telemetry(Planes planes);
  void send_telemetry_segments();
  void send_unicast_batches();
  void restart_probes();
  void send_path_probes(Duration monotonic);
  void execute_actions();
  /// Repeats the live commands until they expire, and withdraws them.
  void finish_commands();
  void submit_write(FileWrite write);
  void store_replay_windows(bool is_stopping);
  void submit_disk_job(BackgroundWorker::Job job);
  void submit_decoding(TableDecoding decoding);
  /// Passes a background job's result to the state machine's thread.
  void post_completion(Completion completion);
  void run_completions();
  void log_counters();
  Duration get_deadline() const;

  const std::filesystem::path config_path_;
  NodeConfig config_;
  const FirstFeeders first_feeders_{config_};
  /// Used by the thread of disk_writer_.
  IdentityFiles identity_files_{config_.data_directory};
  FieldNode& node_;
  Log log_;
  EventLoop loop_;
  Authenticator authenticator_;
  Wan wan_;
  UnicastScheduler unicast_;
  StationLan station_lan_;
  ReplayWindowFile replay_windows_{config_, station_lan_, read_monotonic_clock()};
  /// Detectors only.
  std::optional<ProbeSchedule> probe_schedule_;
  PathMeter path_meter_{config_.node.index};
  PathMonitor path_monitor_{config_.layout.detector_count, read_monotonic_clock()};
  /// Every notice is decoded into this one, so that the trip path allocates nothing.
  ReceivedMessage last_notice_{.message = make_notice_buffer()};
  /// By how much the last iteration of the loop overran its deadline.
  Duration wake_up_delay_{};
  NoticeFilter notice_filter_{node_, last_notice_.message};
  /// A push delivers about this many in the longest skew between the planes.
  RecentDatagrams recent_fragments_{128};
  Bytes datagram_;
  Bytes telemetry_segments_;
  std::size_t telemetry_segment_size_ = 0;
  Planes telemetry_planes_ = Planes::both;
  /// The last result of get_deadline, or nullopt if it may have changed.
  std::optional<Duration> deadline_;
  Duration counters_due_at_{};
  Duration path_check_due_at_{};
  std::uint64_t logged_drop_total_ = 0;

  std::mutex completions_mutex_;
  std::vector<Completion> completions_;
  std::atomic<bool> has_completions_ = false;
  // Last, so that their jobs finish before the members that they use are destroyed.
  std::optional<BackgroundWorker> disk_writer_;
  /// A large table takes milliseconds to decode, which must not delay a trip.
  BackgroundWorker table_decoder_{8};
};

}  // namespace ras

#pragma once

#include <memory>

#include "daemon/daemon_program.hpp"
#include "daemon/recent_datagrams.hpp"
#include "daemon/unicast_scheduler.hpp"
#include "field/deferred_notices.hpp"
#include "field/overdue_notices.hpp"
#include "goose/station_lan.hpp"
#include "transport/background_worker.hpp"
#include "transport/event_loop.hpp"
#include "transport/log.hpp"
#include "transport/wan.hpp"

namespace ras {

/// The shell of a detector or substation: its sockets, timers and files.
///
/// One thread runs the state machine, and serves protection traffic first. Disk and log writes,
/// and a detector's table decoding, run on their own threads, so that they never delay a trip.
class FieldDaemon {
 public:
  FieldDaemon(std::filesystem::path config_path, NodeConfig config, FieldNode& node);

  /// Returns on SIGTERM or SIGINT. SIGHUP reloads the keys.
  void run();

 private:
  using Completion = std::function<void()>;

  void handle_datagram(const Datagram& datagram);
  /// Returns whether the notice is dropped or deferred, with no signature check.
  bool screen_notice(ByteView datagram);
  void handle_deferred_notices();
  void handle_overdue_notices();
  void open_unless_redundant(ByteView notice);
  void open_datagram(ByteView datagram);
  void handle_station_messages(std::span<const StationMessage> messages);
  void handle_signal(int signal);
  void announce_keys(const KeyRing& keys);
  void handle_timers();
  void send_message(const OutgoingMessage& outgoing);
  void send_unicast_batches();
  void execute_actions();
  void submit_write(FileWrite write);
  void submit_decoding(TableDecoding decoding);
  /// Passes a background job's result to the state machine's thread.
  void post_completion(Completion completion);
  void run_completions();
  void log_counters();
  Duration get_deadline() const;

  const std::filesystem::path config_path_;
  NodeConfig config_;
  FieldNode& node_;
  Log log_;
  EventLoop loop_;
  Authenticator authenticator_;
  Wan wan_;
  UnicastScheduler unicast_;
  StationLan station_lan_;
  /// Every notice is decoded into this one, so that the trip path allocates nothing.
  ReceivedMessage last_notice_{.message = make_notice_buffer()};
  RecentDatagrams recent_notices_;
  DeferredNotices<Bytes> deferred_notices_;
  OverdueNotices<Bytes> overdue_notices_;
  Bytes datagram_;
  /// The last result of get_deadline, or nullopt if it may have changed.
  std::optional<Duration> deadline_;
  Duration counters_due_at_{};
  std::uint64_t logged_drop_total_ = 0;

  std::mutex completions_mutex_;
  std::vector<Completion> completions_;
  std::atomic<bool> has_completions_ = false;
  // Last, so that their jobs finish before the members that they use are destroyed.
  std::optional<BackgroundWorker> disk_writer_;
  std::optional<BackgroundWorker> table_decoder_;
};

}  // namespace ras

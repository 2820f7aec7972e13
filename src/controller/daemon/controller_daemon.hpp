#pragma once

#include "base/log.hpp"
#include "config/controller_config.hpp"
#include "config/identity_files.hpp"
#include "controller/daemon/message_sender.hpp"
#include "controller/daemon/operator_gateway.hpp"
#include "controller/daemon/telemetry_ingest.hpp"
#include "controller/ems/ems_client.hpp"
#include "raft/storage/store_writer.hpp"

namespace ras {

/// Why the controller must start again on an empty store.
struct StoreFault {
  /// Of the name that the store is moved to.
  const char* suffix = "";
  std::string_view description;
};

/// The shell of a Controller: its sockets, threads and disk.
///
/// The thread that calls run owns the state machine, and serves protection traffic first.
/// Telemetry decoding, bursts of sends, computations, disk writes, the log and the API have threads
/// of their own, so that none of them can delay a report.
class ControllerDaemon {
 public:
  /// Throws InputError for invalid files, and std::system_error if a socket cannot be opened.
  ControllerDaemon(std::filesystem::path config_path, const ControllerConfig& config);

  OperatorService& get_operator_service() { return gateway_; }
  Log& get_log() { return log_; }
  /// Returns on SIGTERM or SIGINT, or once find_store_fault has a result. SIGHUP reloads the keys
  /// and the routes.
  void run();
  std::optional<StoreFault> find_store_fault() const;

 private:
  ControllerDaemon(std::filesystem::path config_path, const ControllerConfig& config,
                   const ControllerSetup& setup, RaftStore store);

  Controller create_controller(ControllerSetup setup, RaftStore& store);
  void handle_datagram(const Datagram& datagram, std::size_t plane);
  void start_ems_client();
  void handle_signal(int signal);
  void announce_configuration();
  void handle_write_completion(const std::optional<std::string>& error);
  void store_telemetry(Duration monotonic);
  void execute_output(ControllerOutput output, Duration monotonic);
  void start_computation(Computation computation);
  void start_archive_write(ArchiveRequest request);
  void log_statistics();

  const std::filesystem::path config_path_;
  NodeConfig config_;
  const NodeId self_;
  /// Used by the thread of store_writer_.
  IdentityFiles identity_files_{config_.data_directory};
  Log log_;
  EventLoop loop_;
  Mailbox mailbox_{loop_};
  Authenticator authenticator_;
  Controller controller_;
  OperatorGateway gateway_;
  /// Opened after the disk has been read, so that no backlog collects meanwhile.
  Wan wan_;
  TelemetryBatch telemetry_;
  std::optional<std::string> last_write_error_;
  std::optional<std::string> last_archive_error_;
  Duration longest_cycle_{};
  std::uint64_t logged_drop_total_ = 0;
  std::atomic<bool> has_pending_ems_report_ = false;

  // Last, so that their threads end before the members that they use are destroyed.
  MessageSender sender_{wan_, self_, config_.keys};
  TelemetryIngest ingest_;
  std::unique_ptr<ems::Client> ems_client_;
  StoreWriter store_writer_;
  BackgroundWorker archive_writer_{1};
  std::jthread account_watcher_;
  std::array<std::optional<BackgroundWorker>, computation_kind_count> workers_;
};

}  // namespace ras

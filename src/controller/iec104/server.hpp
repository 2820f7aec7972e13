#pragma once

#include <list>
#include <thread>

#include "base/log.hpp"
#include "controller/commands/operator_service.hpp"
#include "controller/iec104/outstation_session.hpp"
#include "controller/iec104/scheme_points.hpp"
#include "controller/iec104/server_config.hpp"
#include "net/transport/event_loop.hpp"

namespace ras::iec104 {

/// A read-only IEC 60870-5-104 server on a thread of its own. It only reads the controller's views.
class Server {
 public:
  /// Retries for as long as it cannot listen. service and log must outlive the server.
  Server(ServerConfig config, const OperatorService& service, Log& log);
  ~Server();

 private:
  struct Connection {
    FileDescriptor socket;
    std::uint32_t master = 0;
    OutstationSession session;
    /// Set when the transport fails.
    std::optional<std::string_view> close_reason;
  };

  void try_listen();
  void watch_listener();
  void run_loop();
  void refresh_image();
  void accept_connection();
  void end_previous_transfer(std::uint32_t master);
  void close_connection(const Connection& connection, std::string_view reason);

  ServerConfig config_;
  const OperatorService& service_;
  Log& log_;
  SchemePoints scheme_points_;
  std::shared_ptr<const ControllerView> view_;
  ProcessImage image_;
  FileDescriptor listener_;
  std::error_code listen_error_;
  /// Set while the listener is not watched, after accept has failed.
  std::optional<Duration> accept_retry_time_;
  std::list<Connection> connections_;
  /// For each redundancy group, the first event that it has not acknowledged.
  std::map<std::size_t, std::uint64_t> resume_events_;
  EventLoop loop_;
  std::thread thread_;
};

/// Starts a server if node_directory holds iec104.toml, and otherwise returns null.
std::unique_ptr<Server> start_configured_server(const std::filesystem::path& node_directory,
                                                const OperatorService& service, Log& log);

}  // namespace ras::iec104

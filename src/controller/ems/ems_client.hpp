#pragma once

#include <functional>
#include <thread>

#include "base/file_descriptor.hpp"
#include "base/log.hpp"
#include "controller/ems/redundant_servers.hpp"

namespace ras::ems {

/// The TCP connections to the EMS, on a thread of their own.
class Client {
 public:
  /// Called on the client's thread.
  using ReportHandler = std::function<void(EmsReport)>;

  /// log must outlive the client.
  Client(Config config, Log& log, ReportHandler handle_report);

 private:
  struct Connection {
    FileDescriptor socket;
    /// When the next attempt starts, or the one in progress times out.
    Duration due_at{};
    std::string logged_reason;
  };

  void run_loop(const std::stop_token& stop);
  void start_connection(std::size_t server, Duration now);
  void handle_ready_socket(std::size_t server, Duration now);
  void send_output(std::size_t server, Duration now);
  void close_connection(std::size_t server, const std::string& reason, Duration now);

  const Config config_;
  Log& log_;
  ReportHandler handle_report_;
  RedundantServers servers_{config_};
  std::vector<Connection> connections_;
  /// Last, so that it is joined before the other members are destroyed.
  std::jthread thread_;
};

}  // namespace ras::ems

#include "controller/iec104/server.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/file_names.hpp"
#include "controller/iec104/outstation_parameters.hpp"
#include "net/transport/socket_address.hpp"

namespace ras::iec104 {
namespace {

/// One more replaces the master's oldest, which a lost network path may have left half open.
constexpr std::ptrdiff_t max_connections_per_master = 4;
constexpr int listen_backlog = 16;
constexpr std::size_t read_size = 2048;

FileDescriptor open_listener(const Endpoint& endpoint) {
  const std::string description = "IEC 104: listen on " + to_string(endpoint);
  FileDescriptor listener(check_system_call(
      socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), description));
  // Accepted sockets inherit TCP_NODELAY.
  const int enabled = 1;
  for (const auto& [level, name] : {std::pair{SOL_SOCKET, SO_REUSEADDR}, {SOL_TCP, TCP_NODELAY}}) {
    check_system_call(setsockopt(listener.get(), level, name, &enabled, sizeof enabled),
                      description);
  }
  const sockaddr_in address = to_socket_address(endpoint);
  check_system_call(
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
      description);
  check_system_call(listen(listener.get(), listen_backlog), description);
  return listener;
}

}  // namespace

Server::Server(ServerConfig config, const OperatorService& service, Log& log)
    : config_(std::move(config)), service_(service), log_(log) {
  refresh_image();
  try_listen();
  thread_ = std::thread([this] { run_loop(); });
}

Server::~Server() {
  loop_.stop();
  thread_.join();
}

void Server::try_listen() {
  try {
    listener_ = open_listener(config_.listen);
  } catch (const std::system_error& error) {
    if (std::exchange(listen_error_, error.code()) != error.code()) {
      log_.write("iec104_listen_failed", {{"error", error.what()}});
    }
    return;
  }
  watch_listener();
}

void Server::watch_listener() {
  accept_retry_time_.reset();
  loop_.watch(listener_.get(), 1, [this] { accept_connection(); });
}

void Server::run_loop() {
  Duration deadline{};
  while (!loop_.is_stopped()) {
    loop_.run_once(deadline);
    if (listener_.get() < 0) {
      try_listen();
    } else if (accept_retry_time_ && read_monotonic_clock() >= *accept_retry_time_) {
      watch_listener();
    }
    refresh_image();
    const Duration now = read_monotonic_clock();
    deadline = now + OutstationParameters::refresh_interval;
    for (const Connection& connection : connections_) {
      std::uint64_t& resume_event = resume_events_[config_.master_groups.at(connection.master)];
      resume_event = std::max(resume_event, connection.session.get_first_unacknowledged_event());
    }
    std::erase_if(connections_, [&](Connection& connection) {
      connection.session.skip_acknowledged_events(
          resume_events_[config_.master_groups.at(connection.master)]);
      const Bytes output = connection.session.poll_output(now);
      // The window bounds the unacknowledged data, so only a master that never reads fills the
      // buffer.
      if (!output.empty() && send(connection.socket.get(), output.data(), output.size(),
                                  MSG_NOSIGNAL) != std::ssize(output)) {
        connection.close_reason = "send failed";
      }
      const auto reason =
          connection.close_reason ? connection.close_reason : connection.session.get_close_reason();
      if (reason) {
        close_connection(connection, *reason);
      } else {
        deadline = std::min(deadline, connection.session.get_deadline());
      }
      return reason.has_value();
    });
  }
}

void Server::refresh_image() {
  if (auto view = service_.get_view(); view != view_) {
    view_ = std::move(view);
    const std::vector<Point> points = scheme_points_.list_points(*view_);
    image_.update_points(points, scheme_points_.take_changes());
  }
}

void Server::accept_connection() {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  FileDescriptor socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size,
                                SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.get() < 0) {
    // Without a descriptor or memory the connection stays queued, and the listener readable.
    if (const std::error_code error(errno, std::system_category());
        error != std::errc::resource_unavailable_try_again) {
      loop_.unwatch(listener_.get());
      accept_retry_time_ = read_monotonic_clock() + OutstationParameters::accept_retry_interval;
      if (std::exchange(listen_error_, error) != error) {
        log_.write("iec104_listen_failed", {{"error", "IEC 104: accept: " + error.message()}});
      }
    }
    return;
  }
  listen_error_.clear();
  const std::uint32_t master = to_endpoint(address).address;
  const bool is_allowed = config_.master_groups.contains(master);
  log_.write(is_allowed ? "iec104_connected" : "iec104_refused",
             {{"master", format_address(master)}});
  if (!is_allowed) {
    return;
  }
  if (std::ranges::count(connections_, master, &Connection::master) >= max_connections_per_master) {
    std::ranges::find(connections_, master, &Connection::master)->close_reason = "replaced";
  }
  Connection& connection = connections_.emplace_back(Connection{
      std::move(socket), master,
      OutstationSession(image_, config_.link, config_.common_address,
                        resume_events_[config_.master_groups.at(master)], read_monotonic_clock())});
  loop_.watch(connection.socket.get(), 0, [this, &connection] {
    std::array<std::uint8_t, read_size> buffer{};
    const ssize_t count = recv(connection.socket.get(), buffer.data(), buffer.size(), 0);
    if (count > 0) {
      const bool was_started = connection.session.is_started();
      connection.session.receive_bytes(ByteView(buffer).first(count), read_monotonic_clock());
      if (!was_started && connection.session.is_started()) {
        end_previous_transfer(connection.master);
      }
    } else if (count == 0 || errno != EAGAIN) {
      connection.close_reason = "closed by the master";
    }
  });
}

// A master cannot stop the transfer on a path that has failed, and that path would deliver every
// change again when it returns.
void Server::end_previous_transfer(std::uint32_t master) {
  for (Connection& other : connections_) {
    if (other.master != master && other.session.is_started() &&
        config_.master_groups.at(other.master) == config_.master_groups.at(master)) {
      other.close_reason = "another address of the group has taken over";
    }
  }
}

void Server::close_connection(const Connection& connection, std::string_view reason) {
  loop_.unwatch(connection.socket.get());
  log_.write("iec104_closed", {{"master", format_address(connection.master)}, {"reason", reason}});
}

std::unique_ptr<Server> start_configured_server(const std::filesystem::path& node_directory,
                                                const OperatorService& service, Log& log) {
  const std::filesystem::path path = node_directory / file_names::iec104;
  return std::filesystem::exists(path)
             ? std::make_unique<Server>(load_server_config(path), service, log)
             : nullptr;
}

}  // namespace ras::iec104

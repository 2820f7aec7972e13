#include "controller/ems/ems_client.hpp"

#include <netinet/tcp.h>
#include <poll.h>

#include <nlohmann/json.hpp>

#include "controller/ems/ems_parameters.hpp"
#include "net/transport/socket_address.hpp"

namespace ras::ems {
namespace {

constexpr int poll_timeout_ms = 50;
constexpr std::size_t read_size = 65'536;

std::string describe_error(int number) {
  return std::system_category().message(number);
}

}  // namespace

Client::Client(Config config, Log& log, ReportHandler handle_report)
    : config_(std::move(config)),
      log_(log),
      handle_report_(std::move(handle_report)),
      connections_(config_.servers.size()),
      thread_([this](const std::stop_token& stop) { run_loop(stop); }) {}

void Client::run_loop(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "ems");
  Duration report_due_at{};
  std::vector<pollfd> descriptors(connections_.size());
  while (!stop.stop_requested()) {
    for (std::size_t server = 0; server < connections_.size(); ++server) {
      const bool is_connected = servers_.find_session(server) != nullptr;
      descriptors[server] = {connections_[server].socket.get(),
                             static_cast<short>(is_connected ? POLLIN : POLLOUT)};
    }
    poll(descriptors.data(), descriptors.size(), poll_timeout_ms);
    const Duration now = read_monotonic_clock();
    for (std::size_t server = 0; server < connections_.size(); ++server) {
      if (descriptors[server].revents != 0) {
        handle_ready_socket(server, now);
      } else if (servers_.find_session(server) == nullptr && now >= connections_[server].due_at) {
        start_connection(server, now);
      }
    }
    servers_.select_server(now);
    for (std::size_t server = 0; server < connections_.size(); ++server) {
      send_output(server, now);
    }
    if (now >= report_due_at) {
      report_due_at = now + EmsParameters::report_interval;
      handle_report_(servers_.make_report(now));
    }
  }
}

void Client::start_connection(std::size_t server, Duration now) {
  Connection& connection = connections_[server];
  if (connection.socket.get() >= 0) {
    return close_connection(server, describe_error(ETIMEDOUT), now);
  }
  connection.socket =
      FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  connection.due_at = now + EmsParameters::connection_timeout;
  const int descriptor = connection.socket.get();
  const int enabled = 1;
  const sockaddr_in address = to_socket_address(config_.servers[server]);
  if (descriptor < 0 ||
      setsockopt(descriptor, SOL_TCP, TCP_NODELAY, &enabled, sizeof enabled) != 0 ||
      (connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
       errno != EINPROGRESS)) {
    close_connection(server, describe_error(errno), now);
  }
}

void Client::handle_ready_socket(std::size_t server, Duration now) {
  const int descriptor = connections_[server].socket.get();
  if (MasterSession* const session = servers_.find_session(server)) {
    std::array<std::uint8_t, read_size> buffer;  // NOLINT(*-member-init): recv fills it.
    const ssize_t count = recv(descriptor, buffer.data(), buffer.size(), 0);
    if (count > 0) {
      session->receive_bytes(ByteView(buffer).first(count), now, read_wall_clock());
    } else if (count == 0 || errno != EAGAIN) {
      close_connection(server, count == 0 ? "closed by the server" : describe_error(errno), now);
    }
    return;
  }
  int error = 0;
  socklen_t size = sizeof error;
  if (getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size) != 0 || error != 0) {
    return close_connection(server, describe_error(error != 0 ? error : errno), now);
  }
  servers_.handle_connection(server, now);
  connections_[server].logged_reason.clear();
  log_.write("ems_connected", {{"server", to_string(config_.servers[server])}});
}

void Client::send_output(std::size_t server, Duration now) {
  MasterSession* const session = servers_.find_session(server);
  if (session == nullptr) {
    return;
  }
  const Bytes output = session->poll_output(now);
  if (!output.empty() && send(connections_[server].socket.get(), output.data(), output.size(),
                              MSG_NOSIGNAL) != std::ssize(output)) {
    session->close_connection("send failed");
  }
  if (const auto reason = session->get_close_reason()) {
    close_connection(server, std::string(*reason), now);
  }
}

void Client::close_connection(std::size_t server, const std::string& reason, Duration now) {
  Connection& connection = connections_[server];
  connection.socket = FileDescriptor();
  connection.due_at = now + EmsParameters::connection_retry_delay;
  servers_.handle_disconnection(server, reason);
  if (std::exchange(connection.logged_reason, reason) != reason) {
    log_.write("ems_disconnected",
               {{"server", to_string(config_.servers[server])}, {"reason", reason}});
  }
}

}  // namespace ras::ems

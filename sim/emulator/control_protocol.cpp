#include "sim/emulator/control_protocol.hpp"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace ras::sim {
namespace {

/// Opens a socket, and calls bind or connect on it with the abstract name.
template <typename Function>
std::optional<FileDescriptor> open_local_socket(const std::string& name, Function attach) {
  FileDescriptor descriptor(
      check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "open " + name));
  sockaddr_un address{AF_UNIX};
  const std::size_t name_size = name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name_size);
  if (attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0) {
    return std::nullopt;
  }
  return descriptor;
}

}  // namespace

std::string get_control_socket_name(const AddressPlan& plan) {
  return fmt::format("ras-sim-emulator-{}", plan.base_port);
}

std::optional<FileDescriptor> try_listen_locally(const std::string& name) {
  auto listener = open_local_socket(name, bind);
  if (listener) {
    check_system_call(listen(listener->get(), SOMAXCONN), "listen on " + name);
  }
  return listener;
}

std::optional<FileDescriptor> try_connect_locally(const std::string& name) {
  return open_local_socket(name, connect);
}

std::optional<FileDescriptor> accept_same_user(const FileDescriptor& listener) {
  FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      peer.uid != geteuid()) {
    return std::nullopt;
  }
  return connection;
}

bool send_control_message(const FileDescriptor& connection, ByteView message) {
  return send(connection.get(), message.data(), message.size(), MSG_NOSIGNAL | MSG_DONTWAIT) >= 0;
}

Bytes receive_control_message(const FileDescriptor& connection) {
  ssize_t size = 0;
  do {
    size = recv(connection.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  } while (size < 0 && errno == EINTR);
  Bytes message(std::max<ssize_t>(size, 0));
  if (size > 0 && recv(connection.get(), message.data(), message.size(), 0) != size) {
    message.clear();
  }
  return message;
}

}  // namespace ras::sim

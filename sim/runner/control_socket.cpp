#include "sim/runner/control_socket.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/errors.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t max_message_size = 200'000;
constexpr timeval response_timeout{.tv_sec = 30};

FileDescriptor open_socket() {
  return FileDescriptor(check_system_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
}

/// Calls bind or connect. The address goes through a descriptor of the directory, because a
/// socket's path is limited to 107 bytes.
int attach_socket(const FileDescriptor& socket, const std::filesystem::path& directory,
                  decltype(connect) attach) {
  const FileDescriptor handle(open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/control.socket", handle.get())
      .copy(address.sun_path, sizeof address.sun_path - 1);
  return attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

}  // namespace

ControlSocket::ControlSocket(const std::filesystem::path& directory) : socket_(open_socket()) {
  check_system_call(fchmod(socket_.get(), S_IRUSR | S_IWUSR), "fchmod");
  check_system_call(attach_socket(socket_, directory, bind), "cannot create control.socket");
}

void ControlSocket::serve_request(
    const std::function<std::string(const std::string&)>& handle_request) const {
  std::string request(max_message_size, '\0');
  sockaddr_un client{};
  socklen_t client_size = sizeof client;
  auto* const address = reinterpret_cast<sockaddr*>(&client);
  const ssize_t size =
      recvfrom(socket_.get(), request.data(), request.size(), MSG_DONTWAIT, address, &client_size);
  if (size >= 0) {
    request.resize(size);
    const std::string response = handle_request(request);
    sendto(socket_.get(), response.data(), response.size(), MSG_DONTWAIT, address, client_size);
  }
}

std::string send_control_request(const std::filesystem::path& directory,
                                 const std::string& request) {
  const FileDescriptor socket = open_socket();
  // An address without a path asks the kernel for an unused one, to which the response can go.
  const sockaddr own_address{.sa_family = AF_UNIX};
  check_system_call(bind(socket.get(), &own_address, sizeof own_address.sa_family), "bind");
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &response_timeout, sizeof response_timeout);
  if (attach_socket(socket, directory, connect) != 0) {
    throw InputError("no cluster of this user is up in {}; start one with `ras-sim up`",
                     directory.string());
  }
  check_system_call(send(socket.get(), request.data(), request.size(), 0), "cannot send the step");
  std::string response(max_message_size, '\0');
  response.resize(check_system_call(recv(socket.get(), response.data(), response.size(), 0),
                                    "the cluster did not answer"));
  return response;
}

}  // namespace ras::sim

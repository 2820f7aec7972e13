// The part of the NATS client protocol that the comparison needs: CONNECT, SUB, PUB, MSG and PING.

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>

#include "base/files.hpp"
#include "benchmarks/fanout/channel.hpp"

namespace ras::fanout {
namespace {

class NatsChannel final : public Channel {
 public:
  NatsChannel(std::uint16_t port, Role role)
      : connection_(check_system_call(socket(AF_INET, SOCK_STREAM, 0), "open a TCP socket")) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    check_system_call(
        connect(connection_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
        fmt::format("connect to nats-server on port {}", port));
    const int is_enabled = 1;
    setsockopt(connection_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    write_text("CONNECT {\"verbose\":false,\"echo\":false}\r\nSUB event 1\r\n");
    if (role == Role::controller) {
      write_text("SUB telemetry 2\r\n");
    }
  }

  void send_event(ByteView payload) override { publish("event", payload); }
  void send_telemetry(ByteView payload) override { publish("telemetry", payload); }

  void watch(EventLoop& loop, const EventHandler& handler) override {
    loop.watch(connection_.get(), 0, [this, handler] {
      std::array<char, 65536> buffer;
      const ssize_t size = read(connection_.get(), buffer.data(), buffer.size());
      if (size <= 0) {
        throw std::runtime_error("nats-server closed the connection");
      }
      input_.append(buffer.data(), size);
      std::string_view rest = input_;
      while (const std::size_t consumed_size = parse_operation(rest, handler)) {
        rest.remove_prefix(consumed_size);
      }
      input_.erase(0, input_.size() - rest.size());
    });
  }

  std::size_t collect_telemetry() override { return std::exchange(telemetry_count_, 0); }

 private:
  void write_text(std::string_view text) {
    check_system_call(write(connection_.get(), text.data(), text.size()), "write to nats-server");
  }

  void publish(std::string_view subject, ByteView payload) {
    write_text(fmt::format("PUB {} {}\r\n{}\r\n", subject, payload.size(),
                           std::string(payload.begin(), payload.end())));
  }

  /// Returns the size of the first operation in text, or 0 if it is incomplete.
  std::size_t parse_operation(std::string_view text, const EventHandler& handler) {
    const std::size_t line_size = text.find("\r\n");
    if (line_size == std::string_view::npos) {
      return 0;
    }
    const std::string_view line = text.substr(0, line_size);
    if (line == "PING") {
      write_text("PONG\r\n");
    }
    if (!line.starts_with("MSG ")) {
      return line_size + 2;
    }
    const std::size_t payload_size = std::stoul(std::string(line.substr(line.rfind(' '))));
    if (text.size() < line_size + payload_size + 4) {
      return 0;
    }
    if (line.starts_with("MSG event ")) {
      handler(as_byte_view(text.substr(line_size + 2, payload_size)));
    } else {
      ++telemetry_count_;
    }
    return line_size + payload_size + 4;
  }

  FileDescriptor connection_;
  std::string input_;
  std::size_t telemetry_count_ = 0;
};

}  // namespace

std::unique_ptr<Channel> open_nats_channel(const Options& options, NodeId node) {
  return std::make_unique<NatsChannel>(options.nats_port, node.role);
}

}  // namespace ras::fanout

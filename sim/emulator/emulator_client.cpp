#include "sim/emulator/emulator_client.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <thread>

#include "base/codec.hpp"
#include "sim/emulator/control_protocol.hpp"

namespace ras::sim {
namespace {

constexpr timeval reply_timeout{.tv_sec = 10};

FileDescriptor connect_to_emulator(const AddressPlan& plan, Duration timeout) {
  const Duration deadline = read_monotonic_clock() + timeout;
  do {
    if (auto connection = try_connect_locally(get_control_socket_name(plan))) {
      check_system_call(setsockopt(connection->get(), SOL_SOCKET, SO_RCVTIMEO, &reply_timeout,
                                   sizeof reply_timeout),
                        "set SO_RCVTIMEO");
      return std::move(*connection);
    }
    std::this_thread::sleep_for(5ms);
  } while (read_monotonic_clock() < deadline);
  throw std::runtime_error(
      fmt::format("the network emulator for base port {} did not start within {} ms",
                  plan.base_port, timeout / 1ms));
}

EmulatorStatistics send_request(const FileDescriptor& connection, const ControlRequest& request) {
  if (send_control_message(connection, encode(request))) {
    if (const auto reply = decode<EmulatorStatistics>(receive_control_message(connection))) {
      return *reply;
    }
  }
  throw std::runtime_error("the network emulator did not answer a control request");
}

}  // namespace

EmulatorClient::EmulatorClient(const EmulatorConfig& config, Duration timeout)
    : connection_(connect_to_emulator(config.plan, timeout)), model_(config) {
  // The emulator answers only once it carries traffic.
  get_statistics();
}

void EmulatorClient::add_partition(const Partition& partition) {
  model_.add_partition(partition);
  send_request(connection_, partition);
}

void EmulatorClient::remove_partitions() {
  model_.remove_partitions();
  send_request(connection_, SimpleRequest::remove_partitions);
}

void EmulatorClient::set_network(const NetworkSettings& settings) {
  model_.set_settings(settings);
  send_request(connection_, settings);
}

void EmulatorClient::replay_packets(Duration age) {
  send_request(connection_, ReplayRequest{age});
}

EmulatorStatistics EmulatorClient::get_statistics() {
  return send_request(connection_, SimpleRequest::get_statistics);
}

}  // namespace ras::sim

#include "sim/emulator/emulator_server.hpp"

#include <fmt/core.h>

#include "base/codec.hpp"
#include "base/scheduling.hpp"

namespace ras::sim {
namespace {

FileDescriptor open_listener(const AddressPlan& plan) {
  auto listener = try_listen_locally(get_control_socket_name(plan));
  if (!listener) {
    throw std::runtime_error(fmt::format("another emulator uses base port {}", plan.base_port));
  }
  return std::move(*listener);
}

}  // namespace

EmulatorServer::EmulatorServer(const EmulatorConfig& config, EventLoop& loop)
    : loop_(loop), listener_(open_listener(config.plan)), model_(config), network_(config) {
  for (std::size_t index = 0; index < traffic_class_count; ++index) {
    pipelines_.emplace_back(network_,
                            choose_policy(static_cast<TrafficClass>(index), count_usable_cores()));
  }
  loop_.watch(listener_.get(), 0, [this] { accept_client(); });
}

void EmulatorServer::accept_client() {
  if (auto connection = accept_same_user(listener_)) {
    const int descriptor = connection->get();
    clients_.emplace(descriptor, std::move(*connection));
    loop_.watch(descriptor, 0, [this, descriptor] { serve_client(descriptor); });
  }
}

void EmulatorServer::serve_client(int descriptor) {
  const FileDescriptor& connection = clients_.at(descriptor);
  const auto request = decode<ControlRequest>(receive_control_message(connection));
  if (!request) {
    loop_.unwatch(descriptor);
    clients_.erase(descriptor);
    return;
  }
  apply_request(*request);
  EmulatorStatistics statistics;
  for (std::size_t index = 0; index < traffic_class_count; ++index) {
    statistics[index] = pipelines_[index].get_statistics();
  }
  send_control_message(connection, encode(statistics));
}

void EmulatorServer::apply_request(const ControlRequest& request) {
  if (const auto* replay = std::get_if<ReplayRequest>(&request)) {
    pipelines_[static_cast<std::size_t>(TrafficClass::protection)].replay_packets(replay->age);
    return;
  }
  if (const auto* partition = std::get_if<Partition>(&request)) {
    model_.add_partition(*partition);
  } else if (const auto* settings = std::get_if<NetworkSettings>(&request)) {
    model_.set_settings(*settings);
  } else if (std::get<SimpleRequest>(request) == SimpleRequest::remove_partitions) {
    model_.remove_partitions();
  } else {
    return;
  }
  network_.publish_model(model_);
}

}  // namespace ras::sim

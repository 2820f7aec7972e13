#pragma once

// The emulator's control connection: an abstract Unix socket that keeps message boundaries. Each
// ControlRequest is answered with the EmulatorStatistics.

#include <variant>

#include "sim/emulator/network_model.hpp"

namespace ras::sim {

enum class SimpleRequest : std::uint8_t { get_statistics, remove_partitions };

struct ReplayRequest {
  Duration age{};

  RAS_FIELDS(age)
};

using ControlRequest = std::variant<SimpleRequest, Partition, NetworkSettings, ReplayRequest>;

std::string get_control_socket_name(const AddressPlan& plan);

/// Returns nullopt if another process holds the name.
std::optional<FileDescriptor> try_listen_locally(const std::string& name);
/// Returns nullopt if no process listens on the name.
std::optional<FileDescriptor> try_connect_locally(const std::string& name);
/// Returns nullopt if the peer belongs to another user; an abstract socket has no permissions.
std::optional<FileDescriptor> accept_same_user(const FileDescriptor& listener);

bool send_control_message(const FileDescriptor& connection, ByteView message);
/// Returns no bytes if the peer has closed the connection or the receive timeout has passed.
Bytes receive_control_message(const FileDescriptor& connection);

}  // namespace ras::sim

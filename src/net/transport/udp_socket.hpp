#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"
#include "base/time.hpp"
#include "net/transport/endpoint.hpp"

namespace ras {

struct UdpOptions {
  std::uint8_t dscp = 0;
  /// 0 keeps the kernel's default. Without CAP_NET_ADMIN the kernel caps these at
  /// net.core.rmem_max and net.core.wmem_max.
  int receive_buffer_bytes = 0;
  int send_buffer_bytes = 0;
  /// Fills Datagram::received_at.
  bool has_timestamps = false;
  /// Fills Datagram::destination_address, for a socket bound to the wildcard address.
  bool has_destination_address = false;
  /// Lets the kernel queue a run of datagrams as one buffer (UDP_GRO). Receive with a
  /// ReceiveBatch whose buffer_size is max_udp_payload_size.
  bool has_receive_offload = false;
  /// Lets several sockets bind one endpoint. Each gets all multicast and a share of the unicast.
  bool is_shared = false;
  /// Allows an address that no interface has yet (IP_FREEBIND).
  bool allows_absent_address = false;
  /// If not empty, the only interface that the socket uses.
  std::string interface;
};

inline constexpr std::size_t max_udp_payload_size = 65507;

/// The payload is valid until the next receive into the same ReceiveBatch.
struct Datagram {
  ByteView payload;
  Endpoint source;
  std::uint32_t destination_address = 0;
  /// The wall clock when the kernel received the datagram.
  TimePoint received_at{};
};

struct OutgoingDatagram {
  Endpoint destination;
  ByteView payload;
  /// If not 0, the payload is up to max_segment_count datagrams of this size (UDP_SEGMENT).
  std::uint16_t segment_size = 0;

  static constexpr std::size_t max_segment_count = 64;
};

/// Preallocated buffers for one recvmmsg call. A datagram longer than buffer_size is truncated.
class ReceiveBatch {
 public:
  static constexpr std::size_t default_buffer_count = 16;
  static constexpr std::size_t default_buffer_size = 1500;

  explicit ReceiveBatch(std::size_t buffer_count = default_buffer_count,
                        std::size_t buffer_size = default_buffer_size);
  ReceiveBatch(ReceiveBatch&&) noexcept;
  ~ReceiveBatch();

 private:
  friend class UdpSocket;
  struct Buffers;
  std::unique_ptr<Buffers> buffers_;
};

/// A non-blocking IPv4 UDP socket. Any thread may send or receive.
class UdpSocket {
 public:
  /// Port 0 selects a free port. Throws std::system_error, naming the endpoint.
  explicit UdpSocket(const Endpoint& local, const UdpOptions& options = {});

  /// Does nothing if the socket is a member on that interface already.
  void join_group(std::uint32_t group_address, std::uint32_t interface_address);
  /// Sends multicast through the interface that has this address, across up to hop_limit routers.
  void set_multicast_interface(std::uint32_t interface_address, int hop_limit);

  /// Returns the datagrams that are waiting, up to the batch's capacity; empty if none is.
  std::span<const Datagram> receive(ReceiveBatch& batch) const;

  /// Returns false if the kernel refused the datagram: a full buffer or no route.
  bool send(const Endpoint& destination, ByteView payload) const;
  /// Returns how many the kernel accepted. A refused one does not stop the rest.
  std::size_t send(std::span<const OutgoingDatagram> datagrams) const;

  int get_descriptor() const { return descriptor_.get(); }
  Endpoint get_local_endpoint() const;
  /// How many buffers the kernel has dropped because the receive queue was full.
  std::uint32_t get_overflow_count() const;

 private:
  FileDescriptor descriptor_;
};

/// Whether an interface of this host has the address now.
bool is_local_address(std::uint32_t address);

}  // namespace ras

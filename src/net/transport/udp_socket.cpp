#include "net/transport/udp_socket.hpp"

#include <arpa/inet.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "net/transport/socket_address.hpp"

namespace ras {
namespace {

template <typename Value>
void set_option(int descriptor, int level, int name, const Value& value, const char* description) {
  check_system_call(setsockopt(descriptor, level, name, &value, sizeof value), description);
}

void set_buffer_size(int descriptor, int privileged_name, int name, int size_bytes) {
  if (size_bytes > 0 &&
      setsockopt(descriptor, SOL_SOCKET, privileged_name, &size_bytes, sizeof size_bytes) != 0) {
    set_option(descriptor, SOL_SOCKET, name, size_bytes, "set a socket buffer size");
  }
}

void apply_options(int descriptor, const UdpOptions& options) {
  const auto enable_if = [&](bool condition, int level, int name, const char* description) {
    if (condition) {
      set_option(descriptor, level, name, 1, description);
    }
  };
  enable_if(options.has_timestamps, SOL_SOCKET, SO_TIMESTAMPNS, "set SO_TIMESTAMPNS");
  enable_if(options.has_destination_address, IPPROTO_IP, IP_PKTINFO, "set IP_PKTINFO");
  enable_if(options.has_receive_offload, IPPROTO_UDP, UDP_GRO, "set UDP_GRO");
  enable_if(options.is_shared, SOL_SOCKET, SO_REUSEPORT, "set SO_REUSEPORT");
  enable_if(options.allows_absent_address, IPPROTO_IP, IP_FREEBIND, "set IP_FREEBIND");
  // By default a socket also gets a group's traffic from interfaces that other sockets joined.
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_ALL, 0, "clear IP_MULTICAST_ALL");
  set_option(descriptor, IPPROTO_IP, IP_TOS, options.dscp << 2, "set IP_TOS");
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, options.receive_buffer_bytes);
  set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, options.send_buffer_bytes);
  if (!options.interface.empty()) {
    check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, options.interface.data(),
                                 static_cast<socklen_t>(options.interface.size())),
                      "bind to interface " + options.interface);
  }
}

/// The storage that one mmsghdr points to.
struct MessageSlot {
  static constexpr std::size_t control_size =
      CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(int));

  sockaddr_in address;
  iovec vector;
  alignas(cmsghdr) std::array<std::uint8_t, control_size> control;

  msghdr make_header() {
    return {&address, sizeof address, &vector, 1, control.data(), control.size(), 0};
  }
};

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

/// Appends the datagrams of one received buffer: several if the kernel coalesced them.
void append_datagrams(mmsghdr& message, const MessageSlot& slot, std::vector<Datagram>& datagrams) {
  Datagram datagram{.source = to_endpoint(slot.address)};
  std::size_t segment_size = message.msg_len;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control != nullptr;
       control = CMSG_NXTHDR(&message.msg_hdr, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = read_control_value<timespec>(control);
      datagram.received_at = TimePoint(1s * time.tv_sec + Duration(time.tv_nsec / 1000));
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      datagram.destination_address = ntohl(read_control_value<in_pktinfo>(control).ipi_addr.s_addr);
    } else if (control->cmsg_level == IPPROTO_UDP && control->cmsg_type == UDP_GRO) {
      segment_size = std::max(1, read_control_value<int>(control));
    }
  }
  ByteView rest(static_cast<const std::uint8_t*>(slot.vector.iov_base), message.msg_len);
  do {
    datagram.payload = rest.first(std::min(segment_size, rest.size()));
    datagrams.push_back(datagram);
    rest = rest.subspan(datagram.payload.size());
  } while (!rest.empty());
}

msghdr prepare_send(const OutgoingDatagram& datagram, MessageSlot& slot) {
  slot.address = to_socket_address(datagram.destination);
  slot.vector = {const_cast<std::uint8_t*>(datagram.payload.data()), datagram.payload.size()};
  msghdr header = slot.make_header();
  header.msg_controllen = 0;
  if (datagram.segment_size != 0) {
    header.msg_controllen = CMSG_SPACE(sizeof datagram.segment_size);
    auto* control = reinterpret_cast<cmsghdr*>(slot.control.data());
    *control = {CMSG_LEN(sizeof datagram.segment_size), IPPROTO_UDP, UDP_SEGMENT};
    std::memcpy(CMSG_DATA(control), &datagram.segment_size, sizeof datagram.segment_size);
  }
  return header;
}

}  // namespace

struct ReceiveBatch::Buffers {
  /// Left uninitialized, so that a page becomes resident only when a datagram lands in it.
  std::unique_ptr<std::uint8_t[]> payloads;
  std::vector<MessageSlot> slots;
  std::vector<mmsghdr> messages;
  std::vector<Datagram> datagrams;
};

ReceiveBatch::ReceiveBatch(std::size_t buffer_count, std::size_t buffer_size)
    : buffers_(std::make_unique<Buffers>()) {
  buffers_->payloads = std::make_unique_for_overwrite<std::uint8_t[]>(buffer_count * buffer_size);
  buffers_->slots.resize(buffer_count);
  buffers_->datagrams.reserve(buffer_count);
  for (std::size_t index = 0; index < buffer_count; ++index) {
    buffers_->slots[index].vector = {&buffers_->payloads[index * buffer_size], buffer_size};
    buffers_->messages.push_back({buffers_->slots[index].make_header(), 0});
  }
}

ReceiveBatch::ReceiveBatch(ReceiveBatch&&) noexcept = default;
ReceiveBatch::~ReceiveBatch() = default;

UdpSocket::UdpSocket(const Endpoint& local, const UdpOptions& options)
    : descriptor_(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                    "open a UDP socket for " + to_string(local))) {
  apply_options(descriptor_.get(), options);
  const sockaddr_in address = to_socket_address(local);
  check_system_call(
      bind(descriptor_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
      "bind to " + to_string(local));
}

void UdpSocket::join_group(std::uint32_t group_address, std::uint32_t interface_address) {
  const ip_mreq request{{htonl(group_address)}, {htonl(interface_address)}};
  const int result =
      setsockopt(descriptor_.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request);
  if (result != 0 && errno != EADDRINUSE) {
    check_system_call(result, "join " + format_address(group_address) + " on " +
                                  format_address(interface_address));
  }
}

void UdpSocket::set_multicast_interface(std::uint32_t interface_address, int hop_limit) {
  set_option(descriptor_.get(), IPPROTO_IP, IP_MULTICAST_IF, in_addr{htonl(interface_address)},
             ("send multicast from " + format_address(interface_address)).c_str());
  set_option(descriptor_.get(), IPPROTO_IP, IP_MULTICAST_TTL, hop_limit, "set IP_MULTICAST_TTL");
}

std::span<const Datagram> UdpSocket::receive(ReceiveBatch& batch) const {
  ReceiveBatch::Buffers& buffers = *batch.buffers_;
  buffers.datagrams.clear();
  const int count = recvmmsg(descriptor_.get(), buffers.messages.data(),
                             static_cast<unsigned>(buffers.messages.size()), 0, nullptr);
  for (int index = 0; index < count; ++index) {
    append_datagrams(buffers.messages[index], buffers.slots[index], buffers.datagrams);
    buffers.messages[index].msg_hdr = buffers.slots[index].make_header();
  }
  return buffers.datagrams;
}

bool UdpSocket::send(const Endpoint& destination, ByteView payload) const {
  const sockaddr_in address = to_socket_address(destination);
  return sendto(descriptor_.get(), payload.data(), payload.size(), 0,
                reinterpret_cast<const sockaddr*>(&address), sizeof address) >= 0;
}

std::size_t UdpSocket::send(std::span<const OutgoingDatagram> datagrams) const {
  constexpr std::size_t max_batch_size = 32;
  std::array<MessageSlot, max_batch_size> slots;
  std::array<mmsghdr, max_batch_size> messages;
  std::size_t accepted_count = 0;
  while (!datagrams.empty()) {
    const std::size_t batch_size = std::min(datagrams.size(), max_batch_size);
    for (std::size_t index = 0; index < batch_size; ++index) {
      messages[index] = {prepare_send(datagrams[index], slots[index]), 0};
    }
    const int count =
        sendmmsg(descriptor_.get(), messages.data(), static_cast<unsigned>(batch_size), 0);
    accepted_count += std::max(count, 0);
    // sendmmsg fails only for its first message, which is then skipped.
    datagrams = datagrams.subspan(std::max(count, 1));
  }
  return accepted_count;
}

Endpoint UdpSocket::get_local_endpoint() const {
  return get_socket_endpoint(descriptor_.get());
}

std::uint32_t UdpSocket::get_overflow_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  check_system_call(getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size),
                    "get SO_MEMINFO");
  return values[SK_MEMINFO_DROPS];
}

bool is_local_address(std::uint32_t address) {
  try {
    const UdpSocket probe({address, 0});
    return true;
  } catch (const std::system_error& error) {
    return error.code() != std::errc::address_not_available;
  }
}

}  // namespace ras

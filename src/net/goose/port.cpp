#include "net/goose/port.hpp"

#include <algorithm>
#include <cstring>

#include "net/goose/ethernet_frame.hpp"

namespace ras::goose {
namespace {

/// A full Ethernet frame with a VLAN tag.
constexpr std::size_t max_packet_size = 1536;
/// A UDP datagram can arrive in fragments. Pages that no packet reaches stay unmapped.
constexpr std::size_t max_received_size = 65536;
/// With the element header, the signature and the IP and UDP headers, this fits in 1,500 bytes.
constexpr std::size_t max_shared_datagram_size = 1424;

struct alignas(cmsghdr) TimestampBuffer {
  std::array<char, CMSG_SPACE(sizeof(timespec))> bytes;
};

TimePoint get_receive_time(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) {
    return read_wall_clock();
  }
  timespec time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

}  // namespace

Port::Port(StationLink link, StationDropCounts& drop_counts, std::size_t messages_per_datagram)
    : link_(std::move(link)),
      drop_counts_(drop_counts),
      messages_per_datagram_(messages_per_datagram),
      socket_(open_link_socket(link_)),
      receive_buffer_(
          std::make_unique_for_overwrite<std::uint8_t[]>(batch_size * max_received_size)) {
  if (const auto* udp = std::get_if<UdpLink>(&link_)) {
    next_hop_.emplace(*udp);
    session_.emplace(udp->key, udp->key_id, udp->tag_size, udp->session_version);
    for (const std::uint8_t tag_size : session_->list_other_tag_sizes()) {
      other_tag_sizes_.emplace(tag_size, false);
    }
    original_.reserve(max_packet_size);
  }
  decoded_.reserve(max_pdus_per_datagram);
  received_.reserve(max_received_pdus);
  for (Bytes& packet : queued_) {
    packet.reserve(max_packet_size);
  }
}

std::span<const ReceivedPdu> Port::receive_messages() {
  std::array<iovec, batch_size> vectors{};
  std::array<TimestampBuffer, batch_size> timestamps{};
  std::array<mmsghdr, batch_size> headers{};
  for (std::size_t index = 0; index < batch_size; ++index) {
    vectors[index] = {&receive_buffer_[index * max_received_size], max_received_size};
    headers[index].msg_hdr = {.msg_iov = &vectors[index],
                              .msg_iovlen = 1,
                              .msg_control = &timestamps[index],
                              .msg_controllen = sizeof(TimestampBuffer)};
  }
  received_.clear();
  // An error such as ENETDOWN is cleared by this read; the time-to-live then raises the alarm.
  const int count = recvmmsg(get_descriptor(), headers.data(), batch_size, 0, nullptr);
  for (const mmsghdr& header : std::span(headers).first(std::max(count, 0))) {
    const auto* data = static_cast<const std::uint8_t*>(header.msg_hdr.msg_iov->iov_base);
    decode_packet({data, header.msg_len}, get_receive_time(header.msg_hdr));
  }
  return received_;
}

void Port::decode_packet(ByteView packet, TimePoint received_at) {
  decoded_.clear();
  if (session_) {
    if (const auto drop = session_->decode_datagram(packet, decoded_)) {
      count_drop(drop_counts_, *drop);
    }
  } else if (const auto pdu = decode_ethernet_frame(packet)) {
    decoded_.push_back(*pdu);
  } else {
    count_drop(drop_counts_, StationDrop::malformed);
  }
  const std::uint8_t tag_size = session_ && !decoded_.empty() ? session_->read_tag_size(packet) : 0;
  for (const Pdu& pdu : decoded_) {
    received_.push_back({pdu, received_at, tag_size});
  }
}

void Port::add_tag_size(std::uint8_t tag_size) {
  if (const auto other = other_tag_sizes_.find(tag_size); other != other_tag_sizes_.end()) {
    other->second = true;
  }
}

void Port::queue_message(const Pdu& pdu) {
  if (queued_[queued_count_].size() + get_max_encoded_size(pdu) > max_shared_datagram_size) {
    finish_packet();
  }
  Bytes& packet = queued_[queued_count_];
  if (session_) {
    session_->append_message(pdu, packet);
  } else {
    encode_ethernet_frame(pdu, std::get<EthernetLink>(link_), socket_.source_address, packet);
  }
  if (++unfinished_message_count_ == messages_per_datagram_ || !session_) {
    finish_packet();
  }
}

bool Port::flush_messages() {
  finish_packet();
  send_packets();
  return !std::exchange(has_send_failed_, false);
}

void Port::finish_packet() {
  if (std::exchange(unfinished_message_count_, 0) == 0) {
    return;
  }
  if (session_) {
    session_->finish_datagram(queued_[queued_count_]);
    original_ = queued_[queued_count_];
  }
  add_finished_packet();
  for (const auto& [tag_size, is_in_use] : other_tag_sizes_) {
    if (is_in_use || are_all_tag_sizes_sent_) {
      session_->convert_datagram(original_, tag_size, queued_[queued_count_]);
      add_finished_packet();
    }
  }
}

void Port::add_finished_packet() {
  if (++queued_count_ == batch_size) {
    send_packets();
  }
}

void Port::send_packets() {
  std::array<iovec, batch_size> vectors{};
  std::array<mmsghdr, batch_size> headers{};
  for (std::size_t index = 0; index < queued_count_; ++index) {
    vectors[index] = {queued_[index].data(), queued_[index].size()};
    headers[index].msg_hdr = {
        .msg_name = socket_.destination_size > 0 ? &socket_.destination : nullptr,
        .msg_namelen = socket_.destination_size,
        .msg_iov = &vectors[index],
        .msg_iovlen = 1};
  }
  const bool is_routable =
      queued_count_ == 0 || !next_hop_ || next_hop_->try_resolve(get_descriptor());
  // A refused message is skipped: its retransmission is the retry.
  for (std::size_t index = 0; index < queued_count_;) {
    const int count =
        is_routable ? sendmmsg(get_descriptor(), &headers[index], queued_count_ - index, 0) : 0;
    if (count <= 0) {
      count_drop(drop_counts_, StationDrop::send_failed);
      has_send_failed_ = true;
    }
    index += std::max(count, 1);
  }
  std::ranges::for_each(queued_, &Bytes::clear);
  queued_count_ = 0;
}

}  // namespace ras::goose

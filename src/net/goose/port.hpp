#pragma once

#include <map>
#include <memory>

#include "net/goose/link_socket.hpp"
#include "net/goose/next_hop.hpp"
#include "net/goose/routable_session.hpp"

namespace ras::goose {

struct ReceivedPdu {
  Pdu pdu;
  /// The kernel's receive time, on the wall clock.
  TimePoint received_at{};
  /// Of its HMAC; 0 if the link has no key.
  std::uint8_t tag_size = 0;
};

/// Sends and receives GOOSE messages in batches, on either kind of link. No call blocks or
/// allocates.
class Port {
 public:
  static constexpr std::size_t batch_size = 16;
  static constexpr std::size_t max_received_pdus = batch_size * max_pdus_per_datagram;

  /// Throws std::system_error. drop_counts must outlive the port. On a UDP link, up to
  /// messages_per_datagram queued messages share a datagram. That saves the receiver a wake-up for
  /// each (journal/station-lan.md), but not every device reads more than the first.
  Port(StationLink link, StationDropCounts& drop_counts, std::size_t messages_per_datagram = 1);

  int get_descriptor() const { return socket_.descriptor.get(); }
  /// See LinkSocket::network_changes; -1 if that is not open.
  int get_change_descriptor() const { return socket_.network_changes.get(); }
  /// Unlike the other calls, it allocates.
  void handle_network_changes() { follow_network_changes(link_, socket_); }

  /// Reads up to batch_size packets. The result is valid until the next call.
  std::span<const ReceivedPdu> receive_messages();

  /// A device may drop every HMAC whose size is not its own. From this call on, each datagram is
  /// also sent with this size.
  void add_tag_size(std::uint8_t tag_size);
  /// While set, each datagram is sent with every size, for a device that has not been heard.
  void set_all_tag_sizes_sent(bool is_set) { are_all_tag_sizes_sent_ = is_set; }

  /// Copies the message, which leaves at flush_messages or when the batch is full.
  void queue_message(const Pdu& pdu);
  /// Returns false if a message that was queued since the last call has not been sent.
  bool flush_messages();

 private:
  void decode_packet(ByteView packet, TimePoint received_at);
  void finish_packet();
  void add_finished_packet();
  void send_packets();

  StationLink link_;
  StationDropCounts& drop_counts_;
  std::size_t messages_per_datagram_;
  LinkSocket socket_;
  /// Both are present on a UDP link.
  std::optional<NextHop> next_hop_;
  std::optional<RoutableSession> session_;
  /// RoutableSession::list_other_tag_sizes, each with whether a device has used it.
  std::map<std::uint8_t, bool> other_tag_sizes_;
  bool are_all_tag_sizes_sent_ = false;
  /// The datagram that is being converted.
  Bytes original_;
  std::unique_ptr<std::uint8_t[]> receive_buffer_;
  std::vector<Pdu> decoded_;
  std::vector<ReceivedPdu> received_;
  std::array<Bytes, batch_size> queued_;
  /// The finished packets, and the messages in the one after them.
  std::size_t queued_count_ = 0;
  std::size_t unfinished_message_count_ = 0;
  bool has_send_failed_ = false;
};

}  // namespace ras::goose

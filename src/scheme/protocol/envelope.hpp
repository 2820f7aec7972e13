#pragma once

// Authentication and encoding of WAN datagrams; docs/reference/protocol.md gives the layout.

#include <functional>
#include <memory>

#include "scheme/protocol/keys.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

struct ReceivedMessage {
  NodeId sender;
  Message message;
};

/// Reads the header only.
bool is_event_notice(ByteView datagram);

/// Decodes an event notice WITHOUT checking its origin, so that a node can drop a copy that would
/// change nothing before it pays for a signature check. The result points into buffer, and is null
/// for any other datagram.
const EventNotice* peek_event_notice(ByteView datagram, Message& buffer);

/// A message into which a notice is decoded without allocating.
Message make_notice_buffer();

/// Seals and opens one node's datagrams. Not thread-safe: give each thread its own.
class Authenticator {
 public:
  using RecordFilter = std::function<bool(const EventRecord&)>;

  Authenticator(NodeId self, const KeyRing& keys);
  Authenticator(Authenticator&&) noexcept;
  Authenticator& operator=(Authenticator&&) noexcept;
  ~Authenticator();

  /// Replaces the content of datagram.
  void seal(const Destination& destination, const Message& message, Bytes& datagram);

  // Without multicast, a detector's notice to a substation can have a MAC in place of signatures.

  /// Returns whether seal_path_notice can be used for the substation.
  bool derive_path_key(std::uint32_t substation);
  /// What all the copies of the notice have in common.
  Bytes encode_path_notice(const Message& notice) const;
  /// Replaces the content of datagram. Returns false if the path key is not derived.
  bool seal_path_notice(std::uint32_t substation, ByteView content, Bytes& datagram) const;

  /// Checks the origin of a datagram, any certificate that it needs, and that the sender's role may
  /// send its type. The caller checks that the sender owns the feeders, points or contingencies
  /// that the message names.
  std::variant<ReceivedMessage, DropCause> open(ByteView datagram);
  /// The same into received, whose storage a notice reuses. A notice's earlier events that satisfy
  /// is_redundant are removed, with no check of their signatures.
  std::optional<DropCause> open(ByteView datagram, ReceivedMessage& received,
                                const RecordFilter& is_redundant = {});

  /// Signs a statement of protocol/certificates.hpp under one of the ring's epochs.
  Signature sign_statement(std::uint8_t epoch, ByteView statement);
  /// Signs the manifest of a table's fragments; controllers only.
  void sign_fragments(std::span<TableFragment> fragments);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ras

#pragma once

// Routable GOOSE: the session protocol of IEC 61850-90-5, in a UDP datagram. Version 2 is sent;
// versions 1 and 2 are received. Encryption and GMAC are not supported.

#include <sodium/crypto_auth_hmacsha256.h>

#include "net/goose/pdu.hpp"
#include "net/goose/station_drops.hpp"

namespace ras::goose {

inline constexpr std::size_t max_pdus_per_datagram = 8;

class RoutableSession {
 public:
  /// With an empty key, nothing is signed and no signature is checked.
  RoutableSession(ByteView key, std::uint32_t key_id);

  /// Adds a message to a datagram that is empty or not yet finished.
  void append_message(const Pdu& pdu, Bytes& datagram);
  /// Sets the lengths, and appends the signature: HMAC-SHA256 truncated to 128 bits.
  void finish_datagram(Bytes& datagram) const;
  /// Replaces the content of datagram with one message.
  void encode_datagram(const Pdu& pdu, Bytes& datagram);

  /// Appends all of the datagram's messages to pdus, or none of them and returns the cause.
  std::optional<StationDrop> decode_datagram(ByteView datagram, std::vector<Pdu>& pdus) const;

 private:
  using Hmac = std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES>;

  Hmac compute_hmac(ByteView bytes) const;
  bool has_valid_signature(ByteView signed_bytes, ByteView trailer) const;

  /// The hash state after the key, so that a message does not hash the key again.
  std::optional<crypto_auth_hmacsha256_state> keyed_state_;
  std::uint32_t key_id_;
  std::uint32_t datagram_number_ = 0;
};

}  // namespace ras::goose

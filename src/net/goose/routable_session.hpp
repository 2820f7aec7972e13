#pragma once

// Routable GOOSE: the session protocol of IEC 61850-90-5, in a UDP datagram. Versions 1 and 2
// are supported, with each HMAC-SHA256 tag size of the standard. Encryption and GMAC are not.

#include <sodium/crypto_auth_hmacsha256.h>

#include "net/goose/pdu.hpp"
#include "net/goose/station_drops.hpp"

namespace ras::goose {

inline constexpr std::size_t max_pdus_per_datagram = 8;

/// In bytes, of HMAC-SHA256-80, -128 and -256, which are the MAC algorithms 1 to 3.
inline constexpr std::array<std::uint8_t, 3> hmac_tag_sizes = {10, 16, 32};
inline constexpr std::uint8_t default_tag_size = 16;

class RoutableSession {
 public:
  /// With an empty key, nothing is signed and no signature is checked. With required_tag_size, no
  /// other size is sent or accepted. Both versions are accepted, whatever sent_version is.
  RoutableSession(ByteView key, std::uint32_t key_id,
                  std::optional<std::uint8_t> required_tag_size = std::nullopt,
                  std::uint8_t sent_version = 2);

  /// The sizes that decode_datagram accepts, other than that of finish_datagram.
  std::vector<std::uint8_t> list_other_tag_sizes() const;
  /// Of a datagram that decode_datagram has accepted; 0 without a key.
  std::uint8_t read_tag_size(ByteView datagram) const;

  /// Adds a message to a datagram that is empty or not yet finished.
  void append_message(const Pdu& pdu, Bytes& datagram);
  /// Sets the lengths, and appends the signature.
  void finish_datagram(Bytes& datagram) const;
  /// Replaces the content of converted with the finished datagram with another tag size.
  void convert_datagram(ByteView datagram, std::uint8_t tag_size, Bytes& converted) const;
  /// Replaces the content of datagram with one message.
  void encode_datagram(const Pdu& pdu, Bytes& datagram);

  /// Appends all of the datagram's messages to pdus, or none of them and returns the cause.
  std::optional<StationDrop> decode_datagram(ByteView datagram, std::vector<Pdu>& pdus) const;

 private:
  using Hmac = std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES>;

  void append_header(Bytes& datagram, std::uint32_t datagram_number, std::uint8_t tag_size) const;
  void append_signature(Bytes& datagram, std::uint8_t tag_size) const;
  Hmac compute_hmac(ByteView bytes) const;
  bool has_valid_signature(ByteView signed_bytes, ByteView trailer) const;

  /// The hash state after the key, so that a message does not hash the key again.
  std::optional<crypto_auth_hmacsha256_state> keyed_state_;
  std::uint32_t key_id_;
  std::optional<std::uint8_t> required_tag_size_;
  std::uint8_t sent_tag_size_ = 0;
  std::uint8_t sent_version_;
  std::uint32_t datagram_number_ = 0;
};

}  // namespace ras::goose

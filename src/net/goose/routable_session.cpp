#include "net/goose/routable_session.hpp"

#include <sodium/utils.h>

namespace ras::goose {
namespace {

/// The unit data header of ITU-T X.234 (length 1, code 0x40), then the session identifier of GOOSE.
constexpr std::uint32_t datagram_prefix = 0x0140A1;
constexpr std::uint8_t common_header_tag = 0x80;
/// SPDU length, SPDU number, version, key times, key ID and the length of an empty IV.
constexpr std::uint8_t common_header_size = 4 + 4 + 2 + 4 + 2 + 4 + 1;
constexpr std::uint16_t sent_version = 2;
constexpr std::uint8_t goose_payload_tag = 0x81;
constexpr std::uint8_t signature_tag = 0x85;
constexpr std::uint8_t sent_signature_size = 16;
constexpr std::size_t apdu_length_size = 2;
/// In a sent datagram. Each follows the four-byte length that counts from it.
constexpr std::size_t spdu_offset = 10;
constexpr std::size_t payload_offset = 6 + common_header_size + 4;

struct SessionHeader {
  std::uint32_t key_id = 0;
  std::size_t payload_size = 0;
};

void append_session_header(Bytes& datagram, std::uint32_t datagram_number, std::uint32_t key_id) {
  append_big_endian(datagram, datagram_prefix, 3);
  datagram.push_back(common_header_size + 2);
  datagram.push_back(common_header_tag);
  datagram.push_back(common_header_size);
  append_big_endian(datagram, 0, 4);  // SPDU length.
  append_big_endian(datagram, datagram_number, 4);
  append_big_endian(datagram, sent_version, 2);
  append_big_endian(datagram, 0, 4 + 2);  // Key times: the key is static.
  append_big_endian(datagram, key_id, 4);
  datagram.push_back(0);              // No initialization vector.
  append_big_endian(datagram, 0, 4);  // Payload length.
}

/// Implementations disagree on what the header's three length fields count, so none is used.
std::optional<SessionHeader> read_session_header(ByteReader& reader) {
  const std::uint64_t prefix = reader.read_big_endian(3);
  reader.read_byte();
  const std::uint8_t header_tag = reader.read_byte();
  reader.read_bytes(1 + 4 + 4);  // Header length, SPDU length, SPDU number.
  const std::uint64_t version = reader.read_big_endian(2);
  reader.read_bytes(4 + 2);  // Key times.
  if (version == 1) {
    reader.read_bytes(2);  // Encryption and signature algorithms.
  }
  SessionHeader header;
  header.key_id = static_cast<std::uint32_t>(reader.read_big_endian(4));
  if (version == 2) {
    reader.read_bytes(reader.read_byte());  // Initialization vector.
  }
  header.payload_size = reader.read_big_endian(4);
  const bool is_valid = !reader.has_failed() && prefix == datagram_prefix &&
                        header_tag == common_header_tag && (version == 1 || version == 2);
  return is_valid ? std::optional(header) : std::nullopt;
}

std::optional<Pdu> read_payload_element(ByteReader& reader) {
  const std::uint8_t tag = reader.read_byte();
  const bool is_simulated = reader.read_byte() != 0;
  const auto app_id = static_cast<std::uint16_t>(reader.read_big_endian(2));
  const std::size_t apdu_length = reader.read_big_endian(apdu_length_size);
  const std::size_t size_before = reader.get_remaining().size();
  auto pdu = read_pdu(reader);
  const std::size_t pdu_size = size_before - reader.get_remaining().size();
  // Some senders count the length field itself, and some do not.
  if (!pdu || tag != goose_payload_tag ||
      (apdu_length != pdu_size && apdu_length != pdu_size + apdu_length_size)) {
    return std::nullopt;
  }
  pdu->app_id = app_id;
  pdu->is_simulated |= is_simulated;
  return pdu;
}

}  // namespace

RoutableSession::RoutableSession(ByteView key, std::uint32_t key_id) : key_id_(key_id) {
  if (!key.empty()) {
    crypto_auth_hmacsha256_init(&keyed_state_.emplace(), key.data(), key.size());
  }
}

void RoutableSession::append_message(const Pdu& pdu, Bytes& datagram) {
  if (datagram.empty()) {
    append_session_header(datagram, datagram_number_++, key_id_);
  }
  datagram.push_back(goose_payload_tag);
  datagram.push_back(pdu.is_simulated ? 1 : 0);
  append_big_endian(datagram, pdu.app_id, 2);
  const std::size_t apdu_offset = datagram.size();
  append_big_endian(datagram, 0, apdu_length_size);
  append_pdu(datagram, pdu);
  // libiec61850 requires this length to count its own field; Wireshark accepts either.
  overwrite_big_endian(datagram, apdu_offset, datagram.size() - apdu_offset, apdu_length_size);
}

void RoutableSession::finish_datagram(Bytes& datagram) const {
  const std::size_t size = datagram.size();
  const std::size_t trailer_size = keyed_state_ ? 2 + sent_signature_size : 0;
  overwrite_big_endian(datagram, payload_offset - 4, size - payload_offset, 4);
  overwrite_big_endian(datagram, spdu_offset - 4, size + trailer_size - spdu_offset, 4);
  if (keyed_state_) {
    const Hmac hmac = compute_hmac(datagram);
    append_ber_element(datagram, signature_tag, ByteView(hmac).first(sent_signature_size));
  }
}

void RoutableSession::encode_datagram(const Pdu& pdu, Bytes& datagram) {
  datagram.clear();
  append_message(pdu, datagram);
  finish_datagram(datagram);
}

std::optional<StationDrop> RoutableSession::decode_datagram(ByteView datagram,
                                                            std::vector<Pdu>& pdus) const {
  ByteReader reader(datagram);
  const auto header = read_session_header(reader);
  ByteReader payload(reader.read_bytes(header ? header->payload_size : 0));
  if (payload.get_remaining().empty()) {
    return StationDrop::malformed;
  }
  const ByteView trailer = reader.get_remaining();
  const ByteView signed_bytes = datagram.first(datagram.size() - trailer.size());
  if (keyed_state_ && (header->key_id != key_id_ || !has_valid_signature(signed_bytes, trailer))) {
    return StationDrop::bad_authenticator;
  }
  const std::size_t initial_count = pdus.size();
  while (!payload.get_remaining().empty()) {
    const auto pdu = read_payload_element(payload);
    if (!pdu || pdus.size() - initial_count == max_pdus_per_datagram) {
      pdus.resize(initial_count);
      return StationDrop::malformed;
    }
    pdus.push_back(*pdu);
  }
  return std::nullopt;
}

RoutableSession::Hmac RoutableSession::compute_hmac(ByteView bytes) const {
  crypto_auth_hmacsha256_state state = *keyed_state_;
  Hmac hmac{};
  crypto_auth_hmacsha256_update(&state, bytes.data(), bytes.size());
  crypto_auth_hmacsha256_final(&state, hmac.data());
  return hmac;
}

bool RoutableSession::has_valid_signature(ByteView signed_bytes, ByteView trailer) const {
  ByteReader reader(trailer);
  const auto signature = read_ber_element(reader);
  if (!signature || signature->tag != signature_tag) {
    return false;
  }
  const std::size_t size = signature->content.size();
  return (size == sent_signature_size || size == sizeof(Hmac)) &&
         sodium_memcmp(compute_hmac(signed_bytes).data(), signature->content.data(), size) == 0;
}

}  // namespace ras::goose

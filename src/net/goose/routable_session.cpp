#include "net/goose/routable_session.hpp"

#include <sodium/utils.h>

#include <algorithm>

namespace ras::goose {
namespace {

/// The unit data header of ITU-T X.234 (length 1, code 0x40), then the session identifier of GOOSE.
constexpr std::uint32_t datagram_prefix = 0x0140A1;
constexpr std::uint8_t common_header_tag = 0x80;
constexpr std::uint8_t goose_payload_tag = 0x81;
constexpr std::uint8_t signature_tag = 0x85;
constexpr std::size_t apdu_length_size = 2;
/// It follows the four-byte length that counts from it.
constexpr std::size_t spdu_offset = 10;

struct SessionHeader {
  std::uint32_t datagram_number = 0;
  std::uint32_t key_id = 0;
  std::size_t payload_size = 0;
};

/// SPDU length, SPDU number, version, key times and key ID. Version 1 adds two algorithms, and
/// version 2 the length of an empty initialization vector.
std::uint8_t get_common_header_size(std::uint8_t version) {
  return 4 + 4 + 2 + 4 + 2 + 4 + (version == 1 ? 2 : 1);
}

/// Implementations disagree on what the header's three length fields count, so none is used.
std::optional<SessionHeader> read_session_header(ByteReader& reader) {
  const std::uint64_t prefix = reader.read_big_endian(3);
  reader.read_byte();
  const std::uint8_t header_tag = reader.read_byte();
  reader.read_bytes(1 + 4);  // Header length, SPDU length.
  SessionHeader header{static_cast<std::uint32_t>(reader.read_big_endian(4))};
  const std::uint64_t version = reader.read_big_endian(2);
  reader.read_bytes(4 + 2);  // Key times.
  if (version == 1) {
    reader.read_bytes(2);  // Encryption and signature algorithms.
  }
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

RoutableSession::RoutableSession(ByteView key, std::uint32_t key_id,
                                 std::optional<std::uint8_t> required_tag_size,
                                 std::uint8_t sent_version)
    : key_id_(key_id), required_tag_size_(required_tag_size), sent_version_(sent_version) {
  if (!key.empty()) {
    crypto_auth_hmacsha256_init(&keyed_state_.emplace(), key.data(), key.size());
    sent_tag_size_ = required_tag_size.value_or(default_tag_size);
  }
}

std::vector<std::uint8_t> RoutableSession::list_other_tag_sizes() const {
  std::vector<std::uint8_t> sizes;
  if (keyed_state_ && !required_tag_size_) {
    std::ranges::remove_copy(hmac_tag_sizes, std::back_inserter(sizes), sent_tag_size_);
  }
  return sizes;
}

std::uint8_t RoutableSession::read_tag_size(ByteView datagram) const {
  if (!keyed_state_) {
    return 0;
  }
  ByteReader reader(datagram);
  reader.read_bytes(read_session_header(reader).value().payload_size);
  return static_cast<std::uint8_t>(read_ber_element(reader).value().content.size());
}

void RoutableSession::append_header(Bytes& datagram, std::uint32_t datagram_number,
                                    std::uint8_t tag_size) const {
  const std::uint8_t common_header_size = get_common_header_size(sent_version_);
  append_big_endian(datagram, datagram_prefix, 3);
  datagram.push_back(common_header_size + 2);
  datagram.push_back(common_header_tag);
  datagram.push_back(common_header_size);
  append_big_endian(datagram, 0, 4);  // SPDU length.
  append_big_endian(datagram, datagram_number, 4);
  append_big_endian(datagram, sent_version_, 2);
  append_big_endian(datagram, 0, 4 + 2);  // Key times: the key is static.
  if (sent_version_ == 1) {
    datagram.push_back(0);  // No encryption.
    datagram.push_back(std::ranges::upper_bound(hmac_tag_sizes, tag_size) - hmac_tag_sizes.begin());
  }
  append_big_endian(datagram, key_id_, 4);
  if (sent_version_ == 2) {
    datagram.push_back(0);  // No initialization vector.
  }
  append_big_endian(datagram, 0, 4);  // Payload length.
}

void RoutableSession::append_message(const Pdu& pdu, Bytes& datagram) {
  if (datagram.empty()) {
    append_header(datagram, datagram_number_++, sent_tag_size_);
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
  append_signature(datagram, sent_tag_size_);
}

void RoutableSession::convert_datagram(ByteView datagram, std::uint8_t tag_size,
                                       Bytes& converted) const {
  ByteReader reader(datagram);
  const SessionHeader header = read_session_header(reader).value();
  const ByteView payload = reader.read_bytes(header.payload_size);
  converted.clear();
  append_header(converted, header.datagram_number, tag_size);
  converted.insert(converted.end(), payload.begin(), payload.end());
  append_signature(converted, tag_size);
}

void RoutableSession::append_signature(Bytes& datagram, std::uint8_t tag_size) const {
  const std::size_t size = datagram.size();
  const std::size_t payload_offset = 6 + get_common_header_size(sent_version_) + 4;
  const std::size_t trailer_size = keyed_state_ ? 2 + tag_size : 0;
  overwrite_big_endian(datagram, payload_offset - 4, size - payload_offset, 4);
  overwrite_big_endian(datagram, spdu_offset - 4, size + trailer_size - spdu_offset, 4);
  if (keyed_state_) {
    const Hmac hmac = compute_hmac(datagram);
    append_ber_element(datagram, signature_tag, ByteView(hmac).first(tag_size));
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
  return (required_tag_size_ ? size == *required_tag_size_
                             : std::ranges::count(hmac_tag_sizes, size) > 0) &&
         sodium_memcmp(compute_hmac(signed_bytes).data(), signature->content.data(), size) == 0;
}

}  // namespace ras::goose

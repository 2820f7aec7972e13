#include "net/goose/ethernet_frame.hpp"

namespace ras::goose {
namespace {

constexpr std::uint16_t vlan_ether_type = 0x8100;
constexpr unsigned vlan_priority_shift = 13;
/// APPID, Length, Reserved 1 and Reserved 2. Length counts them.
constexpr std::size_t header_size = 8;
/// In Reserved 1; mirrors the simulation field of the PDU.
constexpr std::uint16_t simulated_bit = 0x8000;

}  // namespace

void encode_ethernet_frame(const Pdu& pdu, const EthernetLink& link, const MacAddress& source,
                           Bytes& frame) {
  frame.assign(link.destination.begin(), link.destination.end());
  frame.insert(frame.end(), source.begin(), source.end());
  if (link.vlan_id) {
    append_big_endian(frame, vlan_ether_type, 2);
    append_big_endian(frame, unsigned{link.vlan_priority} << vlan_priority_shift | *link.vlan_id,
                      2);
  }
  append_big_endian(frame, goose_ether_type, 2);
  const std::size_t header_offset = frame.size();
  append_big_endian(frame, pdu.app_id, 2);
  append_big_endian(frame, 0, 2);
  append_big_endian(frame, pdu.is_simulated ? simulated_bit : 0, 2);
  append_big_endian(frame, 0, 2);
  append_pdu(frame, pdu);
  overwrite_big_endian(frame, header_offset + 2, frame.size() - header_offset, 2);
}

std::optional<Pdu> decode_ethernet_frame(ByteView frame) {
  ByteReader reader(frame);
  reader.read_bytes(2 * sizeof(MacAddress));
  std::uint64_t ether_type = reader.read_big_endian(2);
  if (ether_type == vlan_ether_type) {
    reader.read_bytes(2);
    ether_type = reader.read_big_endian(2);
  }
  const auto app_id = static_cast<std::uint16_t>(reader.read_big_endian(2));
  const std::size_t length = reader.read_big_endian(2);
  const bool is_simulated = (reader.read_big_endian(2) & simulated_bit) != 0;
  reader.read_bytes(2);
  if (ether_type != goose_ether_type || length < header_size) {
    return std::nullopt;
  }
  ByteReader pdu_reader(reader.read_bytes(length - header_size));
  auto pdu = read_pdu(pdu_reader);
  if (pdu) {
    pdu->app_id = app_id;
    pdu->is_simulated |= is_simulated;
  }
  return pdu;
}

}  // namespace ras::goose

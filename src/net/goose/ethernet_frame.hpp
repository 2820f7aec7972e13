#pragma once

// GOOSE in an Ethernet frame, IEC 61850-8-1 annex C.

#include "net/goose/pdu.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras::goose {

inline constexpr std::uint16_t goose_ether_type = 0x88B8;

/// Replaces the content of frame.
void encode_ethernet_frame(const Pdu& pdu, const EthernetLink& link, const MacAddress& source,
                           Bytes& frame);

/// Accepts a frame with or without an IEEE 802.1Q tag, and ignores padding and trailers.
std::optional<Pdu> decode_ethernet_frame(ByteView frame);

}  // namespace ras::goose

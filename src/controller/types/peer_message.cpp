#include "controller/types/peer_message.hpp"

#include "base/codec.hpp"

namespace ras {

Bytes encode_peer_message(const PeerMessage& message) {
  return encode(message);
}

std::optional<PeerMessage> decode_peer_message(ByteView bytes) {
  return decode<PeerMessage>(bytes);
}

}  // namespace ras

#pragma once

#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/node_keys.hpp"

namespace ras {

/// The last few contents with their signatures. Repeats are byte-identical, and signing or
/// verifying one costs about a thousand times more than comparing it.
class SignatureCache {
 public:
  SignatureCache();

  const Signature* find(ByteView content) const;
  void add(ByteView content, ByteView signature);

 private:
  std::array<std::pair<Bytes, Signature>, 8> entries_;
  std::size_t next_index_ = 0;
};

/// One node's use of one epoch's keys.
class EpochKeys {
 public:
  EpochKeys(NodeId self, KeyEpoch keys);

  Signature sign(ByteView content);
  /// content is a frame's header and body.
  Digest compute_mac(NodeId recipient, ByteView content);

  std::optional<DropCause> verify_signature(NodeId signer, ByteView content, ByteView signature);
  std::optional<DropCause> verify_mac(const Frame& frame);

 private:
  const SecretKey& get_mac_key(NodeId peer);
  const PublicKey* find_public_key(NodeId node) const;

  NodeId self_;
  KeyEpoch keys_;
  SigningKeyPair signing_keys_;
  SecretKey own_mac_key_{};
  /// By node index, and derived on first use. A hash table costs each datagram two more cache
  /// misses.
  std::vector<std::optional<SecretKey>> detector_mac_keys_;
  std::vector<std::optional<SecretKey>> substation_mac_keys_;
  SignatureCache signed_;
  SignatureCache verified_;
};

}  // namespace ras

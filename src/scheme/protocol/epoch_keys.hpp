#pragma once

#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/node_keys.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// The last few contents with their signatures. Repeats are byte-identical, and signing or
/// verifying one costs about a thousand times more than comparing it.
class SignatureCache {
 public:
  SignatureCache();

  const Signature* find(NodeId signer, ByteView content) const;
  void add(NodeId signer, ByteView content, ByteView signature);

 private:
  struct Entry {
    NodeId signer;
    Bytes content;
    Signature signature{};
  };

  std::array<Entry, 8> entries_;
  std::size_t next_index_ = 0;
};

/// One node's use of one epoch's keys.
class EpochKeys {
 public:
  EpochKeys(NodeId self, KeyEpoch keys);

  bool is_individual() const { return keys_.scheme == KeyScheme::individual; }
  /// Frame::group_tag_count for a MAC.
  std::uint8_t count_group_tags(const Destination& destination) const;

  Signature sign(ByteView content);
  /// datagram is a frame's header and body.
  void append_mac(const Destination& destination, Bytes& datagram);

  std::optional<DropCause> verify_signature(NodeId signer, ByteView content, ByteView signature);
  /// Whether the signatures are valid, and those of a majority of the controllers.
  std::optional<DropCause> verify_majority(ByteView statement,
                                           std::span<const ControllerSignature> signatures);
  std::optional<DropCause> verify_mac(const Frame& frame);

  /// A detector's call, which costs about two signature checks the first time.
  bool derive_path_key(std::uint32_t substation);
  /// Returns false, and appends nothing, unless derive_path_key has succeeded for the substation.
  bool append_path_mac(std::uint32_t substation, Bytes& datagram) const;
  /// A substation's call. It derives the key unless the detector has sent recently.
  std::optional<DropCause> verify_path_mac(const Frame& frame);

 private:
  using GroupKey = std::array<std::uint8_t, 16>;

  /// Returns nullptr if this node shares no key with the peer.
  const GroupKey* find_group_key(NodeId peer);
  /// Returns nullptr if this node shares no key with the peer.
  const SecretKey* find_mac_key(NodeId peer);

  NodeId self_;
  KeyEpoch keys_;
  SigningKeyPair signing_keys_;
  SecretKey own_mac_key_{};
  /// A controller's under KeyScheme::shared: by node index, and derived on first use. A hash table
  /// costs each datagram two more cache misses.
  std::vector<std::optional<SecretKey>> detector_mac_keys_;
  std::vector<std::optional<SecretKey>> substation_mac_keys_;
  /// Indexed like PairKeys, and derived on first use.
  std::array<std::vector<std::optional<GroupKey>>, 3> group_keys_;
  /// A detector's, by substation.
  std::vector<std::optional<SecretKey>> path_keys_;
  /// A substation's latest, each with its detector.
  std::array<std::optional<std::pair<std::uint32_t, SecretKey>>, 16> recent_path_keys_;
  std::size_t next_path_key_index_ = 0;
  SignatureCache signed_;
  SignatureCache verified_;
};

}  // namespace ras

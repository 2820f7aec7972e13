#pragma once

#include "scheme/protocol/digest.hpp"

namespace ras {

/// A Merkle tree. A leaf must be the digest of an encoded array, so that it is not that of a
/// parent.
class HashTree {
 public:
  /// leaves is not empty.
  explicit HashTree(std::span<const Digest> leaves);

  const Digest& get_root() const { return nodes_[1]; }
  std::vector<Digest> make_proof(std::uint32_t leaf_index) const;

 private:
  /// A binary heap: node n has the children 2n and 2n + 1, and node 1 is the root.
  std::vector<Digest> nodes_;
};

/// Returns nullopt if the proof is too short for leaf_index.
std::optional<Digest> compute_tree_root(Digest leaf, std::uint32_t leaf_index,
                                        std::span<const Digest> proof);

}  // namespace ras

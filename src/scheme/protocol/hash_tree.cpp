#include "scheme/protocol/hash_tree.hpp"

#include <algorithm>
#include <bit>

namespace ras {
namespace {

Digest hash_parent(const Digest& left, const Digest& right) {
  std::array<std::uint8_t, 1 + 2 * sizeof(Digest)> content{};
  std::ranges::copy(right, std::ranges::copy(left, content.begin() + 1).out);
  return compute_digest(content);
}

}  // namespace

HashTree::HashTree(std::span<const Digest> leaves) : nodes_(2 * std::bit_ceil(leaves.size())) {
  const std::size_t leaf_count = nodes_.size() / 2;
  std::ranges::copy(leaves, &nodes_[leaf_count]);
  for (std::size_t node = leaf_count - 1; node >= 1; --node) {
    nodes_[node] = hash_parent(nodes_[2 * node], nodes_[2 * node + 1]);
  }
}

std::vector<Digest> HashTree::make_proof(std::uint32_t leaf_index) const {
  std::vector<Digest> proof;
  for (std::size_t node = nodes_.size() / 2 + leaf_index; node > 1; node /= 2) {
    proof.push_back(nodes_[node ^ 1]);
  }
  return proof;
}

std::optional<Digest> compute_tree_root(Digest leaf, std::uint32_t leaf_index,
                                        std::span<const Digest> proof) {
  for (const Digest& sibling : proof) {
    leaf = leaf_index % 2 == 0 ? hash_parent(leaf, sibling) : hash_parent(sibling, leaf);
    leaf_index /= 2;
  }
  return leaf_index == 0 ? std::optional(leaf) : std::nullopt;
}

}  // namespace ras

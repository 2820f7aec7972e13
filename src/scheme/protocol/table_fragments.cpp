#include "scheme/protocol/table_fragments.hpp"

#include <algorithm>
#include <bit>

#include "base/codec.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

/// With the manifest, the signature and a proof of max_proof_length, this fills a datagram.
constexpr std::size_t fragment_payload_size = 816;
constexpr std::size_t max_proof_length = 13;
constexpr std::uint8_t image_format_version = 1;

struct FirstSection {
  TableHeader header;
  Bytes common;

  RAS_FIELDS(header, common)
};

// A leaf is an encoded array and a parent starts with a zero byte, so they cannot be confused.
Digest hash_leaf(const TableFragment& fragment) {
  return compute_digest(
      encode(std::tie(fragment.section, fragment.index, fragment.count, fragment.payload)));
}

Digest hash_parent(const Digest& left, const Digest& right) {
  std::array<std::uint8_t, 1 + 2 * sizeof(Digest)> content{};
  std::ranges::copy(right, std::ranges::copy(left, content.begin() + 1).out);
  return compute_digest(content);
}

void append_section(std::uint32_t section, ByteView bytes, std::vector<TableFragment>& fragments) {
  const auto count = static_cast<std::uint32_t>(
      std::max<std::size_t>(1, (bytes.size() + fragment_payload_size - 1) / fragment_payload_size));
  for (std::uint32_t index = 0; index < count; ++index) {
    const ByteView payload = bytes.first(std::min(fragment_payload_size, bytes.size()));
    bytes = bytes.subspan(payload.size());
    fragments.push_back({.section = section,
                         .index = index,
                         .count = count,
                         .payload = {payload.begin(), payload.end()},
                         .leaf_index = static_cast<std::uint32_t>(fragments.size())});
  }
}

std::vector<TableFragment> split_sections(const TableImage& image) {
  std::vector<TableFragment> fragments;
  append_section(0, encode(FirstSection{image.header, image.common}), fragments);
  for (std::uint32_t zone = 0; zone < image.zones.size(); ++zone) {
    append_section(1 + zone, image.zones[zone], fragments);
  }
  return fragments;
}

}  // namespace

bool is_retained(const TableId& table, const TableId& newest) {
  const Duration age = newest.snapshot_time - table.snapshot_time;
  return table > newest || (age >= 0us && age <= timing::table_retention);
}

bool can_split_into_fragments(const TableImage& image) {
  return split_sections(image).size() <= std::size_t{1} << max_proof_length;
}

std::vector<TableFragment> split_into_fragments(const TableImage& image) {
  std::vector<TableFragment> fragments = split_sections(image);
  const auto section_count = static_cast<std::uint32_t>(1 + image.zones.size());
  const std::size_t leaf_count = std::bit_ceil(fragments.size());
  RAS_CHECK(leaf_count <= std::size_t{1} << max_proof_length, "version {} has {} fragments",
            image.id.version, fragments.size());

  // A binary heap: node n has the children 2n and 2n + 1, and node 1 is the root.
  std::vector<Digest> tree(2 * leaf_count);
  std::ranges::transform(fragments, &tree[leaf_count], hash_leaf);
  for (std::size_t node = leaf_count - 1; node >= 1; --node) {
    tree[node] = hash_parent(tree[2 * node], tree[2 * node + 1]);
  }
  for (TableFragment& fragment : fragments) {
    fragment.manifest = {image.id, tree[1], section_count};
    for (std::size_t node = leaf_count + fragment.leaf_index; node > 1; node /= 2) {
      fragment.proof.push_back(tree[node ^ 1]);
    }
  }
  return fragments;
}

bool has_valid_proof(const TableFragment& fragment) {
  Digest digest = hash_leaf(fragment);
  std::uint32_t node = fragment.leaf_index;
  for (const Digest& sibling : fragment.proof) {
    digest = node % 2 == 0 ? hash_parent(digest, sibling) : hash_parent(sibling, digest);
    node /= 2;
  }
  return node == 0 && digest == fragment.manifest.root;
}

std::optional<TableImage> join_sections(const TableId& table, std::vector<Bytes> sections) {
  auto first = sections.empty() ? std::nullopt : decode<FirstSection>(sections.front());
  if (!first) {
    return std::nullopt;
  }
  sections.erase(sections.begin());
  return TableImage{table, std::move(first->header), std::move(first->common), std::move(sections)};
}

Bytes encode_table_image(const TableImage& image) {
  return add_checksum(image_format_version, encode(image));
}

std::optional<TableImage> decode_table_image(ByteView bytes) {
  const auto content = remove_checksum(image_format_version, bytes);
  return content ? decode<TableImage>(*content) : std::nullopt;
}

}  // namespace ras

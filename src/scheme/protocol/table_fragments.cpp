#include "scheme/protocol/table_fragments.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "scheme/protocol/hash_tree.hpp"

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

Digest hash_leaf(const TableFragment& fragment) {
  return compute_digest(
      encode(std::tie(fragment.section, fragment.index, fragment.count, fragment.payload)));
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

std::size_t count_fragments(const TableImage& image) {
  return split_sections(image).size();
}

bool can_split_into_fragments(const TableImage& image) {
  return count_fragments(image) <= std::size_t{1} << max_proof_length;
}

std::vector<TableFragment> split_into_fragments(const TableImage& image) {
  std::vector<TableFragment> fragments = split_sections(image);
  const auto section_count = static_cast<std::uint32_t>(1 + image.zones.size());
  RAS_CHECK(fragments.size() <= std::size_t{1} << max_proof_length, "version {} has {} fragments",
            image.id.version, fragments.size());
  std::vector<Digest> leaves(fragments.size());
  std::ranges::transform(fragments, leaves.begin(), hash_leaf);
  const HashTree tree(leaves);
  for (TableFragment& fragment : fragments) {
    fragment.manifest = {image.id, tree.get_root(), section_count};
    fragment.proof = tree.make_proof(fragment.leaf_index);
  }
  return fragments;
}

bool has_valid_proof(const TableFragment& fragment) {
  return compute_tree_root(hash_leaf(fragment), fragment.leaf_index, fragment.proof) ==
         fragment.manifest.root;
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

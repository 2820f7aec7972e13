#include "scheme/protocol/table_fragments.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "scheme/protocol/push_pacing.hpp"

namespace ras {
namespace {

/// With the manifest, the signature and a proof of max_proof_length, this fills a datagram.
constexpr std::size_t fragment_payload_size = 816;
constexpr std::size_t max_proof_length = 13;
/// Leaves room for the proofs within the largest section and the largest table with a delta.
constexpr std::size_t content_payload_size = 576;
constexpr std::uint8_t image_format_version = 1;

struct FirstSection {
  TableHeader header;
  Bytes common;

  RAS_FIELDS(header, common)
};

Digest hash_leaf(std::uint32_t section, std::uint32_t index, std::uint32_t count,
                 ByteView payload) {
  thread_local Bytes encoded;
  encoded.clear();
  append_encoded(encoded,
                 std::tuple(section, index, count,
                            msgpack::type::raw_ref(reinterpret_cast<const char*>(payload.data()),
                                                   payload.size())));
  return compute_digest(encoded);
}

Digest hash_leaf(const TableFragment& fragment) {
  return hash_leaf(fragment.section, fragment.index, fragment.count, fragment.payload);
}

ByteView get_payload(ByteView bytes, std::size_t payload_size, std::uint32_t index) {
  bytes = bytes.subspan(index * payload_size);
  return bytes.first(std::min(payload_size, bytes.size()));
}

std::uint32_t count_payloads(ByteView bytes, std::size_t payload_size) {
  return static_cast<std::uint32_t>(
      std::max<std::size_t>(1, (bytes.size() + payload_size - 1) / payload_size));
}

TableFragment cut_fragment(std::uint32_t section, ByteView bytes, std::size_t payload_size,
                           std::uint32_t index) {
  const ByteView payload = get_payload(bytes, payload_size, index);
  return {.section = section,
          .index = index,
          .count = count_payloads(bytes, payload_size),
          .payload = {payload.begin(), payload.end()}};
}

std::vector<TableFragment> split_sections(std::uint32_t section, ByteView common,
                                          std::span<const Bytes> zones) {
  std::vector<ByteView> sections = {common};
  sections.insert(sections.end(), zones.begin(), zones.end());
  std::vector<TableFragment> fragments;
  for (const ByteView bytes : sections) {
    for (std::uint32_t index = 0; index < count_payloads(bytes, fragment_payload_size); ++index) {
      fragments.push_back(cut_fragment(section, bytes, fragment_payload_size, index));
    }
    ++section;
  }
  return fragments;
}

std::vector<TableFragment> split_pushed_sections(const TableImage& image) {
  const std::optional<TableDelta>& delta = image.delta;
  return split_sections(
      0, encode(FirstSection{image.header, delta ? delta->sections.at(0) : image.common}),
      delta ? std::span(delta->sections).subspan(1) : image.zones);
}

/// Returns the root. With content_roots, the first leaves are each section's first fragment and its
/// content root in turn.
Digest assign_proofs(std::span<TableFragment> fragments, std::span<const Digest> content_roots) {
  std::vector<Digest> leaves(fragments.size() + content_roots.size());
  auto next_index = static_cast<std::uint32_t>(2 * content_roots.size());
  for (TableFragment& fragment : fragments) {
    const bool has_sibling = fragment.index == 0 && !content_roots.empty();
    fragment.leaf_index = has_sibling ? 2 * fragment.section : next_index++;
    leaves[fragment.leaf_index] = hash_leaf(fragment);
    if (has_sibling) {
      leaves[fragment.leaf_index + 1] = content_roots[fragment.section];
    }
  }
  const HashTree tree(leaves);
  for (TableFragment& fragment : fragments) {
    fragment.proof = tree.make_proof(fragment.leaf_index);
  }
  return tree.get_root();
}

/// The root of the fragment's tree is the leaf with this index and proof in a larger one.
void extend_proof(TableFragment& fragment, std::uint32_t leaf_index,
                  std::span<const Digest> proof) {
  fragment.leaf_index |= leaf_index << fragment.proof.size();
  fragment.proof.insert(fragment.proof.end(), proof.begin(), proof.end());
}

/// Appends the fragments of SectionForm::frame to the pushed ones. Each form has its own subtree,
/// so that the pushed proofs grow by only one digest.
void append_frames(const TableImage& image, TableManifest& manifest,
                   std::vector<TableFragment>& fragments) {
  std::vector<TableFragment> frames =
      split_sections(manifest.get_section_number(0, SectionForm::frame), image.common, image.zones);
  const HashTree tree(std::array{manifest.root, assign_proofs(frames, {})});
  manifest.root = tree.get_root();
  std::ranges::move(frames, std::back_inserter(fragments));
  const std::array proofs = {tree.make_proof(0), tree.make_proof(1)};
  for (TableFragment& fragment : fragments) {
    const std::uint32_t form = fragment.section / manifest.section_count;
    extend_proof(fragment, form, proofs.at(form));
  }
}

}  // namespace

bool is_retained(const TableId& table, const TableId& newest) {
  const Duration age = newest.snapshot_time - table.snapshot_time;
  return table > newest || (age >= 0us && age <= timing::table_retention);
}

std::size_t count_pushed_fragments(const TableImage& image) {
  return split_pushed_sections(image).size();
}

bool can_split_into_fragments(const TableImage& image) {
  const std::size_t section_count = 1 + image.zones.size();
  return (!image.delta || (image.delta->sections.size() == section_count &&
                           image.delta->content_roots.size() == section_count)) &&
         count_pushed_fragments(image) <= std::size_t{1} << max_proof_length;
}

std::vector<TableFragment> split_into_fragments(const TableImage& image) {
  RAS_CHECK(can_split_into_fragments(image), "version {} has too many fragments", image.id.version);
  std::vector<TableFragment> fragments = split_pushed_sections(image);
  TableManifest manifest{
      .table = image.id,
      .root = assign_proofs(fragments,
                            image.delta ? image.delta->content_roots : std::span<const Digest>{}),
      .section_count = static_cast<std::uint32_t>(1 + image.zones.size()),
      .push_extension_ms = static_cast<std::uint16_t>(get_push_extension(image) / 1ms)};
  if (image.delta) {
    manifest.base_digest_prefix = image.delta->base_digest_prefix;
    append_frames(image, manifest, fragments);
  }
  for (TableFragment& fragment : fragments) {
    fragment.manifest = manifest;
  }
  return fragments;
}

std::uint32_t count_content_fragments(ByteView content) {
  return count_payloads(content, content_payload_size);
}

HashTree hash_section_content(const TableManifest& manifest, std::uint32_t section,
                              ByteView content) {
  std::vector<Digest> leaves(count_content_fragments(content));
  for (std::uint32_t index = 0; index < leaves.size(); ++index) {
    leaves[index] = hash_leaf(manifest.get_section_number(section, SectionForm::content), index,
                              leaves.size(), get_payload(content, content_payload_size, index));
  }
  return HashTree(leaves);
}

TableFragment make_content_fragment(const TableFragment& first, ByteView content,
                                    const HashTree& tree, std::uint32_t index) {
  TableFragment fragment =
      cut_fragment(first.manifest.get_section_number(first.section, SectionForm::content), content,
                   content_payload_size, index);
  fragment.manifest = first.manifest;
  fragment.key_epoch = first.key_epoch;
  fragment.signature = first.signature;
  fragment.signer = first.signer;
  fragment.leaf_index = index;
  fragment.proof = tree.make_proof(index);
  std::vector<Digest> sibling_proof = first.proof;
  sibling_proof.at(0) = hash_leaf(first);
  extend_proof(fragment, first.leaf_index ^ 1U, sibling_proof);
  return fragment;
}

bool has_valid_proof(const TableFragment& fragment) {
  return compute_tree_root(hash_leaf(fragment), fragment.leaf_index, fragment.proof) ==
         fragment.manifest.root;
}

Bytes join_payloads(std::span<const TableFragment> fragments, std::uint32_t section_number) {
  Bytes bytes;
  for (const TableFragment& fragment :
       std::ranges::equal_range(fragments, section_number, {}, &TableFragment::section)) {
    bytes.insert(bytes.end(), fragment.payload.begin(), fragment.payload.end());
  }
  return bytes;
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

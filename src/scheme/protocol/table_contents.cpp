#include "scheme/protocol/table_contents.hpp"

#include "base/parallel_for.hpp"
#include "scheme/table/section_delta.hpp"

namespace ras {
namespace {

/// With fewer, a missed table would cost a node more round trips than it costs now.
constexpr std::size_t min_saved_fragment_count = 32;

const Bytes& get_section_bytes(const TableImage& image, std::size_t section) {
  return section == 0 ? image.common : image.zones[section - 1];
}

/// Returns null if the delta cannot be applied.
SectionContent rebuild_section(std::span<const TableFragment> fragments, std::uint32_t section,
                               ByteView delta, const TableContents* base) {
  const TableManifest& manifest = fragments.front().manifest;
  if (const Bytes frame =
          join_payloads(fragments, manifest.get_section_number(section, SectionForm::frame));
      !frame.empty()) {
    return decompress_section(frame);
  }
  std::optional<Bytes> content =
      join_payloads(fragments, manifest.get_section_number(section, SectionForm::content));
  if (content->empty() && base != nullptr && section < base->sections.size() &&
      base->sections[section]) {
    content = apply_section_delta(*base->sections[section], delta);
  }
  return content ? std::make_shared<const Bytes>(std::move(*content)) : nullptr;
}

}  // namespace

TableContents decompress_table(const TableImage& image, std::optional<ZoneId> zone) {
  TableContents contents{.sections = std::vector<SectionContent>(1 + image.zones.size())};
  for (std::size_t section = 0; section < contents.sections.size(); ++section) {
    if (!zone || section == 0 || section == 1 + *zone) {
      contents.sections[section] = decompress_section(get_section_bytes(image, section));
    }
  }
  return contents;
}

std::optional<TableDelta> make_table_delta(const TableImage& base, const TableImage& image,
                                           std::size_t thread_count) {
  const std::size_t section_count = 1 + image.zones.size();
  const std::size_t fragment_count = count_pushed_fragments(image);
  if (std::min(base.header.format_level, image.header.format_level) < FormatLevel::level_2 ||
      base.zones.size() != image.zones.size() ||
      fragment_count < section_count + min_saved_fragment_count ||
      fragment_count + section_count > max_delta_leaf_count) {
    return std::nullopt;
  }
  TableImage result = image;
  TableDelta& delta = result.delta.emplace(base.id.digest_prefix, std::vector<Bytes>(section_count),
                                           std::vector<Digest>(section_count));
  const TableManifest manifest{.section_count = static_cast<std::uint32_t>(section_count)};
  run_parallel_for(section_count, thread_count, [&](std::size_t section) {
    const SectionContent content = decompress_section(get_section_bytes(image, section));
    delta.sections[section] =
        encode_section_delta(*decompress_section(get_section_bytes(base, section)), *content);
    delta.content_roots[section] = hash_section_content(manifest, section, *content).get_root();
  });
  const std::size_t min_saved_count = std::max(min_saved_fragment_count, fragment_count / 4);
  // With longer proofs, a fragment would leave no room for the members of a FragmentRelay.
  const std::size_t max_count =
      max_delta_leaf_count / 2 - std::min(section_count, max_delta_leaf_count / 2);
  return count_pushed_fragments(result) <= std::min(fragment_count - min_saved_count, max_count)
             ? std::move(result.delta)
             : std::nullopt;
}

std::optional<TableContents> rebuild_table_contents(std::span<const TableFragment> fragments,
                                                    const TableImage& deltas,
                                                    const TableContents* base) {
  TableContents contents{.sections = std::vector<SectionContent>(1 + deltas.zones.size())};
  for (const TableFragment& first : fragments) {
    if (first.index != 0 || first.section >= contents.sections.size()) {
      continue;
    }
    SectionContent& content = contents.sections[first.section];
    content =
        rebuild_section(fragments, first.section, get_section_bytes(deltas, first.section), base);
    if (!content || first.proof.empty() ||
        first.proof.front() !=
            contents.trees
                .emplace_back(hash_section_content(first.manifest, first.section, *content))
                .get_root()) {
      return std::nullopt;
    }
  }
  if (contents.trees.size() != contents.sections.size()) {
    contents.trees.clear();
  }
  return contents;
}

}  // namespace ras

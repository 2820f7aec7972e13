#include "field/table_decoding.hpp"

namespace ras {

std::optional<TableImage> join_fragments(const std::vector<TableFragment>& fragments) {
  const TableManifest& manifest = fragments.front().manifest;
  std::vector<Bytes> sections(manifest.section_count);
  for (std::uint32_t section = 0; section < sections.size(); ++section) {
    sections[section] = join_payloads(fragments, section);
  }
  return join_sections(manifest.table, std::move(sections));
}

void TableDecoding::decode_table() {
  image = join_fragments(*fragments);
  if (!image) {
    return;
  }
  std::optional<TableContents> result = fragments->front().manifest.base_digest_prefix
                                            ? rebuild_table_contents(*fragments, *image, base.get())
                                            : decompress_table(*image, zone);
  table = result ? decode_cached_table(*image, *result, zone, {}) : std::nullopt;
  if (table && table->header.format_level >= FormatLevel::level_2 &&
      table->id.version != default_version) {
    contents = std::make_shared<const TableContents>(std::move(*result));
  }
}

}  // namespace ras

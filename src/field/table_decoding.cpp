#include "field/table_decoding.hpp"

namespace ras {

std::optional<TableImage> join_fragments(const std::vector<TableFragment>& fragments) {
  const TableManifest& manifest = fragments.front().manifest;
  std::vector<Bytes> sections(manifest.section_count);
  for (const TableFragment& fragment : fragments) {
    if (fragment.section >= sections.size()) {
      return std::nullopt;
    }
    Bytes& section = sections[fragment.section];
    section.insert(section.end(), fragment.payload.begin(), fragment.payload.end());
  }
  return join_sections(manifest.table, std::move(sections));
}

void TableDecoding::decode_table() {
  image = join_fragments(*fragments);
  table = image ? decode_cached_table(*image, zone, {}) : std::nullopt;
}

}  // namespace ras

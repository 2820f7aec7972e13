#include "scheme/protocol/table_image.hpp"

namespace ras {

TableImage make_table_image(const ArmingTable& table, FormatLevel level) {
  const SectionLayout layout =
      level >= FormatLevel::level_2 ? SectionLayout::packed : SectionLayout::plain;
  TableImage image;
  image.common = encode_common_section(table.common, layout);
  for (const ZoneSection& zone : table.zones) {
    image.zones.push_back(encode_zone_section(zone, layout));
  }
  return image;
}

std::optional<ArmingTable> decode_arming_table(const TableImage& image, ListForm form) {
  auto common = decode_common_section(image.common, form);
  if (!common || common->zone_count != image.zones.size()) {
    return std::nullopt;
  }
  ArmingTable table{.common = std::move(*common)};
  for (const Bytes& bytes : image.zones) {
    auto zone = decode_zone_section(table.common, bytes, form);
    if (!zone || zone->zone != table.zones.size()) {
      return std::nullopt;
    }
    table.zones.push_back(std::move(*zone));
  }
  return table;
}

}  // namespace ras

#include "scheme/protocol/table_image.hpp"

#include "base/parallel_for.hpp"
#include "scheme/protocol/table_contents.hpp"

namespace ras {

TableImage make_table_image(const ArmingTable& table, FormatLevel level, std::size_t thread_count) {
  const SectionLayout layout =
      level >= FormatLevel::level_2 ? SectionLayout::packed : SectionLayout::plain;
  TableImage image;
  image.zones.resize(table.zones.size());
  run_parallel_for(1 + table.zones.size(), thread_count, [&](std::size_t index) {
    if (index == 0) {
      image.common = encode_common_section(table.common, layout);
    } else {
      image.zones[index - 1] = encode_zone_section(table.zones[index - 1], layout);
    }
  });
  return image;
}

std::optional<ArmingTable> decode_arming_table(const TableImage& image, ListForm form,
                                               std::size_t thread_count) {
  return decode_arming_table(decompress_table(image).sections, form, thread_count);
}

std::optional<ArmingTable> decode_arming_table(std::span<const SectionContent> sections,
                                               ListForm form, std::size_t thread_count) {
  auto common = decode_common_section(sections[0], form);
  if (!common || common->zone_count != sections.size() - 1) {
    return std::nullopt;
  }
  ArmingTable table{.common = std::move(*common)};
  std::vector<std::optional<ZoneSection>> zones(table.common.zone_count);
  run_parallel_for(zones.size(), thread_count, [&](std::size_t index) {
    zones[index] = decode_zone_section(table.common, sections[1 + index], form);
  });
  for (std::optional<ZoneSection>& zone : zones) {
    if (!zone || zone->zone != table.zones.size()) {
      return std::nullopt;
    }
    table.zones.push_back(std::move(*zone));
  }
  return table;
}

}  // namespace ras

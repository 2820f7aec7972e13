#include "arming/reporting/computed_image.hpp"

#include "arming/optimization/default_entry.hpp"
#include "base/errors.hpp"
#include "scheme/table/default_codec.hpp"

namespace ras {

TableImage make_table_image(const ComputedTable& computed, FormatLevel level,
                            std::size_t thread_count) {
  TableImage image;
  if (computed.local_default) {
    image.common = encode_default_common(computed.local_default->common);
    std::ranges::transform(computed.local_default->zones, std::back_inserter(image.zones),
                           encode_default_zone);
  } else {
    image = make_table_image(computed.table, level, thread_count);
  }
  if (computed.local_default ? !decode_computed_table(image)
                             : !decode_arming_table(image, ListForm::unpacked, thread_count)) {
    throw InputError("a section of the table exceeds the limits of the table format");
  }
  return image;
}

std::optional<ComputedTable> decode_computed_table(const TableImage& image) {
  auto common = decode_default_common(image.common);
  if (!common) {
    auto table = decode_arming_table(image);
    return table ? std::optional(ComputedTable{std::move(*table)}) : std::nullopt;
  }
  LocalDefault local_default{std::move(*common)};
  for (const Bytes& bytes : image.zones) {
    auto zone = decode_default_zone(local_default.common, bytes);
    if (!zone || zone->zone != local_default.zones.size()) {
      return std::nullopt;
    }
    local_default.zones.push_back(std::move(*zone));
  }
  if (local_default.zones.size() != local_default.common.zone_count) {
    return std::nullopt;
  }
  return ComputedTable{make_nominal_table(local_default), {}, std::move(local_default)};
}

}  // namespace ras

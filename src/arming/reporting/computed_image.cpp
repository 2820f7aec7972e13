#include "arming/reporting/computed_image.hpp"

#include "arming/optimization/default_entry.hpp"
#include "base/errors.hpp"
#include "scheme/table/default_codec.hpp"

namespace ras {
namespace {

void check_decoding(bool is_decoded) {
  if (!is_decoded) {
    throw InputError("a section of the table exceeds the limits of the table format");
  }
}

}  // namespace

TableImage make_table_image(const ComputedTable& computed, FormatLevel level) {
  TableImage image;
  if (computed.local_default) {
    image.common = encode_default_common(computed.local_default->common);
    std::ranges::transform(computed.local_default->zones, std::back_inserter(image.zones),
                           encode_default_zone);
  } else {
    image = make_table_image(computed.table, level);
  }
  check_decoding(decode_computed_table(image).has_value());
  return image;
}

void check_arming_image(const TableImage& image, std::size_t thread_count) {
  check_decoding(decode_arming_table(image, ListForm::unpacked, thread_count).has_value());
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

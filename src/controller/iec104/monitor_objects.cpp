#include "controller/iec104/monitor_objects.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace ras::iec104 {
namespace {

enum class ElementFormat : std::uint8_t { single, dual, normalized, scaled, floating };

struct TypeLayout {
  std::uint8_t type = 0;
  ElementFormat format = ElementFormat::single;
  /// Of the value and its quality.
  std::size_t element_size = 0;
  bool has_time_tag = false;
};

constexpr auto type_layouts = std::to_array<TypeLayout>({
    {1, ElementFormat::single, 1, false},       // M_SP_NA_1
    {3, ElementFormat::dual, 1, false},         // M_DP_NA_1
    {9, ElementFormat::normalized, 3, false},   // M_ME_NA_1
    {11, ElementFormat::scaled, 3, false},      // M_ME_NB_1
    {13, ElementFormat::floating, 5, false},    // M_ME_NC_1
    {21, ElementFormat::normalized, 2, false},  // M_ME_ND_1, which has no quality
    {30, ElementFormat::single, 1, true},       // M_SP_TB_1
    {31, ElementFormat::dual, 1, true},         // M_DP_TB_1
    {34, ElementFormat::normalized, 3, true},   // M_ME_TD_1
    {35, ElementFormat::scaled, 3, true},       // M_ME_TE_1
    {36, ElementFormat::floating, 5, true},     // M_ME_TF_1
});
constexpr std::size_t object_address_size = 3;
constexpr std::size_t time_tag_size = 7;
/// In the variable structure qualifier: only the first object has an address.
constexpr std::uint8_t sequence_bit = 0x80;

std::uint32_t read_little_endian(ByteView bytes) {
  std::uint32_t value = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    value |= std::uint32_t{bytes[index]} << (8 * index);
  }
  return value;
}

std::optional<TimeTag> decode_time_tag(ByteView tag) {
  using namespace std::chrono;
  const year_month_day date{year(2000 + (tag[6] & 0x7F)), month(tag[5] & 0x0FU),
                            day(tag[4] & 0x1FU)};
  if ((tag[2] & quality_bits::invalid) != 0 || !date.ok()) {
    return std::nullopt;
  }
  return TimeTag{local_days(date) + hours(tag[3] & 0x1F) + minutes(tag[2] & 0x3F) +
                     milliseconds(read_little_endian(tag.first(2))),
                 (tag[3] & 0x80U) != 0};
}

void decode_element(ElementFormat format, ByteView element, MonitorObject& object) {
  constexpr std::uint8_t position_quality_mask = 0xF0;
  constexpr float normalized_unit = 32768;
  switch (format) {
    case ElementFormat::single:
      object.value = (element[0] & 1U) != 0;
      object.quality = element[0] & position_quality_mask;
      return;
    case ElementFormat::dual: {
      const unsigned state = element[0] & 3U;
      object.value = state == 2;
      object.quality = (element[0] & position_quality_mask) |
                       (state == 1 || state == 2 ? 0 : quality_bits::invalid);
      return;
    }
    case ElementFormat::normalized:
    case ElementFormat::scaled:
      object.value = float(static_cast<std::int16_t>(read_little_endian(element.first(2)))) /
                     (format == ElementFormat::normalized ? normalized_unit : 1);
      object.quality = element.size() > 2 ? element[2] : 0;
      return;
    case ElementFormat::floating:
      object.value = std::bit_cast<float>(read_little_endian(element.first(4)));
      object.quality = element[4];
  }
}

}  // namespace

std::optional<std::vector<MonitorObject>> decode_monitor_objects(const Asdu& asdu) {
  std::vector<MonitorObject> objects;
  const auto* const layout = std::ranges::find(type_layouts, asdu.header.type, &TypeLayout::type);
  if (layout == type_layouts.end()) {
    return objects;
  }
  const bool is_sequence = (asdu.header.object_count & sequence_bit) != 0;
  const std::size_t count = asdu.header.object_count & ~std::size_t{sequence_bit};
  const std::size_t size = layout->element_size + (layout->has_time_tag ? time_tag_size : 0);
  ByteView remaining = asdu.objects;
  if (remaining.size() != count * size + (is_sequence ? 1 : count) * object_address_size) {
    return std::nullopt;
  }
  while (objects.size() < count) {
    MonitorObject object;
    if (is_sequence && !objects.empty()) {
      object.address = objects.back().address + 1;
    } else {
      object.address = read_little_endian(remaining.first(object_address_size));
      remaining = remaining.subspan(object_address_size);
    }
    decode_element(layout->format, remaining.first(layout->element_size), object);
    if (layout->has_time_tag) {
      object.time_tag = decode_time_tag(remaining.subspan(layout->element_size));
    }
    remaining = remaining.subspan(size);
    objects.push_back(object);
  }
  return objects;
}

}  // namespace ras::iec104

#include "controller/iec104/asdu.hpp"

#include <bit>

#include "controller/iec104/link_session.hpp"

namespace ras::iec104 {
namespace {

constexpr std::size_t header_size = 6;
constexpr std::uint8_t cause_mask = 0x3F;
constexpr std::uint8_t negative_bit = 0x40;
constexpr std::uint8_t test_bit = 0x80;

enum MonitorType : std::uint8_t {
  single_point_type = 1,         // M_SP_NA_1
  float_type = 13,               // M_ME_NC_1
  timed_single_point_type = 30,  // M_SP_TB_1
  timed_float_type = 36,         // M_ME_TF_1
};

void append_little_endian(Bytes& bytes, std::uint64_t value, std::size_t size) {
  for (std::size_t index = 0; index < size; ++index) {
    bytes.push_back(static_cast<std::uint8_t>(value >> (8 * index)));
  }
}

/// CP56Time2a, with the day of the week unused.
void append_time_tag(Bytes& bytes, TimePoint time) {
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const Duration time_of_day = time - day;
  append_little_endian(bytes, time_of_day % 1min / 1ms, 2);
  append_little_endian(bytes, time_of_day % 1h / 1min, 1);
  append_little_endian(bytes, time_of_day / 1h, 1);
  append_little_endian(bytes, static_cast<unsigned>(date.day()), 1);
  append_little_endian(bytes, static_cast<unsigned>(date.month()), 1);
  append_little_endian(bytes, static_cast<int>(date.year()) % 100, 1);
}

}  // namespace

std::optional<Asdu> decode_asdu(ByteView bytes) {
  if (bytes.size() < header_size) {
    return std::nullopt;
  }
  return Asdu{{.type = bytes[0],
               .object_count = bytes[1],
               .cause = static_cast<Cause>(bytes[2] & cause_mask),
               .is_negative = (bytes[2] & negative_bit) != 0,
               .is_test = (bytes[2] & test_bit) != 0,
               .originator = bytes[3],
               .common_address = static_cast<std::uint16_t>(bytes[4] | bytes[5] << 8U)},
              Bytes(bytes.begin() + header_size, bytes.end())};
}

Bytes encode_asdu(const Asdu& asdu) {
  const AsduHeader& header = asdu.header;
  const auto cause = static_cast<std::uint8_t>(static_cast<std::uint8_t>(header.cause) |
                                               (header.is_negative ? negative_bit : 0) |
                                               (header.is_test ? test_bit : 0));
  Bytes bytes = {header.type, header.object_count, cause, header.originator};
  append_little_endian(bytes, header.common_address, 2);
  bytes.insert(bytes.end(), asdu.objects.begin(), asdu.objects.end());
  return bytes;
}

bool append_point(Asdu& asdu, const Point& point) {
  const bool has_time_tag = asdu.header.cause == Cause::spontaneous && point.has_time_tag;
  const auto quality = static_cast<std::uint8_t>(point.quality);
  Bytes object;
  std::uint8_t type = 0;
  append_little_endian(object, point.address, 3);
  if (const auto* is_on = std::get_if<bool>(&point.value)) {
    type = has_time_tag ? timed_single_point_type : single_point_type;
    object.push_back(quality | (*is_on ? 1 : 0));
  } else {
    type = has_time_tag ? timed_float_type : float_type;
    append_little_endian(object, std::bit_cast<std::uint32_t>(std::get<float>(point.value)), 4);
    object.push_back(quality);
  }
  if (has_time_tag) {
    append_time_tag(object, point.time);
  }
  if ((asdu.header.object_count > 0 && asdu.header.type != type) ||
      header_size + asdu.objects.size() + object.size() > max_asdu_size) {
    return false;
  }
  asdu.header.type = type;
  ++asdu.header.object_count;
  asdu.objects.insert(asdu.objects.end(), object.begin(), object.end());
  return true;
}

}  // namespace ras::iec104

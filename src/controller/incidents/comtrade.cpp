#include "controller/incidents/comtrade.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/time_units.hpp"

namespace ras::comtrade {
namespace {

constexpr std::size_t max_name_length = 64;
constexpr long max_stored_value = 99'998;
constexpr long missing_value = 99'999;
constexpr double min_multiplier = 1e-4;

/// The format has no quoting, and allows only ASCII. Each other character becomes one '_'.
std::string format_field(std::string_view name) {
  std::string field;
  for (const char character : name) {
    const auto byte = static_cast<unsigned char>(character);
    if (const bool is_utf8_continuation = (byte & 0xC0U) == 0x80U; !is_utf8_continuation) {
      field += byte < ' ' || byte > '~' || byte == ',' ? '_' : character;
    }
  }
  return field.substr(0, max_name_length);
}

std::string format_timestamp(TimePoint time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%d/%m/%Y,%H:%M:%S}.{:06}",
                     fmt::gmtime(std::time_t{seconds.time_since_epoch().count()}),
                     (time - seconds).count());
}

/// A value is multiplier * stored + offset.
struct Scale {
  double multiplier = min_multiplier;
  double offset = 0;
};

Scale choose_scale(const AnalogChannel& channel) {
  double lowest = std::numeric_limits<double>::infinity();
  double highest = -lowest;
  for (const float value : channel.values) {
    if (std::isfinite(value)) {
      lowest = std::min<double>(lowest, value);
      highest = std::max<double>(highest, value);
    }
  }
  Scale scale;
  if (lowest <= highest) {
    scale.offset = std::round((lowest + highest) / 2);
    while (std::max(highest - scale.offset, scale.offset - lowest) >
           scale.multiplier * max_stored_value) {
      scale.multiplier *= 10;
    }
  }
  return scale;
}

}  // namespace

Files format_record(const Record& record) {
  Files files;
  const auto configuration = std::back_inserter(files.configuration);
  const std::size_t analog_count = record.analog_channels.size();
  const std::size_t status_count = record.status_channels.size();
  fmt::format_to(configuration, "{},{},1999\r\n{},{}A,{}D\r\n", format_field(record.station_name),
                 format_field(record.device_name), analog_count + status_count, analog_count,
                 status_count);
  std::vector<Scale> scales;
  for (const AnalogChannel& channel : record.analog_channels) {
    const Scale scale = scales.emplace_back(choose_scale(channel));
    fmt::format_to(configuration, "{},{},,,{},{:g},{:.0f},0,{},{},1,1,P\r\n", scales.size(),
                   format_field(channel.name), channel.unit, scale.multiplier, scale.offset + 0.0,
                   -max_stored_value, max_stored_value);
  }
  for (std::size_t index = 0; index < status_count; ++index) {
    fmt::format_to(configuration, "{},{},,,0\r\n", index + 1,
                   format_field(record.status_channels[index].name));
  }
  fmt::format_to(configuration, "{:g}\r\n1\r\n{:g},{}\r\n{}\r\n{}\r\nASCII\r\n1\r\n",
                 record.nominal_hz, 1 / to_seconds(record.step), record.sample_count,
                 format_timestamp(record.started_at), format_timestamp(record.triggered_at));

  const auto data = std::back_inserter(files.data);
  for (std::size_t sample = 0; sample < record.sample_count; ++sample) {
    const Duration elapsed = static_cast<std::int64_t>(sample) * record.step;
    fmt::format_to(data, "{},{}", sample + 1, elapsed / 1us);
    for (std::size_t index = 0; index < analog_count; ++index) {
      const float value = record.analog_channels[index].values.at(sample);
      fmt::format_to(data, ",{}",
                     std::isfinite(value)
                         ? std::lround((value - scales[index].offset) / scales[index].multiplier)
                         : missing_value);
    }
    for (const StatusChannel& channel : record.status_channels) {
      files.data += record.started_at + elapsed >= channel.set_at ? ",1" : ",0";
    }
    files.data += "\r\n";
  }
  return files;
}

}  // namespace ras::comtrade

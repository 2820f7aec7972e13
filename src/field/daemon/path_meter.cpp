#include "field/daemon/path_meter.hpp"

#include <sodium.h>

#include <numeric>

#include "field/daemon/field_daemon_parameters.hpp"

namespace ras {
namespace {

/// A big-endian member of a probe.
struct ProbeField {
  std::size_t offset = 0;
  std::size_t size = 0;

  std::uint32_t read(ByteView probe) const {
    const ByteView bytes = probe.subspan(offset, size);
    return std::accumulate(
        bytes.begin(), bytes.end(), 0U,
        [](std::uint32_t value, std::uint8_t byte) { return value << 8U | byte; });
  }

  void write(std::span<std::uint8_t> probe, std::uint32_t value) const {
    for (std::size_t index = offset + size; index > offset; value >>= 8U) {
      probe[--index] = static_cast<std::uint8_t>(value);
    }
  }
};

constexpr ProbeField period_field{5, 2};
constexpr ProbeField sending_time_field{7, 4};
constexpr std::size_t tag_offset = 11;
constexpr ProbeField substation_field{19, 2};
constexpr ProbeField arrival_time_field{21, 4};

std::uint32_t truncate_time(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch().count());
}

Duration subtract_times(std::uint32_t later_us, std::uint32_t earlier_us) {
  return Duration(static_cast<std::int32_t>(later_us - earlier_us));
}

}  // namespace

Duration get_stated_period(ByteView probe) {
  return 1s * period_field.read(probe);
}

ProbeEcho make_probe_echo(ByteView probe, std::uint32_t substation, TimePoint received_at) {
  ProbeEcho echo{};
  std::ranges::copy(probe.first(timed_probe_size), echo.begin());
  echo[1] = static_cast<std::uint8_t>(ProbeType::echo);
  substation_field.write(echo, substation);
  arrival_time_field.write(echo, truncate_time(received_at));
  return echo;
}

PathMeter::PathMeter(std::uint32_t detector) : detector_(detector) {
  crypto_shorthash_keygen(key_.data());
}

PathMeter::Tag PathMeter::compute_tag(std::uint32_t substation, std::size_t plane,
                                      std::uint32_t sent_us) const {
  const std::array content = {substation, static_cast<std::uint32_t>(plane), sent_us};
  Tag tag{};
  crypto_shorthash(tag.data(), reinterpret_cast<const std::uint8_t*>(content.data()),
                   sizeof content, key_.data());
  return tag;
}

TimedProbe PathMeter::make_probe(std::uint32_t substation, std::size_t plane, Duration period,
                                 TimePoint now) const {
  TimedProbe probe{};
  std::ranges::copy(make_path_probe(detector_, plane), probe.begin());
  probe[1] = static_cast<std::uint8_t>(ProbeType::timed);
  period_field.write(probe, std::chrono::ceil<std::chrono::seconds>(period).count());
  sending_time_field.write(probe, truncate_time(now));
  std::ranges::copy(compute_tag(substation, plane, truncate_time(now)), &probe[tag_offset]);
  return probe;
}

std::optional<std::uint32_t> PathMeter::handle_echo(ByteView echo, TimePoint now) {
  const std::size_t plane = echo[2];
  const std::uint32_t substation = substation_field.read(echo);
  const std::uint32_t sent_us = sending_time_field.read(echo);
  const Duration round_trip = subtract_times(truncate_time(now), sent_us);
  const Tag expected = compute_tag(substation, plane, sent_us);
  if (sodium_memcmp(expected.data(), &echo[tag_offset], expected.size()) != 0 || round_trip < 0us ||
      round_trip > FieldDaemonParameters::max_echo_age) {
    return std::nullopt;
  }
  // Any other value shows a wrong clock or a stall, and not the path.
  if (const Duration delay = subtract_times(arrival_time_field.read(echo), sent_us);
      delay > -1ms && delay <= std::min(round_trip + 1ms, timing::arrival_bound)) {
    get_path(substation).delays.at(plane) = std::max(delay, 0us);
  }
  return substation;
}

void PathMeter::set_path_key(std::uint32_t substation, bool is_held) {
  get_path(substation).has_path_key = is_held;
}

PathState& PathMeter::get_path(std::uint32_t substation) {
  paths_.resize(std::max<std::size_t>(paths_.size(), substation + 1));
  return paths_[substation];
}

}  // namespace ras

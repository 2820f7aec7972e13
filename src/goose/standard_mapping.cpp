#include "goose/standard_mapping.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "grid/measurement_points.hpp"

namespace ras {
namespace {

/// IEC 61850-8-1 reserves APPIDs from 0x8000 for trip messages, and those below 0x4000 for others.
constexpr std::uint16_t first_trip_app_id = 0x8000;
constexpr std::size_t app_id_range = 0x4000;

ControlBlock make_control_block(const std::string& device, std::string_view name,
                                std::uint16_t first_app_id, std::size_t index) {
  return {.reference = fmt::format("{}/LLN0$GO${}", device, name),
          .data_set = fmt::format("{}/LLN0${}", device, name),
          .app_id = static_cast<std::uint16_t>(first_app_id + index % app_id_range)};
}

/// Each point has a value, a position unless it is a frequency, and a quality. A contingency also
/// has its contact's time and its operation count.
void add_subscription(const std::string& device, std::uint16_t first_app_id,
                      std::span<const PointId> points, StationLanConfig& config) {
  Subscription subscription{
      make_control_block(device, "Status", first_app_id, config.subscriptions.size())};
  MemberIndex& next_member = subscription.member_count;
  for (const PointId& point : points) {
    PointMapping mapping{.point = point, .value = next_member++};
    if (point.kind != PointKind::frequency) {
      mapping.position = next_member++;
    }
    mapping.qualities.push_back(next_member++);
    if (point.kind == PointKind::contingency) {
      mapping.time = next_member++;
      mapping.operation_count = next_member++;
    }
    subscription.points.push_back(std::move(mapping));
  }
  config.subscriptions.push_back(std::move(subscription));
}

template <typename T>
std::vector<std::span<const T>> split_into_chunks(const std::vector<T>& items, std::size_t size) {
  std::vector<std::span<const T>> chunks;
  for (std::size_t begin = 0; begin < items.size(); begin += size) {
    chunks.emplace_back(&items[begin], std::min(size, items.size() - begin));
  }
  return chunks;
}

}  // namespace

StationLanConfig make_substation_lan_config(SubstationId substation,
                                            std::span<const PointId> substation_points,
                                            const StationLink& link) {
  StationLanConfig config{link};
  std::vector<FeederId> feeders;
  std::vector<PointId> points;
  for (const PointId& point : substation_points) {
    if (point.kind == PointKind::feeder) {
      feeders.push_back(point.index);
      add_subscription(fmt::format("F{}", point.index), 0, {&point, 1}, config);
    } else {
      points.push_back(point);
    }
  }
  std::size_t block_index = 0;
  for (const auto chunk : split_into_chunks(points, max_points_per_subscription)) {
    add_subscription(fmt::format("S{}M{}", substation, block_index++), 0, chunk, config);
  }
  for (const bool is_test : {false, true}) {
    block_index = 0;
    for (const auto chunk : split_into_chunks(feeders, max_commands_per_publication)) {
      config.publications.push_back(
          {make_control_block(fmt::format("S{}RAS{}", substation, block_index++),
                              is_test ? "Test" : "Command", first_trip_app_id,
                              config.publications.size()),
           is_test,
           {chunk.begin(), chunk.end()}});
    }
  }
  return config;
}

StationLanConfig make_detector_lan_config(const GridModel& grid, std::uint32_t detector_site,
                                          const StationLink& link) {
  constexpr std::uint16_t first_relay_app_id = first_trip_app_id + 0x100;
  StationLanConfig config{link};
  const std::vector<PointId> points = list_detector_site_points(grid).at(detector_site);
  for (const PointId& point : points) {
    add_subscription(fmt::format("C{}", point.index), first_relay_app_id, {&point, 1}, config);
  }
  return config;
}

}  // namespace ras

#include "net/goose/standard_mapping.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "grid/detector_sites.hpp"
#include "net/goose/goose_parameters.hpp"

namespace ras {
namespace {

/// IEC 61850-8-1 reserves APPIDs from 0x8000 for trip messages, and those below 0x4000 for others.
constexpr std::uint16_t first_trip_app_id = 0x8000;
/// With eight attributes each, this is the 64 that some relays can subscribe to.
constexpr std::size_t commands_per_publication = 8;
constexpr std::size_t app_id_range = 0x4000;

ControlBlock make_control_block(const std::string& device, std::string_view name,
                                std::uint16_t first_app_id, const auto& blocks) {
  const auto get_app_id = [&](std::size_t offset) {
    return static_cast<std::uint16_t>(first_app_id + offset % app_id_range);
  };
  std::size_t index = blocks.size();
  while (index < 2 * blocks.size() && std::ranges::any_of(blocks, [&](const auto& other) {
           return other.block.app_id == get_app_id(index);
         })) {
    ++index;
  }
  return {.reference = fmt::format("{}/LLN0$GO${}", device, name),
          .data_set = fmt::format("{}/LLN0${}", device, name),
          .app_id = get_app_id(index)};
}

/// The prefix with the lowest number whose device has no control block of that name.
std::string make_device_name(const std::string& prefix, std::string_view name, const auto& blocks) {
  for (std::size_t number = 0;; ++number) {
    std::string device = prefix + std::to_string(number);
    if (std::ranges::none_of(blocks, [&](const auto& other) {
          return other.block.reference.starts_with(device + "/") &&
                 other.block.reference.ends_with(name);
        })) {
      return device;
    }
  }
}

/// Each point has a value, a position unless it is a frequency, and a quality.
void add_subscription(const std::string& device, std::span<const PointId> points,
                      StationLanConfig& config) {
  Subscription subscription{make_control_block(device, "Status", 0, config.subscriptions)};
  MemberIndex& next_member = subscription.member_count;
  for (const PointId& point : points) {
    PointMapping mapping{.point = point, .value = next_member++};
    if (point.kind != PointKind::frequency) {
      mapping.position = next_member++;
    }
    mapping.qualities.push_back(next_member++);
    subscription.points.push_back(std::move(mapping));
  }
  config.subscriptions.push_back(std::move(subscription));
}

/// The block Status has the analogue value, the position, a quality, the contact's time, the
/// operation count and optionally the voltage. The block Protection has the power element, the loss
/// signal and a quality.
void add_relay(ContingencyId contingency, std::uint8_t relay, bool has_voltage,
               StationLanConfig& config) {
  constexpr std::uint16_t first_relay_app_id = first_trip_app_id + 0x100;
  const std::string device =
      fmt::format("C{}{}", contingency, relay == 0 ? "" : fmt::format("R{}", relay));
  const auto add_block = [&](std::string_view name, std::uint32_t member_count,
                             const RelayMapping& mapping) {
    config.subscriptions.push_back(
        {make_control_block(device, name, first_relay_app_id, config.subscriptions),
         member_count,
         {},
         {mapping}});
  };
  RelayMapping status{.contingency = contingency, .relay = relay, .qualities = {2}};
  RelayMapping protection = status;
  status.members[RelayInput::value] = 0;
  status.members[RelayInput::position] = 1;
  status.members[RelayInput::operation_count] = 4;
  status.time = 3;
  if (has_voltage) {
    status.members[RelayInput::voltage] = 5;
  }
  add_block("Status", has_voltage ? 6 : 5, status);
  protection.members[RelayInput::power_element] = 0;
  protection.members[RelayInput::loss_signal] = 1;
  add_block("Protection", 3, protection);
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
  add_substation_points(substation, substation_points, config);
  return config;
}

void add_substation_points(SubstationId substation, std::span<const PointId> substation_points,
                           StationLanConfig& config) {
  std::vector<FeederId> feeders;
  std::vector<PointId> points;
  for (const PointId& point : substation_points) {
    if (point.kind == PointKind::feeder) {
      feeders.push_back(point.index);
      add_subscription(fmt::format("F{}", point.index), {&point, 1}, config);
    } else {
      points.push_back(point);
    }
  }
  for (const auto chunk : split_into_chunks(points, max_points_per_subscription)) {
    add_subscription(
        make_device_name(fmt::format("S{}M", substation), "Status", config.subscriptions), chunk,
        config);
  }
  for (const bool is_test : {false, true}) {
    const std::string_view name = is_test ? "Test" : "Command";
    for (const auto chunk : split_into_chunks(feeders, commands_per_publication)) {
      config.publications.push_back(
          {make_control_block(
               make_device_name(fmt::format("S{}RAS", substation), name, config.publications), name,
               first_trip_app_id, config.publications),
           is_test,
           {chunk.begin(), chunk.end()}});
    }
  }
}

// A plant's equipment subscribes to blocks that carry no feeder's command.
void add_unit_commands(SubstationId substation, const UnitSet& units, bool is_test,
                       StationLanConfig& config) {
  const std::string_view name = is_test ? "UnitCheck" : "UnitTrip";
  for (const auto chunk : split_into_chunks(units, commands_per_publication)) {
    config.publications.push_back(
        {.block = make_control_block(
             make_device_name(fmt::format("S{}RAS", substation), name, config.publications), name,
             first_trip_app_id, config.publications),
         .is_test = is_test,
         .units = {chunk.begin(), chunk.end()}});
  }
}

void add_monitored_element(const ElementSettings& settings, std::size_t relay_count,
                           bool has_voltage, StationLanConfig& config) {
  config.elements.push_back(settings);
  for (std::size_t relay = 0; relay < relay_count; ++relay) {
    add_relay(settings.contingency, static_cast<std::uint8_t>(relay), has_voltage, config);
  }
}

StationLanConfig make_detector_lan_config(const GridModel& grid, std::uint32_t detector_site,
                                          const StationLink& link, std::size_t relay_count,
                                          bool has_voltage) {
  StationLanConfig config{link};
  for (const ContingencyId id : list_site_contingencies(grid, detector_site)) {
    const Contingency& contingency = grid.contingencies[id];
    const double pickup_mw = get_standard_pickup_mw(grid, contingency);
    ElementSettings settings{id, pickup_mw, pickup_mw / 2};
    // It backs up a far end that has no detectors. With one relay, one input would decide.
    if (contingency.kind != ContingencyKind::generator && !contingency.remote_detector_site &&
        relay_count > 1) {
      settings.power_loss_delay = GooseParameters::max_power_loss_delay;
    }
    add_monitored_element(settings, relay_count, has_voltage, config);
  }
  return config;
}

}  // namespace ras

#include "sim/emulator/network_model.hpp"

#include <algorithm>
#include <cmath>

#include "sim/emulator/random_bits.hpp"

namespace ras::sim {
namespace {

Duration from_milliseconds(double milliseconds) {
  return Duration(std::llround(milliseconds * 1000));
}

}  // namespace

void NetworkModel::add_partition(const Partition& partition) {
  const auto make_mask = [&](const std::vector<NodeId>& nodes) {
    std::vector<bool> mask(config_.plan.get_node_count());
    for (const NodeId node : nodes) {
      mask[config_.plan.get_node_number(node)] = true;
    }
    return mask;
  };
  const Cut cut{make_mask(partition.nodes), make_mask(partition.others), partition.planes};
  partitions_.push_back(cut);
  if (!partition.is_one_way) {
    partitions_.push_back({cut.destinations, cut.sources, cut.planes});
  }
}

std::uint64_t NetworkModel::hash_path(const Path& path) const {
  return mix_bits(mix_bits(config_.seed) ^ (std::uint64_t{path.source} << 32 |
                                            std::uint64_t{path.destination} << 1 | path.plane));
}

Duration NetworkModel::get_min_delay() const {
  return from_milliseconds(config_.settings.min_delay_ms);
}

Duration NetworkModel::get_delay(const Path& path) const {
  const NetworkSettings& settings = config_.settings;
  const std::uint64_t pair_hash = hash_path({path.source, path.destination});
  const bool is_extreme = 100 * to_fraction(mix_bits(pair_hash)) < settings.extreme_delay_percent;
  const double fraction =
      is_extreme ? std::round(to_fraction(pair_hash)) : to_fraction(hash_path(path));
  return from_milliseconds(std::lerp(settings.min_delay_ms, settings.max_delay_ms, fraction));
}

Duration NetworkModel::get_packet_delay(const Path& path, double jitter_fraction) const {
  return std::min(get_delay(path) + from_milliseconds(config_.settings.jitter_ms * jitter_fraction),
                  from_milliseconds(config_.settings.max_delay_ms));
}

bool NetworkModel::is_partitioned(const Path& path) const {
  return std::ranges::any_of(partitions_, [&](const Cut& cut) {
    return has_plane(cut.planes, path.plane) && cut.sources[path.source] &&
           cut.destinations[path.destination];
  });
}

// Bursts follow a Gilbert model that needs no state, so every thread sees the same bursts. Time
// is cut into steps. One step in four redraws the path's state, bad with the loss probability p,
// so a burst lasts a geometric number of steps with mean 4 / (1 - p).
bool NetworkModel::is_lost(const Path& path, Duration time, double loss_fraction) const {
  const double probability = config_.settings.loss_percent / 100;
  if (config_.settings.loss_burst_ms <= 0) {
    return loss_fraction < probability;
  }
  constexpr std::uint64_t steps_per_draw = 4;
  const Duration step_length = std::max(
      1us, from_milliseconds(config_.settings.loss_burst_ms * (1 - probability) / steps_per_draw));
  const std::uint64_t path_key = mix_bits(hash_path(path));
  const Duration phase = Duration(path_key >> 16) % step_length;
  std::uint64_t step = path_key + (time + phase) / step_length;
  while (mix_bits(step) % steps_per_draw != 0) {
    --step;
  }
  return to_fraction(mix_bits(step)) < probability;
}

double NetworkModel::get_link_rate_mbit_s(std::uint32_t node_number) const {
  if (node_number < config_.plan.controller_count) {
    return config_.settings.controller_link_mbit_s;
  }
  return node_number < config_.plan.controller_count + config_.plan.detector_count
             ? config_.settings.get_detector_link_mbit_s()
             : config_.settings.substation_link_mbit_s;
}

std::optional<Duration> NetworkModel::find_lowest_delay(NodeId source, NodeId destination) const {
  std::optional<Duration> lowest;
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    const Path path{config_.plan.get_node_number(source), config_.plan.get_node_number(destination),
                    plane};
    if (!is_partitioned(path)) {
      lowest = std::min(get_delay(path), lowest.value_or(Duration::max()));
    }
  }
  return lowest;
}

}  // namespace ras::sim

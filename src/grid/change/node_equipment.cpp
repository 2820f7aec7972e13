#include "grid/change/node_equipment.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "grid/detector_sites.hpp"
#include "grid/measurement_points.hpp"
#include "grid/retirement.hpp"
#include "grid/trippable_units.hpp"

namespace ras {
namespace {

/// FNV-1a, over each value, lowest byte first.
class EquipmentHash {
 public:
  void add_value(std::uint32_t value) {
    for (unsigned shift = 0; shift < 32; shift += 8) {
      state_ = (state_ ^ (value >> shift & 0xFFU)) * 16'777'619U;
    }
  }
  std::uint32_t get_digest() const { return std::max(state_, 1U); }

 private:
  std::uint32_t state_ = 2'166'136'261U;
};

std::uint32_t digest_substation(const GridModel& model, SubstationId substation,
                                std::span<const PointId> points,
                                std::span<const TrippableUnit> units) {
  EquipmentHash hash;
  hash.add_value(model.substations[substation].zone);
  for (const PointId point : points) {
    hash.add_value(static_cast<std::uint32_t>(point.kind));
    hash.add_value(point.index);
    if (point.kind == PointKind::feeder) {
      const auto stage = model.feeders[point.index].underfrequency_stage;
      hash.add_value(stage ? std::lround(1000 * model.frequency.underfrequency_stages_hz[*stage])
                           : 0);
    }
  }
  for (const TrippableUnit& unit : units) {
    hash.add_value(get_generator_index(unit.generator));
    hash.add_value(static_cast<std::uint32_t>(std::ceil(unit.response_ms)));
  }
  return hash.get_digest();
}

std::uint32_t digest_detector_site(const GridModel& model, std::uint32_t site) {
  EquipmentHash hash;
  for (const ContingencyId id : list_site_contingencies(model, site)) {
    hash.add_value(id);
    hash.add_value(static_cast<std::uint32_t>(model.contingencies[id].kind));
    hash.add_value(model.contingencies[id].remote_detector_site ? 1 : 0);
  }
  return hash.get_digest();
}

}  // namespace

std::map<NodeId, std::uint32_t> compute_equipment_digests(const GridModel& model) {
  const auto points = list_substation_points(model);
  const auto units = list_substation_units(model);
  std::map<NodeId, std::uint32_t> digests;
  for (const NodeId node : list_active_field_nodes(model)) {
    digests[node] =
        node.role == Role::detector
            ? digest_detector_site(model, node.index / 2)
            : digest_substation(model, node.index, points[node.index], units[node.index]);
  }
  return digests;
}

bool needs_new_routes(const GridModel& provisioned, const GridModel& current, Role role,
                      bool is_multicast) {
  // A substation gets the keys of new detectors with its local default, and needs no route to them.
  if (role == Role::substation) {
    return false;
  }
  if (!std::ranges::includes(list_active_field_nodes(provisioned),
                             list_active_field_nodes(current))) {
    return true;
  }
  if (role == Role::controller) {
    return is_multicast ? current.zones.size() > provisioned.zones.size()
                        : !std::ranges::equal(
                              provisioned.substations,
                              std::span(current.substations).first(provisioned.substations.size()),
                              {}, &Substation::zone, &Substation::zone);
  }
  // A detector's files give no substation for a retired feeder.
  for (FeederId feeder = 0; !is_multicast && feeder < current.feeders.size(); ++feeder) {
    if (!current.feeders[feeder].is_retired &&
        (feeder >= provisioned.feeders.size() || provisioned.feeders[feeder].is_retired)) {
      return true;
    }
  }
  return false;
}

}  // namespace ras

#include <algorithm>
#include <cmath>
#include <numeric>

#include "grid/power_flow.hpp"
#include "sim/physics/grid_layout.hpp"

namespace ras::sim {
namespace {

/// Ratings of corridors, as multiples of their base flow.
constexpr double min_corridor_margin = 1.22;
/// Ratings of other branches, as multiples of the largest flow of any studied state.
constexpr double envelope_margin = 1.5;
constexpr double min_backbone_share = 0.1;
constexpr double min_mesh_share = 0.4;
constexpr int shed_order_count = 12;
/// With fewer zones than this, a corridor carries so much of the load that the relief for three
/// lines would exceed the safe surplus. Its overload shrinks in proportion.
constexpr double full_overload_zone_count = 12;
constexpr double min_overload_scale = 0.25;

/// The largest flow of each branch over the included states.
struct FlowEnvelope {
  void include(const FlowSolution& solution) {
    flow_mw.resize(solution.branch_flow_mw.size());
    for (std::size_t index = 0; index < flow_mw.size(); ++index) {
      flow_mw[index] = std::max(flow_mw[index], std::abs(solution.branch_flow_mw[index]));
    }
  }

  std::vector<double> flow_mw;
};

/// The nominal loads after shedding whole zones, in random order, until shed_mw is reached.
std::vector<double> shed_random_zones(const GridLayout& layout, double shed_mw, Random& random) {
  std::vector<ZoneId> order(layout.zones.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random.get_engine());
  std::vector<double> kept_shares(order.size());
  for (const ZoneId zone : order) {
    const double zone_shed_mw = std::min(shed_mw, layout.zones[zone].load_mw);
    kept_shares[zone] = 1 - zone_shed_mw / layout.zones[zone].load_mw;
    shed_mw -= zone_shed_mw;
  }
  std::vector<double> load_mw = get_nominal_loads(layout.model);
  for (FeederId feeder = 0; feeder < load_mw.size(); ++feeder) {
    load_mw[feeder] *= kept_shares[layout.model.get_feeder_zone(feeder)];
  }
  return load_mw;
}

/// Each large infeed lost alone, and the largest with the next two, under random priorities.
void include_infeed_losses(FlowEnvelope& envelope, const GridLayout& layout, const PowerFlow& base,
                           Random& random) {
  const std::vector<double> setpoint_mw = get_nominal_setpoints(layout.model);
  std::vector<std::vector<std::uint32_t>> losses = {
      {layout.interconnectors.begin(), layout.interconnectors.begin() + 3}};
  for (const auto* units : {&layout.interconnectors, &layout.large_units}) {
    for (const std::uint32_t unit : *units) {
      losses.push_back({unit});
    }
  }
  for (const std::vector<std::uint32_t>& units : losses) {
    Topology topology = base.get_topology();
    double loss_mw = 0;
    for (const std::uint32_t unit : units) {
      topology.generators[unit] = false;
      loss_mw += setpoint_mw[unit];
    }
    const PowerFlow outage = base.with_topology(topology);
    for (int order = 0; order < shed_order_count; ++order) {
      envelope.include(outage.solve(shed_random_zones(layout, loss_mw, random), setpoint_mw));
    }
  }
}

/// Zones hardly interact, so one state studies the same outage in all of them.
void include_zone_outages(FlowEnvelope& envelope, const GridLayout& layout, const PowerFlow& base) {
  const auto include_topology = [&](const Topology& topology) {
    envelope.include(base.with_topology(topology).solve(get_nominal_loads(layout.model),
                                                        get_nominal_setpoints(layout.model)));
  };
  for (std::uint32_t rank = 0; rank <= layout.corridors.back().rank; ++rank) {
    Topology topology = base.get_topology();
    for (const Corridor& corridor : layout.corridors) {
      topology.branches[corridor.transformer] = corridor.rank != rank;
    }
    include_topology(topology);
    for (const std::uint32_t unit : layout.local_units) {
      topology.generators[unit] = false;
    }
    include_topology(topology);
  }
}

void rate_corridors(GridLayout& layout, const PowerFlow& base, const FlowSolution& base_flows,
                    const FlowEnvelope& envelope, Random& random) {
  const auto compute_min_rating_mw = [&](std::uint32_t branch) {
    return std::max(min_corridor_margin * std::abs(base_flows.branch_flow_mw[branch]),
                    1.05 * envelope.flow_mw[branch]);
  };
  const double overload_scale = std::clamp(
      static_cast<double>(layout.zones.size()) / full_overload_zone_count, min_overload_scale, 1.0);
  for (const Corridor& corridor : layout.corridors) {
    const auto [first, second] = corridor.circuits;
    const double single_circuit_mw = std::abs(base_flows.branch_flow_mw[second]) *
                                     (1 + (*base.compute_lodf_column(first))[second]);
    const double rating_mw = std::max(
        compute_min_rating_mw(first),
        single_circuit_mw * std::lerp(1.0, random.draw_uniform(0.82, 0.92), overload_scale));
    layout.model.branches[first].emergency_rating_mw = rating_mw;
    layout.model.branches[second].emergency_rating_mw = rating_mw;
    layout.model.branches[corridor.transformer].emergency_rating_mw =
        compute_min_rating_mw(corridor.transformer);
  }
}

}  // namespace

void rate_branches(GridLayout& layout, Random& random) {
  GridModel& model = layout.model;
  const PowerFlow base(model, Topology(model));
  const FlowSolution base_flows =
      base.solve(get_nominal_loads(model), get_nominal_setpoints(model));
  FlowEnvelope envelope;
  envelope.include(base_flows);
  include_infeed_losses(envelope, layout, base, random);
  rate_corridors(layout, base, base_flows, envelope, random);

  include_zone_outages(envelope, layout, base);
  for (const std::uint32_t branch : layout.backbone_branches) {
    // Each circuit can carry its twin's flow as well.
    model.branches[branch].emergency_rating_mw = std::max(
        2 * envelope_margin * envelope.flow_mw[branch], min_backbone_share * layout.load_mw);
  }
  for (const ZoneLayout& zone : layout.zones) {
    for (const std::uint32_t branch : zone.mesh_branches) {
      model.branches[branch].emergency_rating_mw =
          std::max(envelope_margin * envelope.flow_mw[branch], min_mesh_share * zone.load_mw);
    }
  }
}

}  // namespace ras::sim

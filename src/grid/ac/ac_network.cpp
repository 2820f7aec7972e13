#include "grid/ac/ac_network.hpp"

#include <algorithm>

#include "grid/ac_data.hpp"

namespace ras {
namespace {

TwoPort make_two_port(const Branch& branch, const AcBranch& data) {
  const Complex series = 1.0 / Complex(data.resistance_pu, branch.reactance_pu / data.tap_ratio);
  const Complex own = series + Complex(0, data.charging_pu / 2);
  const Complex tap = std::polar(data.tap_ratio, branch.phase_shift_rad);
  const AcEndShunts shunts = data.end_shunts.value_or(AcEndShunts{});
  const Complex from_shunt(shunts.from_conductance_pu, shunts.from_susceptance_pu);
  const Complex to_shunt(shunts.to_conductance_pu, shunts.to_susceptance_pu);
  return {{branch.from_bus, branch.to_bus},
          {{{own / std::norm(tap) + from_shunt, -series / std::conj(tap)},
            {-series / tap, own + to_shunt}}}};
}

std::vector<std::vector<BusIndex>> list_neighbors(const GridModel& model) {
  std::vector<std::vector<BusIndex>> neighbors(model.buses.size());
  for (const Branch& branch : model.branches) {
    if (branch.from_bus != branch.to_bus &&
        std::ranges::count(neighbors[branch.from_bus], branch.to_bus) == 0) {
      neighbors[branch.from_bus].push_back(branch.to_bus);
      neighbors[branch.to_bus].push_back(branch.from_bus);
    }
  }
  return neighbors;
}

}  // namespace

AcNetwork make_ac_network(const GridModel& model) {
  const std::vector<std::vector<BusIndex>> neighbors = list_neighbors(model);
  AcNetwork network{.row_starts = {0}, .jacobian = BlockPattern(neighbors)};
  for (BusIndex bus = 0; bus < neighbors.size(); ++bus) {
    network.elements.push_back({bus, network.jacobian.find_block(bus, bus)});
    for (const BusIndex column : neighbors[bus]) {
      network.elements.push_back({column, network.jacobian.find_block(bus, column)});
    }
    network.row_starts.push_back(network.elements.size());
  }
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    TwoPort port = make_two_port(model.branches[index], model.ac->branches[index]);
    for (const std::size_t row : {0, 1}) {
      for (const std::size_t column : {0, 1}) {
        const auto first = network.elements.begin() + network.row_starts[port.buses[row]];
        port.element_indices[row][column] =
            std::ranges::find(first, network.elements.end(), port.buses[column],
                              &AdmittanceElement::column) -
            network.elements.begin();
      }
    }
    network.branches.push_back(port);
  }
  return network;
}

}  // namespace ras

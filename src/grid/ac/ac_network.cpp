#include "grid/ac/ac_network.hpp"

#include <algorithm>
#include <set>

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

SparsePattern make_jacobian_pattern(const std::vector<std::set<BusIndex>>& neighbours,
                                    BusIndex reference_bus) {
  std::vector<int> column_starts = {0};
  std::vector<int> rows;
  for (std::uint32_t column = 0; column < 2 * neighbours.size(); ++column) {
    if (column == 2 * reference_bus) {
      for (int bus = 0; bus < std::ssize(neighbours); ++bus) {
        rows.push_back(2 * bus);
      }
    } else {
      for (const BusIndex bus : neighbours[column / 2]) {
        rows.insert(rows.end(), {int(2 * bus), int(2 * bus + 1)});
      }
    }
    column_starts.push_back(int(rows.size()));
  }
  return {std::move(column_starts), std::move(rows)};
}

}  // namespace

AcNetwork make_ac_network(const GridModel& model, BusIndex reference_bus) {
  std::vector<std::set<BusIndex>> neighbours(model.buses.size());
  for (BusIndex bus = 0; bus < neighbours.size(); ++bus) {
    neighbours[bus].insert(bus);
  }
  for (const Branch& branch : model.branches) {
    neighbours[branch.from_bus].insert(branch.to_bus);
    neighbours[branch.to_bus].insert(branch.from_bus);
  }
  AcNetwork network{.column_starts = {0},
                    .reference_bus = reference_bus,
                    .jacobian = make_jacobian_pattern(neighbours, reference_bus)};
  for (const std::set<BusIndex>& column : neighbours) {
    network.rows.insert(network.rows.end(), column.begin(), column.end());
    network.column_starts.push_back(network.rows.size());
  }
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    TwoPort port = make_two_port(model.branches[index], model.ac->branches[index]);
    for (const std::size_t row : {0, 1}) {
      for (const std::size_t column : {0, 1}) {
        const auto first = network.rows.begin() + network.column_starts[port.buses[column]];
        const auto last = network.rows.begin() + network.column_starts[port.buses[column] + 1];
        port.element_indices[row][column] =
            std::lower_bound(first, last, port.buses[row]) - network.rows.begin();
      }
    }
    network.branches.push_back(port);
  }
  return network;
}

}  // namespace ras

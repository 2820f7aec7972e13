#include "grid/change/branch_direction.hpp"

#include <set>

#include "base/csv/csv_table.hpp"
#include "grid/ac_data.hpp"
#include "grid/asset_keys.hpp"

namespace ras {
namespace {

/// Refers the series impedance and the charging to the other side of the tap. The branch's
/// reactance_pu includes the tap ratio once, and so is the same from both sides.
void reverse_ac_branch(AcBranch& branch) {
  const double impedance_ratio = branch.tap_ratio * branch.tap_ratio;
  branch.resistance_pu *= impedance_ratio;
  branch.charging_pu /= impedance_ratio;
  branch.tap_ratio = 1 / branch.tap_ratio;
  if (auto& shunts = branch.end_shunts) {
    std::swap(shunts->from_conductance_pu, shunts->to_conductance_pu);
    std::swap(shunts->from_susceptance_pu, shunts->to_susceptance_pu);
  }
}

}  // namespace

void reverse_branches(std::span<const std::size_t> indices, GridModel& model) {
  for (const std::size_t index : indices) {
    Branch& branch = model.branches[index];
    std::swap(branch.from_bus, branch.to_bus);
    // A negation would turn 0 into -0, which has another encoding.
    branch.phase_shift_rad = 0 - branch.phase_shift_rad;
  }
  if (model.ac && !indices.empty()) {
    AcData data = *model.ac;
    for (const std::size_t index : indices) {
      reverse_ac_branch(data.branches[index]);
    }
    model.ac = std::make_shared<const AcData>(std::move(data));
  }
}

std::vector<std::size_t> list_reversed_branches(const GridModel& current, const GridModel& proposed,
                                                std::span<const SubstationId> substation_ids) {
  using Identity = std::tuple<SubstationId, SubstationId, std::string>;
  const bool uses_keys = has_asset_keys(current.branches) && has_asset_keys(proposed.branches);
  const auto get_identity = [&](const GridModel& model, const Branch& branch) {
    const auto get_id = [&](BusIndex bus) {
      const SubstationId substation = model.buses[bus].substation;
      return &model == &current ? substation : substation_ids[substation];
    };
    return Identity{get_id(branch.from_bus), get_id(branch.to_bus),
                    uses_keys ? fold_name(branch.asset_key) : ""};
  };
  const auto list_identities = [&](const GridModel& model) {
    std::set<Identity> identities;
    for (const Branch& branch : model.branches) {
      identities.insert(get_identity(model, branch));
    }
    return identities;
  };
  const std::set<Identity> in_service = list_identities(current);
  const std::set<Identity> listed = list_identities(proposed);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < proposed.branches.size(); ++index) {
    const Identity identity = get_identity(proposed, proposed.branches[index]);
    Identity reversed = identity;
    std::swap(std::get<0>(reversed), std::get<1>(reversed));
    if (!in_service.contains(identity) && in_service.contains(reversed) &&
        !listed.contains(reversed)) {
      indices.push_back(index);
    }
  }
  return indices;
}

}  // namespace ras

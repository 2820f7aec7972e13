#include "grid/import/grid_case.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace ras {

std::string GridCase::describe_branch(std::size_t index) const {
  const Branch& branch = branches[index];
  return fmt::format("{} ({} - {})",
                     branch.asset_key.empty() ? fmt::format("mpc.branch row {}", index + 1)
                                              : "branch " + branch.asset_key,
                     buses[branch.from_bus].name, buses[branch.to_bus].name);
}

std::string GridCase::describe_generator(std::size_t index) const {
  const Generator& unit = generators[index];
  return fmt::format("{} ({})",
                     unit.asset_key.empty() ? fmt::format("mpc.gen row {}", index + 1)
                                            : "generator " + unit.asset_key,
                     buses[unit.bus].name);
}

std::uint32_t GridCase::add_generator(Generator generator, const CaseMachine& machine,
                                      const AcGenerator& data) {
  generator.capacity_mw = std::max(generator.capacity_mw, generator.output_mw);
  generator.is_in_service = generator.is_in_service && !buses[generator.bus].is_isolated;
  generators.push_back(std::move(generator));
  machines.push_back(machine);
  ac.generators.push_back(data);
  return static_cast<std::uint32_t>(generators.size() - 1);
}

void GridCase::add_branch(Branch branch, const AcBranch& data, bool is_within_substation) {
  branch.is_in_service = branch.is_in_service && !buses[branch.from_bus].is_isolated &&
                         !buses[branch.to_bus].is_isolated;
  branches.push_back(std::move(branch));
  ac.branches.push_back(data);
  is_internal.push_back(is_within_substation);
}

void add_itemized_note(std::vector<std::string>& notes, std::string_view summary,
                       const NoteItems& items) {
  if (!items.empty()) {
    notes.push_back(fmt::format("{} ({}):\n  {}", summary, items.size(), fmt::join(items, "\n  ")));
  }
}

}  // namespace ras

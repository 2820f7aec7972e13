#include "arming/network/unit_trips.hpp"

#include <map>

#include "arming/network/pair_set.hpp"
#include "base/sort_unique.hpp"

namespace ras {

void UnitTrips::set_pair_selection(const ContingencySet& pair, UnitIndices indices) {
  std::vector<PairUnits>& pairs = pair_selections_[pair[0]];
  const auto known = std::ranges::equal_range(pairs, pair[1], {}, &PairUnits::partner);
  const auto position = pairs.erase(known.begin(), known.end());
  if (!indices.empty()) {
    pairs.insert(position, {pair[1], std::move(indices)});
  }
}

UnitIndices UnitTrips::list_tripped(const ContingencySet& contingencies) const {
  UnitIndices indices;
  std::size_t count = 0;
  std::ranges::for_each(contingencies, [&](ContingencyId id) { count += selections_[id].size(); });
  indices.reserve(count);
  for (const ContingencyId id : contingencies) {
    append(indices, selections_[id]);
    for (const PairUnits& pair : pair_selections_[id]) {
      if (std::ranges::count(contingencies, pair.partner) > 0) {
        append(indices, pair.units);
      }
    }
  }
  // sort_unique would allocate again.
  std::ranges::sort(indices);
  indices.erase(std::ranges::unique(indices).begin(), indices.end());
  return indices;
}

UnitIndices UnitTrips::list_added(const ContingencySet& contingencies) const {
  UnitIndices indices = list_tripped(contingencies);
  std::erase_if(indices,
                [&](std::uint32_t index) { return units_[index].is_lost_in(contingencies); });
  return indices;
}

std::optional<UnitIndices> UnitTrips::find_indices(const UnitSet& units) const {
  UnitIndices indices;
  for (const UnitId id : units) {
    const auto found = std::ranges::lower_bound(units_, id, {}, &AvailableUnit::id);
    if (found == units_.end() || found->id != id) {
      return std::nullopt;
    }
    indices.push_back(static_cast<std::uint32_t>(found - units_.begin()));
  }
  return indices;
}

UnitSet UnitTrips::list_ids(const UnitIndices& indices) const {
  UnitSet ids;
  for (const std::uint32_t index : indices) {
    ids.push_back(units_[index].id);
  }
  return ids;
}

double UnitTrips::sum_values(const UnitIndices& indices, double AvailableUnit::*member) const {
  double total = 0;
  for (const std::uint32_t index : indices) {
    total += units_[index].*member;
  }
  return total;
}

double UnitTrips::compute_max_substation_mw(const UnitIndices& indices) const {
  std::map<SubstationId, double> outputs_mw;
  double max_mw = 0;
  for (const std::uint32_t index : indices) {
    max_mw = std::max(max_mw, outputs_mw[units_[index].substation] += units_[index].output_mw);
  }
  return max_mw;
}

std::uint64_t UnitTrips::sum_max_output_kw(const UnitIndices& indices) const {
  std::uint64_t total_kw = 0;
  for (const std::uint32_t index : indices) {
    total_kw += units_[index].max_output_kw;
  }
  return total_kw;
}

bool UnitTrips::exceeds_cap(const UnitIndices& indices) const {
  return sum_max_output_kw(indices) > limits_.cap_kw;
}

double UnitTrips::compute_cap_penalty(const UnitIndices& indices) const {
  // For each MW above a third of the cap, and above half of it. Weighed in journal/unit-planner.md.
  constexpr double triple_price = 0.075;
  constexpr double pair_price = 0.3;
  const double output_mw = double(sum_max_output_kw(indices)) / 1000;
  const double cap_mw = limits_.cap_kw / 1000.0;
  return triple_price * std::max(0.0, output_mw - cap_mw / 3) +
         pair_price * std::max(0.0, output_mw - cap_mw / 2);
}

std::vector<ContingencySet> UnitTrips::list_sets_above_cap(std::vector<ContingencyId> contingencies,
                                                           std::size_t max_size) const {
  std::vector<std::uint64_t> outputs_kw(selections_.size());
  for (const ContingencyId id : contingencies) {
    outputs_kw[id] = sum_max_output_kw(selections_[id]);
  }
  std::erase_if(contingencies, [&](ContingencyId id) { return outputs_kw[id] == 0; });
  std::ranges::stable_sort(contingencies, std::greater{}, [&](auto id) { return outputs_kw[id]; });
  const auto is_above_cap = [&](const ContingencySet& set) {
    return exceeds_cap(list_tripped(set));
  };
  std::vector<ContingencySet> sets;
  for (auto first = contingencies.begin(); first != contingencies.end(); ++first) {
    for (auto second = first + 1; second != contingencies.end(); ++second) {
      if (outputs_kw[*first] + outputs_kw[*second] > limits_.cap_kw &&
          is_above_cap({*first, *second})) {
        sets.push_back({*first, *second});
        continue;
      }
      for (auto third = second + 1;
           max_size == ContingencySet::max_size && third != contingencies.end() &&
           outputs_kw[*first] + outputs_kw[*second] + outputs_kw[*third] > limits_.cap_kw;
           ++third) {
        if (const ContingencySet triple = {*first, *second, *third};
            is_above_cap(triple) && std::ranges::none_of(list_pairs(triple), is_above_cap)) {
          sets.push_back(triple);
        }
      }
    }
  }
  return sets;
}

}  // namespace ras

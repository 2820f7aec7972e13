#include "grid/scheme_design.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "grid/frequency_response.hpp"

namespace ras {
namespace {

constexpr double large_shed_share = 1.0 / 6;

std::uint32_t find_or_add_site(GridModel& model, SubstationId substation) {
  const auto site = static_cast<std::uint32_t>(std::ranges::find(model.detector_sites, substation) -
                                               model.detector_sites.begin());
  if (site == model.detector_sites.size()) {
    model.detector_sites.push_back(substation);
  }
  return site;
}

}  // namespace

std::string derive_contingency_name(const GridModel& model, ContingencyKind kind,
                                    std::uint32_t element) {
  const std::string& key = kind == ContingencyKind::line ? model.branches[element].asset_key
                                                         : model.generators[element].asset_key;
  const std::string label = key.empty() ? std::to_string(element) : key;
  const auto get_name = [&](BusIndex bus) {
    return model.substations[model.buses[bus].substation].name;
  };
  if (kind == ContingencyKind::line) {
    return fmt::format("Line {} {} - {}", label, get_name(model.branches[element].from_bus),
                       get_name(model.branches[element].to_bus));
  }
  return fmt::format("{} {} at {}", kind == ContingencyKind::generator ? "Unit" : "Interconnector",
                     label, get_name(model.generators[element].bus));
}

void add_contingency(GridModel& model, ContingencyKind kind, std::uint32_t element) {
  std::vector<SubstationId> ends;
  if (kind == ContingencyKind::line) {
    ends = {model.buses[model.branches[element].from_bus].substation,
            model.buses[model.branches[element].to_bus].substation};
  } else {
    ends = {model.buses[model.generators[element].bus].substation};
  }
  model.contingencies.push_back({derive_contingency_name(model, kind, element), kind, element,
                                 find_or_add_site(model, ends.front())});
  if (ends.back() != ends.front()) {
    model.contingencies.back().remote_detector_site = find_or_add_site(model, ends.back());
  }
}

bool is_sheddable(const Feeder& feeder) {
  return feeder.load_mw > 0 && !feeder.is_protected;
}

double compute_large_loss_mw(const GridModel& model) {
  double load_mw = 0;
  double sheddable_mw = 0;
  double sheddable_count = 0;
  for (const Feeder& feeder : model.feeders) {
    load_mw += feeder.load_mw;
    if (is_sheddable(feeder)) {
      sheddable_mw += feeder.load_mw;
      ++sheddable_count;
    }
  }
  const double headroom_mw =
      compute_max_loss_mw(compute_frequency_response(model, Topology(model), load_mw),
                          model.frequency.nominal_hz - model.frequency.security_limit_hz);
  const double shed_count = large_shed_share * static_cast<double>(model.feeders.size());
  return headroom_mw + shed_count * sheddable_mw / std::max(sheddable_count, 1.0);
}

}  // namespace ras

#include "grid/detector_sites.hpp"

#include <algorithm>
#include <cmath>

#include "grid/retirement.hpp"

namespace ras {
namespace {

/// About twice the error of a protection-class measurement at no load.
constexpr double pickup_share = 0.01;
constexpr double min_pickup_mw = 0.5;
/// A placeholder rating must not hide a loss that matters.
constexpr double max_pickup_mw = 10;

bool has_site(const Contingency& contingency, std::uint32_t site) {
  return contingency.detector_site == site || contingency.remote_detector_site == site;
}

}  // namespace

std::vector<std::uint32_t> list_contingency_sites(const Contingency& contingency) {
  if (contingency.remote_detector_site) {
    return {contingency.detector_site, *contingency.remote_detector_site};
  }
  return {contingency.detector_site};
}

std::vector<std::uint32_t> list_first_sites(const GridModel& model) {
  std::vector<std::uint32_t> sites;
  std::ranges::transform(model.contingencies, std::back_inserter(sites),
                         &Contingency::detector_site);
  return sites;
}

std::map<ContingencyId, std::uint32_t> list_remote_sites(const GridModel& model) {
  std::map<ContingencyId, std::uint32_t> sites;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (const auto site = model.contingencies[id].remote_detector_site) {
      sites.emplace(id, *site);
    }
  }
  return sites;
}

std::vector<ContingencyId> list_site_contingencies(const GridModel& model, std::uint32_t site) {
  std::vector<ContingencyId> ids;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (!model.contingencies[id].is_retired && has_site(model.contingencies[id], site)) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool is_watched_by(const GridModel& model, ContingencyId contingency, NodeId node) {
  return node.role == Role::detector && contingency < model.contingencies.size() &&
         has_site(model.contingencies[contingency], node.index / 2) && !is_retired(model, node);
}

bool try_remove_detector_site(GridModel& model, std::uint32_t site) {
  if (std::ranges::any_of(model.contingencies, [&](const Contingency& contingency) {
        return contingency.detector_site == site && !contingency.remote_detector_site;
      })) {
    return false;
  }
  model.detector_sites.erase(model.detector_sites.begin() + site);
  std::erase(model.retired_detector_sites, site);
  for (std::uint32_t& other : model.retired_detector_sites) {
    other -= other > site ? 1 : 0;
  }
  for (Contingency& contingency : model.contingencies) {
    std::vector<std::uint32_t> sites = list_contingency_sites(contingency);
    std::erase(sites, site);
    for (std::uint32_t& other : sites) {
      other -= other > site ? 1 : 0;
    }
    contingency.detector_site = sites.front();
    contingency.remote_detector_site = sites.size() > 1 ? std::optional(sites[1]) : std::nullopt;
  }
  return true;
}

double get_standard_pickup_mw(const GridModel& model, const Contingency& contingency) {
  const double rating_mw = contingency.kind == ContingencyKind::line
                               ? model.branches[contingency.element].emergency_rating_mw
                               : model.generators[contingency.element].capacity_mw;
  return std::clamp(std::round(10 * pickup_share * rating_mw) / 10, min_pickup_mw, max_pickup_mw);
}

}  // namespace ras

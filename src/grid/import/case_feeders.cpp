#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <queue>

#include "grid/import/case_derivation.hpp"

namespace ras {
namespace {

/// The share of a bus's load on its sheddable feeders in a stressed case.
constexpr double stressed_sheddable_share = 1.0 / 3;

/// Each bus with load gets one feeder. Each further one goes to the consuming bus whose feeders are
/// then the largest, which makes feeders about equal everywhere.
std::vector<std::uint32_t> apportion_feeders(const MatpowerCase& source, std::uint32_t total) {
  std::vector<std::uint32_t> counts(source.buses.size());
  std::priority_queue<std::pair<double, BusIndex>> feeder_sizes;
  for (BusIndex bus = 0; bus < counts.size(); ++bus) {
    counts[bus] = source.buses[bus].load_mw != 0 ? 1 : 0;
    if (source.buses[bus].load_mw > 0) {
      feeder_sizes.emplace(source.buses[bus].load_mw, bus);
    }
  }
  for (auto assigned = std::reduce(counts.begin(), counts.end()); assigned < total; ++assigned) {
    const BusIndex bus = feeder_sizes.top().second;
    feeder_sizes.pop();
    feeder_sizes.emplace(source.buses[bus].load_mw / ++counts[bus], bus);
  }
  return counts;
}

/// The feeders of a bus range from half of their mean to one and a half times it.
void add_bus_feeders(GridModel& model, const MatpowerBus& source, BusIndex bus, std::uint32_t count,
                     bool is_stressed) {
  std::uint32_t number = 0;
  const auto add_feeder = [&](double load_mw) -> Feeder& {
    return model.feeders.emplace_back(
        Feeder{fmt::format("{} F{}", source.name, ++number), bus, load_mw});
  };
  double sheddable_mw = source.load_mw;
  if (is_stressed && count > 1) {
    sheddable_mw *= stressed_sheddable_share;
    add_feeder(source.load_mw - sheddable_mw).is_protected = true;
    --count;
  }
  const std::size_t stage_count = model.frequency.underfrequency_stages_hz.size();
  for (std::uint32_t index = 0; index < count; ++index) {
    const std::size_t slot = model.feeders.size() % (stage_count * 5 / 2);
    Feeder& feeder = add_feeder(sheddable_mw / count * (0.5 + (index + 0.5) / count));
    if (feeder.load_mw > 0 && slot < stage_count) {
      feeder.underfrequency_stage = slot;
    }
  }
}

}  // namespace

void derive_feeders(ImportedGrid& grid, const MatpowerCase& source, const ImportOptions& options) {
  GridModel& model = grid.model;
  const std::vector<std::uint32_t> counts = apportion_feeders(source, options.feeder_count);
  std::vector<BusIndex> order(counts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](BusIndex bus) { return model.buses[bus].substation; });
  for (const BusIndex bus : order) {
    add_bus_feeders(model, source.buses[bus], bus, counts[bus], options.is_stressed);
  }
  grid.notes.push_back(fmt::format(
      "Derived: {} feeders from the buses' PD + GS, of which 40% have an under-frequency stage.",
      model.feeders.size()));
  if (options.feeder_count != 0 && model.feeders.size() != options.feeder_count) {
    grid.notes.push_back(
        fmt::format("Warning: made {} feeders, one for each bus with load, instead of {}.",
                    model.feeders.size(), options.feeder_count));
  }
}

}  // namespace ras

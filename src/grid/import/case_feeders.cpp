#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <queue>

#include "grid/import/case_derivation.hpp"

namespace ras {
namespace {

/// The share of a bus's load on its sheddable feeders in a stressed case.
constexpr double stressed_sheddable_share = 1.0 / 3;

/// Each load gets one feeder. Each further one goes to the consuming load whose feeders are then
/// the largest, which makes feeders about equal everywhere.
std::vector<std::uint32_t> apportion_feeders(const GridCase& source, std::uint32_t total) {
  std::vector<std::uint32_t> counts(source.loads.size(), 1);
  std::priority_queue<std::pair<double, std::size_t>> feeder_sizes;
  for (std::size_t load = 0; load < counts.size(); ++load) {
    if (source.loads[load].load_mw > 0 && source.loads[load].is_sheddable) {
      feeder_sizes.emplace(source.loads[load].load_mw, load);
    }
  }
  for (auto assigned = counts.size(); assigned < total && !feeder_sizes.empty(); ++assigned) {
    const std::size_t load = feeder_sizes.top().second;
    feeder_sizes.pop();
    feeder_sizes.emplace(source.loads[load].load_mw / ++counts[load], load);
  }
  return counts;
}

/// The feeders of a load range from half of their mean to one and a half times it.
void add_load_feeders(GridModel& model, const CaseLoad& source, const std::string& bus_name,
                      std::uint32_t count, bool is_stressed) {
  std::uint32_t number = 0;
  const auto add_feeder = [&, is_divided = count > 1](double load_mw) -> Feeder& {
    Feeder feeder{fmt::format("{} F{}", bus_name, ++number), source.bus, load_mw,
                  !source.is_sheddable};
    if (!source.asset_key.empty()) {
      const std::string part = is_divided ? fmt::format(".{}", number) : "";
      feeder.name = fmt::format("{} {}{}", bus_name, source.name, part);
      feeder.asset_key = source.asset_key + part;
    }
    return model.feeders.emplace_back(std::move(feeder));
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
    if (feeder.load_mw > 0 && source.is_sheddable && slot < stage_count) {
      feeder.underfrequency_stage = slot;
    }
  }
}

}  // namespace

void derive_feeders(ImportedGrid& grid, const GridCase& source, const ImportOptions& options) {
  GridModel& model = grid.model;
  const std::vector<std::uint32_t> counts = apportion_feeders(source, options.feeder_count);
  std::vector<std::size_t> order(counts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(
      order, {}, [&](std::size_t load) { return model.buses[source.loads[load].bus].substation; });
  for (const std::size_t index : order) {
    const CaseLoad& load = source.loads[index];
    add_load_feeders(model, load, source.buses[load.bus].name, counts[index], options.is_stressed);
  }
  grid.notes.push_back(fmt::format(
      "Derived: {} feeders from the case's loads, of which 40% have an under-frequency stage.",
      model.feeders.size()));
  if (options.feeder_count != 0 && model.feeders.size() != options.feeder_count) {
    grid.notes.push_back(fmt::format("Warning: made {} feeders, one for each load, instead of {}.",
                                     model.feeders.size(), options.feeder_count));
  }
}

}  // namespace ras

#include "arming/estimation/model_conversion.hpp"

#include "arming/estimation/reclose_estimator.hpp"
#include "arming/types/exemptions.hpp"

namespace ras {
namespace {

/// Appends the elements of longer that values lacks.
template <typename Value>
void append_tail(std::vector<Value>& values, const std::vector<Value>& longer) {
  values.insert(values.end(), longer.begin() + std::ssize(values), longer.end());
}

/// Returns the IDs that are new, or no longer retired.
template <typename Element>
std::vector<std::uint32_t> convert_states(const std::vector<Element>& before,
                                          const std::vector<Element>& after,
                                          const std::vector<PointState>& nominal,
                                          std::vector<PointState>& states) {
  std::vector<std::uint32_t> added;
  states.resize(after.size());
  for (std::uint32_t id = 0; id < after.size(); ++id) {
    if (after[id].is_retired) {
      states[id] = {.is_closed = false};
    } else if (id >= before.size() || before[id].is_retired) {
      states[id] = nominal[id];
      added.push_back(id);
    }
  }
  return added;
}

double sum_load_mw(const GridSnapshot& snapshot) {
  double load_mw = 0;
  for (const PointState& feeder : snapshot.feeders) {
    load_mw += feeder.mw;
  }
  return load_mw;
}

/// Until the next AC check, a branch keeps its limit unless its rating is now lower.
void extend_ac_details(const GridModel& successor, AcDetails& details) {
  if (!details.singles.empty()) {
    details.singles.resize(successor.contingencies.size());
  }
  std::vector<float>& limits_mw = details.branch_limits_mw;
  limits_mw.resize(limits_mw.empty() ? 0 : successor.branches.size());
  for (std::size_t branch = 0; branch < limits_mw.size(); ++branch) {
    const auto rating_mw = static_cast<float>(successor.branches[branch].emergency_rating_mw);
    limits_mw[branch] = limits_mw[branch] == 0 ? rating_mw : std::min(limits_mw[branch], rating_mw);
  }
}

/// Gives each ID of successor the exemptions of its asset, and protects the assets that successor
/// newly marks as protected.
void carry_exemptions(const GridModel& model, const GridModel& successor, const AssetIndex& assets,
                      Settings& settings) {
  spread_exemptions(model, assets, settings);
  carry_unit_inhibits(model, successor, settings);
  for (FeederId id = 0; id < successor.feeders.size(); ++id) {
    const Asset& asset = assets.get_asset(id);
    if (successor.feeders[id].is_protected && id == asset.get_feeder() &&
        !(id < model.feeders.size() && model.feeders[id].is_protected)) {
      set_exemption(asset, &Settings::protected_feeders, true, settings);
    }
  }
}

/// An asset that enters service may be a retired exempt one that has moved. Only two supplied keys
/// show that it is not.
void mark_unidentified_assets(const GridModel& model, const AssetIndex& assets,
                              Settings& settings) {
  bool has_retired_exemption = false;
  bool has_generated_key = false;
  for (const FeederList list : exemption_lists) {
    for (const FeederId feeder : settings.*list) {
      if (const Asset& asset = assets.get_asset(feeder); !asset.active_feeder) {
        has_retired_exemption = true;
        has_generated_key |= is_generated_key(asset.key);
      }
    }
  }
  const auto was_active = [&](FeederId feeder) {
    return feeder < model.feeders.size() && is_feeder_active(model, feeder);
  };
  for (const Asset& asset : assets.get_assets()) {
    if (has_retired_exemption && asset.active_feeder &&
        std::ranges::none_of(asset.feeders, was_active) &&
        (has_generated_key || is_generated_key(asset.key))) {
      mark_unclassified(asset, settings);
    }
  }
}

}  // namespace

void extend_details(const GridModel& successor, TableDetails& details) {
  details.feeder_kw.resize(successor.feeders.size());
  details.zone_sheddable_mw.resize(successor.zones.size());
  if (!details.zone_costs.empty()) {
    details.zone_costs.resize(successor.zones.size(), std::ranges::max(details.zone_costs));
  }
  while (details.generator_mw.size() < successor.generators.size()) {
    details.open_generators.push_back(details.generator_mw.size());
    details.generator_mw.push_back(0);
  }
  details.contingencies.resize(successor.contingencies.size());
  details.zone_drifts.resize(details.zone_drifts.empty() ? 0 : successor.zones.size());
  details.cascade_limits.loss_kw.resize(successor.contingencies.size());
  details.cascade_limits.response_permille.resize(successor.contingencies.size());
  extend_ac_details(successor, details.ac);
}

void extend_table(const GridModel& successor, ComputedTable& computed) {
  const auto extend_sections = [&](auto& table) {
    table.common.feeder_count = successor.feeders.size();
    table.common.zone_count = successor.zones.size();
    table.common.contingencies.resize(successor.contingencies.size(),
                                      {.state = ContingencyState::out_of_service});
    while (table.zones.size() < successor.zones.size()) {
      table.zones.push_back({static_cast<ZoneId>(table.zones.size())});
    }
  };
  extend_sections(computed.table);
  if (computed.local_default) {
    extend_sections(*computed.local_default);
  }
  extend_details(successor, computed.details);
}

GridSnapshot convert_snapshot(const GridModel& model, const GridModel& successor,
                              GridSnapshot snapshot, bool are_added_feeders_sheddable) {
  const GridSnapshot nominal = make_nominal_snapshot(successor);
  const double earlier_load_mw = sum_load_mw(snapshot);
  for (const FeederId feeder :
       convert_states(model.feeders, successor.feeders, nominal.feeders, snapshot.feeders)) {
    snapshot.feeders[feeder].is_sheddable = are_added_feeders_sheddable;
  }
  for (FeederId feeder = 0; feeder < successor.feeders.size(); ++feeder) {
    if (!successor.has_node_at_feeder(feeder)) {
      snapshot.feeders[feeder].is_sheddable = false;
    } else if (feeder < model.feeders.size() && !model.has_node_at_feeder(feeder)) {
      snapshot.feeders[feeder].is_sheddable = are_added_feeders_sheddable;
    }
  }
  convert_states(model.generators, successor.generators, nominal.generators, snapshot.generators);
  convert_states(model.branches, successor.branches, nominal.branches, snapshot.branches);
  append_tail(snapshot.substations, nominal.substations);
  snapshot.zone_drifts.resize(snapshot.zone_drifts.empty() ? 0 : successor.zones.size());
  std::erase_if(snapshot.reclosing_feeders,
                [&](FeederId id) { return successor.feeders[id].is_retired; });
  std::erase_if(snapshot.returning_contingencies,
                [&](ContingencyId id) { return successor.contingencies[id].is_retired; });
  dispatch_load(successor, sum_load_mw(snapshot) - earlier_load_mw, snapshot);
  return snapshot;
}

Settings extend_settings(std::size_t feeder_count, Settings settings, const Settings& later) {
  const std::size_t zone_count = settings.zone_priorities.size();
  const std::size_t contingency_count = settings.gains.size();
  append_tail(settings.zone_priorities, later.zone_priorities);
  append_tail(settings.gains, later.gains);
  append_tail(settings.modes, later.modes);
  for (const FeederList list : exemption_lists) {
    std::ranges::copy_if(later.*list, std::back_inserter(settings.*list),
                         [&](FeederId feeder) { return feeder >= feeder_count; });
  }
  settings.contingency_caps_mw.insert(later.contingency_caps_mw.lower_bound(contingency_count),
                                      later.contingency_caps_mw.end());
  settings.large_relief_contingencies.insert(
      later.large_relief_contingencies.lower_bound(contingency_count),
      later.large_relief_contingencies.end());
  settings.zone_caps_mw.insert(later.zone_caps_mw.lower_bound(zone_count),
                               later.zone_caps_mw.end());
  return settings;
}

Settings convert_settings(const GridModel& model, const GridModel& successor,
                          const Settings& settings) {
  Settings defaults = make_default_settings(successor);
  std::ranges::fill(defaults.zone_priorities,
                    std::min(std::ranges::max(settings.zone_priorities), UINT32_MAX - 1) + 1);
  Settings converted = extend_settings(model.feeders.size(), settings, defaults);
  copy_exemptions(settings, converted);
  const AssetIndex assets(successor);
  carry_exemptions(model, successor, assets, converted);
  mark_unidentified_assets(model, assets, converted);
  return converted;
}

Settings recover_settings(const GridModel& model, const GridModel& successor,
                          const Settings& settings, const Settings& later) {
  Settings recovered = extend_settings(model.feeders.size(), settings, later);
  copy_exemptions(settings, recovered);
  const AssetIndex assets(successor);
  carry_exemptions(model, successor, assets, recovered);
  add_exemptions(later, recovered);
  spread_exemptions(successor, assets, recovered);
  return recovered;
}

}  // namespace ras

#include "arming/types/exemptions.hpp"

#include <map>
#include <nlohmann/json.hpp>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "base/sort_unique.hpp"
#include "grid/trippable_units.hpp"

namespace ras {
namespace {

constexpr std::array<std::pair<const char*, FeederList>, 2> exemption_members = {
    {{"protected_feeders", &Settings::protected_feeders},
     {"inhibited_feeders", &Settings::inhibited_feeders}}};
constexpr std::array<FeederList, 3> asset_lists = {
    &Settings::protected_feeders, &Settings::inhibited_feeders, &Settings::unclassified_feeders};

bool is_listed(const std::vector<FeederId>& feeders, FeederId feeder) {
  return std::ranges::binary_search(feeders, feeder);
}

void set_asset_membership(const Asset& asset, bool is_member, std::vector<FeederId>& feeders) {
  for (const FeederId feeder : asset.feeders) {
    set_membership(feeders, feeder, is_member);
  }
}

/// feeders is the array that the operator has given for the member name.
void restore_retired_feeders(const AssetIndex& assets, std::string_view name,
                             const std::vector<FeederId>& before, std::vector<FeederId>& feeders) {
  for (const FeederId feeder : feeders) {
    const std::optional<FeederId> active = assets.get_asset(feeder).active_feeder;
    if (!is_listed(before, feeder) && !(active && is_listed(feeders, *active))) {
      throw InputError("{}: {}", name, assets.describe_retirement(feeder));
    }
  }
  for (const FeederId feeder : before) {
    if (!assets.get_asset(feeder).active_feeder) {
      set_membership(feeders, feeder, true);
    }
  }
}

void set_exemptions_by_key(const AssetIndex& assets, std::string_view name, FeederList list,
                           const nlohmann::json& values, Settings& settings) {
  for (const auto& [key, value] : values.items()) {
    const Asset* const asset = assets.find_asset(key);
    if (asset == nullptr) {
      throw InputError("{}: no feeder has the asset_key \"{:.60}\"", name, key);
    }
    if (!value.is_boolean()) {
      throw InputError("{}[\"{}\"]: expected true or false", name, key);
    }
    set_exemption(*asset, list, value.get<bool>(), settings);
  }
}

/// A key such as 152_1 is that of a case, and changes if the machine moves.
bool has_own_key(const Generator& unit) {
  const std::size_t digit_count = unit.asset_key.find_first_not_of("0123456789");
  return !unit.asset_key.empty() && !(digit_count > 0 && digit_count == unit.asset_key.find('_') &&
                                      digit_count != std::string::npos);
}

/// Units without keys get their IDs from their order at a bus. Returns the other IDs that the
/// machine with the ID unit can have in successor: those of its capacity, or else all at that bus.
UnitSet list_renumbered_candidates(const GridModel& model, const GridModel& successor,
                                   UnitId unit) {
  const auto index = static_cast<std::uint32_t>(unit);
  if (index >= model.generators.size() || model.generators[index].is_retired ||
      (!model.generators[index].asset_key.empty() &&
       !successor.generators[index].asset_key.empty())) {
    return {};
  }
  const Generator& machine = model.generators[index];
  const auto list_capacities_mw = [&](const GridModel& grid) {
    std::map<UnitId, double> capacities_mw;
    for (std::uint32_t id = 0; id < grid.generators.size(); ++id) {
      const Generator& other = grid.generators[id];
      if (!other.is_retired && other.bus == machine.bus) {
        capacities_mw[UnitId{id}] = other.capacity_mw;
      }
    }
    return capacities_mw;
  };
  const auto before = list_capacities_mw(model);
  const auto after = list_capacities_mw(successor);
  UnitSet all;
  UnitSet same_capacity;
  for (const auto& [id, capacity_mw] : after) {
    all.push_back(id);
    if (capacity_mw == machine.capacity_mw) {
      same_capacity.push_back(id);
    }
  }
  if (before.size() != after.size()) {
    return same_capacity.empty() ? all : same_capacity;
  }
  return std::ranges::count(same_capacity, unit) == 0 ? same_capacity : UnitSet{};
}

}  // namespace

void set_membership(std::vector<FeederId>& feeders, FeederId feeder, bool is_member) {
  const auto position = std::ranges::lower_bound(feeders, feeder);
  const bool was_member = position != feeders.end() && *position == feeder;
  if (is_member && !was_member) {
    feeders.insert(position, feeder);
  } else if (!is_member && was_member) {
    feeders.erase(position);
  }
}

void set_exemption(const Asset& asset, FeederList list, bool is_exempt, Settings& settings) {
  set_asset_membership(asset, is_exempt, settings.*list);
  if (list == &Settings::protected_feeders) {
    set_asset_membership(asset, false, settings.unclassified_feeders);
  }
}

void mark_unclassified(const Asset& asset, Settings& settings) {
  if (!is_listed(settings.protected_feeders, asset.get_feeder())) {
    set_asset_membership(asset, true, settings.protected_feeders);
    set_asset_membership(asset, true, settings.unclassified_feeders);
  }
}

void set_unit_inhibit(UnitId unit, bool is_inhibited, Settings& settings) {
  std::erase(settings.inhibited_units, unit);
  if (is_inhibited) {
    settings.inhibited_units.insert(std::ranges::lower_bound(settings.inhibited_units, unit), unit);
  }
}

void carry_unit_inhibits(const GridModel& model, const GridModel& successor, Settings& settings) {
  const std::vector<Generator>& units = successor.generators;
  const UnitSet inhibited = settings.inhibited_units;
  const auto is_inhibited = [&](std::uint32_t id) {
    return std::ranges::binary_search(inhibited, UnitId{id});
  };
  std::vector<std::uint32_t> entering;
  std::vector<std::uint32_t> leaving;
  std::vector<std::uint32_t> retired;
  for (std::uint32_t id = 0; id < units.size(); ++id) {
    const bool was_active = id < model.generators.size() && !model.generators[id].is_retired;
    if (units[id].is_retired) {
      (was_active ? leaving : retired).push_back(id);
    } else if (!was_active) {
      entering.push_back(id);
    }
  }
  const auto list_same_asset = [&](std::vector<std::uint32_t> ids, std::uint32_t id) {
    std::erase_if(ids, [&](std::uint32_t other) {
      return units[id].asset_key.empty() ||
             fold_name(units[other].asset_key) != fold_name(units[id].asset_key);
    });
    return ids;
  };
  for (const std::uint32_t id : entering) {
    const std::vector<std::uint32_t> moved = list_same_asset(leaving, id);
    const auto may_be_same_machine = [&](std::uint32_t other) {
      return is_inhibited(other) && list_same_asset(entering, other).empty() &&
             !(has_own_key(units[id]) && has_own_key(units[other]));
    };
    set_unit_inhibit(UnitId{id},
                     !moved.empty()
                         ? std::ranges::any_of(moved, is_inhibited)
                         : is_inhibited(id) ||
                               std::ranges::any_of(list_same_asset(retired, id), is_inhibited) ||
                               std::ranges::any_of(leaving, may_be_same_machine),
                     settings);
  }
  for (const UnitId unit : inhibited) {
    for (const UnitId id : list_renumbered_candidates(model, successor, unit)) {
      set_unit_inhibit(id, true, settings);
    }
  }
}

void copy_exemptions(const Settings& source, Settings& settings) {
  settings.inhibited_units = source.inhibited_units;
  for (const FeederList list : asset_lists) {
    settings.*list = source.*list;
  }
}

void add_exemptions(const Settings& source, Settings& settings) {
  append(settings.inhibited_units, source.inhibited_units);
  sort_unique(settings.inhibited_units);
  for (const FeederId feeder : source.unclassified_feeders) {
    if (!is_listed(settings.protected_feeders, feeder)) {
      set_membership(settings.unclassified_feeders, feeder, true);
    }
  }
  for (const FeederList list : exemption_lists) {
    append(settings.*list, source.*list);
    sort_unique(settings.*list);
  }
}

void spread_exemptions(const GridModel& model, const AssetIndex& assets, Settings& settings) {
  for (const Asset& asset : assets.get_assets()) {
    if (asset.feeders.size() == 1) {
      continue;
    }
    std::vector<FeederId> sources;
    std::ranges::copy_if(asset.feeders, std::back_inserter(sources), [&](FeederId feeder) {
      return feeder < model.feeders.size() && is_feeder_active(model, feeder);
    });
    for (const FeederList list : asset_lists) {
      const bool is_member =
          std::ranges::any_of(sources.empty() ? asset.feeders : sources,
                              [&](FeederId feeder) { return is_listed(settings.*list, feeder); });
      set_asset_membership(asset, is_member, settings.*list);
    }
  }
}

Settings apply_settings_change(const GridModel& model, const Settings& settings,
                               const nlohmann::json& patch) {
  const auto is_by_key = [&](const char* name) {
    return patch.contains(name) && patch[name].is_object();
  };
  nlohmann::json other_members = patch;
  for (const auto& [name, list] : exemption_members) {
    if (is_by_key(name)) {
      other_members.erase(name);
    }
  }
  Settings changed = apply_settings_patch(model, settings, other_members);
  for (const UnitId unit : changed.inhibited_units) {
    if (find_trippable_unit(model, unit) == nullptr &&
        !std::ranges::binary_search(settings.inhibited_units, unit)) {
      throw InputError("inhibited_units: generator {} is not in the grid's trippable_units", unit);
    }
  }
  const AssetIndex assets(model);
  for (const auto& [name, list] : exemption_members) {
    restore_retired_feeders(assets, name, settings.*list, changed.*list);
  }
  spread_exemptions(model, assets, changed);
  for (const auto& [name, list] : exemption_members) {
    if (is_by_key(name)) {
      set_exemptions_by_key(assets, name, list, patch[name], changed);
    }
  }
  std::erase_if(changed.unclassified_feeders,
                [&](FeederId feeder) { return !is_listed(changed.protected_feeders, feeder); });
  return changed;
}

nlohmann::json make_settings_patch(const GridModel& model, const Settings& current,
                                   const Settings& changed) {
  nlohmann::json patch = convert_settings_to_json(changed);
  if (!current.unclassified_feeders.empty()) {
    patch["unclassified_feeders"] = changed.unclassified_feeders;
  }
  if (!current.inhibited_units.empty()) {
    patch["inhibited_units"] = changed.inhibited_units;
  }
  const AssetIndex assets(model);
  for (const auto& [name, list] : exemption_members) {
    nlohmann::json values;
    bool has_retired_asset = false;
    for (const Asset& asset : assets.get_assets()) {
      const bool is_exempt = is_listed(changed.*list, asset.get_feeder());
      if (is_exempt != is_listed(current.*list, asset.get_feeder())) {
        values[asset.key] = is_exempt;
        has_retired_asset |= !asset.active_feeder;
      }
    }
    // A controller of the previous release accepts only the array.
    if (has_retired_asset) {
      patch[name] = std::move(values);
    }
  }
  return patch;
}

}  // namespace ras

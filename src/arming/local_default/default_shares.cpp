#include "arming/local_default/default_shares.hpp"

#include <cmath>
#include <numeric>

#include "grid/frequency_response.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Of a substation's light load. The rest lets it meet its share when its own load is lower still.
constexpr double share_fraction = 0.98;
constexpr int headroom_step_count = 6;
/// The part of the gap from the security limit to the first under-frequency stage that is kept.
constexpr double kept_gap_fraction = 0.5;
/// A supply that reports more than this multiple of its capacity is not believed. A link can
/// export as much, and a storage unit can draw it.
constexpr double max_capacity_multiple = 1.2;
/// Multiples of the golden ratio cover the interval from 0 to 1 evenly, over any run of them.
constexpr double rounding_step = 0.6180339887;

/// The most that the units and the exporting feeders behind a radial line can send through it.
double sum_radial_capacity_mw(const GridModel& model, const Settings& settings,
                              const RadialLines& radial_lines, ContingencyId line) {
  double capacity_mw = 0;
  for (const Generator& unit : model.generators) {
    if (!unit.is_retired && radial_lines.is_bus_behind(unit.bus, line)) {
      capacity_mw += std::max(unit.capacity_mw, std::abs(unit.output_mw));
    }
  }
  for (const Feeder& feeder : model.feeders) {
    if (radial_lines.is_bus_behind(feeder.bus, line)) {
      capacity_mw += std::max(0.0, -feeder.load_mw) * settings.peak_load_percent / 100;
    }
  }
  return capacity_mw;
}

DefaultContingency describe_contingency(const GridModel& model, const Settings& settings,
                                        const RadialLines& radial_lines,
                                        std::span<const StudiedLoad> levels, ContingencyId id,
                                        ContingencyState state) {
  const Contingency& contingency = model.contingencies[id];
  const bool is_line = contingency.kind == ContingencyKind::line;
  const bool is_reversed = radial_lines.get_direction(id) < 0;
  const std::int32_t sign = is_reversed ? -1 : 1;
  const std::int32_t light_kw = sign * levels.front().losses[id].power_kw.value_or(0);
  const std::int32_t peak_kw = sign * levels.back().losses[id].power_kw.value_or(0);
  const double rated_mw = !is_line ? model.generators[contingency.element].capacity_mw
                          : radial_lines.is_radial(id)
                              ? sum_radial_capacity_mw(model, settings, radial_lines, id)
                              : 0;
  if (is_line && rated_mw == 0) {
    // A quota stops growing at the end of its range, so no report can make it too large.
    return {.state = state,
            .min_power_kw = -max_default_kw,
            .max_power_kw = max_default_kw,
            .light_power_kw = std::abs(light_kw),
            .peak_power_kw = std::abs(peak_kw)};
  }
  // A supply that the model has out of service can be running when it is lost.
  if (state == ContingencyState::out_of_service && !contingency.is_retired &&
      settings.modes[id] == ContingencyMode::armed) {
    state = ContingencyState::armed;
  }
  const double capacity_mw = std::max({rated_mw, light_kw / 1000.0, peak_kw / 1000.0});
  // More than the loss would be a surplus, so the rest of a higher gain goes into the quotas.
  const double gain = std::min(1.0, settings.gains[id] * settings.gain_scale);
  return {.state = state,
          .loss_permille = static_cast<std::int32_t>(std::ceil(1000 * gain)),
          .min_power_kw = convert_to_default_kw(-capacity_mw * max_capacity_multiple),
          .max_power_kw = convert_to_default_kw(capacity_mw * max_capacity_multiple),
          .light_power_kw = std::max(0, light_kw),
          .peak_power_kw = std::max(0, peak_kw),
          .is_reversed = is_reversed,
          .radial_line = radial_lines.find_nearest_line(id)};
}

/// A third of the time constant with which the frequency's rise slows, by damping and by both parts
/// of the governors. A rise that is extrapolated so far hardly exceeds its real peak.
double compute_reclose_lead_s(const FrequencyResponse& response) {
  constexpr double max_time_constant_s = 6;
  const double inertia = response.inertia_mw_s_per_hz;
  const double rate_per_s = std::max({infer_deficit_mw(response, {1, 0}, 0) / inertia,
                                      std::sqrt(infer_deficit_mw(response, {1, 1}, 0) / inertia /
                                                response.governor_time_constant_s),
                                      1 / max_time_constant_s});
  return 1 / (3 * rate_per_s);
}

double compute_min_nadir_hz(const FrequencyModel& frequency) {
  return std::lerp(frequency.get_first_stage_hz(), frequency.security_limit_hz, kept_gap_fraction);
}

DefaultCommon make_common(const GridModel& model, const Settings& settings,
                          const RadialLines& radial_lines, std::span<const StudiedLoad> levels,
                          const CommonSection& live) {
  const auto round_value = [](double value) {
    return static_cast<std::int32_t>(std::lround(value));
  };
  const OperatingPoint& peak = levels.back().point;
  const FrequencyResponse response = compute_frequency_response(
      model, peak.topology, std::reduce(peak.feeder_mw.begin(), peak.feeder_mw.end()));
  DefaultCommon common{
      .feeder_count = live.feeder_count,
      .zone_count = live.zone_count,
      .light_load_permille = round_value(10 * settings.light_load_percent),
      .peak_load_permille = round_value(10 * settings.peak_load_percent),
      .nominal_millihertz = round_value(1000 * model.frequency.nominal_hz),
      .stiffness_kw_per_hz = convert_to_default_kw(infer_deficit_mw(response, {1, 1}, 0)),
      .relief_decay_ms = round_value(
          std::clamp<double>(1000 * model.frequency.agc_time_constant_s, 1, max_default_kw)),
      .reclose_window_ms = round_value(1000 * settings.overfrequency_reclose_s),
      .reclose_lead_ms = round_value(1000 * compute_reclose_lead_s(response)),
      .inertia_kw_s_per_hz = std::max(1, convert_to_default_kw(response.inertia_mw_s_per_hz)),
      .min_nadir_millihertz = round_value(1000 * compute_min_nadir_hz(model.frequency)),
      .first_stage_millihertz = round_value(1000 * model.frequency.get_first_stage_hz())};
  const double secure_drop_hz = model.frequency.nominal_hz - compute_min_nadir_hz(model.frequency);
  common.secure_deficit_kw =
      std::max(1, convert_to_default_kw(compute_max_loss_mw(response, secure_drop_hz)));
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    common.contingencies.push_back(describe_contingency(model, settings, radial_lines, levels, id,
                                                        get_contingency_state(live, id)));
  }
  return common;
}

/// By feeder: how far into the balance list it is, from 0 to 1, at the level at which that is
/// furthest. Absent if it may not be shed at peak load, at which a zone's cap allows the fewest.
std::vector<std::optional<double>> rank_feeders(const ArmingTable& light, const ArmingTable& peak) {
  const auto list_depths = [](const ArmingTable& table) {
    const auto& sizes = table.common.segment_sizes;
    const double total = std::max(1.0, std::reduce(sizes.begin(), sizes.end(), 0.0));
    std::vector<std::optional<double>> depths(table.common.feeder_count);
    for (const ZoneSection& zone : table.zones) {
      for (const ArmedFeeder& armed : zone.balance_feeders) {
        depths[zone.feeders[armed.feeder_index]] = armed.threshold / total;
      }
    }
    return depths;
  };
  std::vector<std::optional<double>> depths = list_depths(light);
  std::ranges::transform(depths, list_depths(peak), depths.begin(), [](auto first, auto second) {
    return second ? std::max(first, second) : std::nullopt;
  });
  return depths;
}

/// By feeder: whether it is behind a radial line that supplies the main island at any of the
/// levels. Its shed would not make up for that line. All false if that would leave no feeder for
/// the shares.
std::vector<bool> mark_separable_feeders(const GridModel& model, const RadialLines& radial_lines,
                                         std::span<const StudiedLoad> levels,
                                         const std::vector<std::optional<double>>& depths) {
  std::vector<bool> is_separable(depths.size());
  for (const ContingencyId line : radial_lines.get_lines()) {
    const bool is_supply = std::ranges::any_of(levels, [&](const StudiedLoad& level) {
      return get_lost_supply_mw(model, radial_lines, level.solution, line) > 0;
    });
    for (FeederId feeder = 0; is_supply && feeder < depths.size(); ++feeder) {
      if (radial_lines.is_bus_behind(model.feeders[feeder].bus, line)) {
        is_separable[feeder] = true;
      }
    }
  }
  for (FeederId feeder = 0; feeder < depths.size(); ++feeder) {
    if (depths[feeder] && !is_separable[feeder]) {
      return is_separable;
    }
  }
  return std::vector<bool>(depths.size());
}

/// A separable feeder adds nothing to a share. It stays listed for quotas only where no share could
/// open it.
void stack_shares(const GridModel& model, const Settings& settings,
                  const std::vector<std::optional<double>>& depths,
                  const std::vector<bool>& is_separable, LocalDefault& local_default) {
  std::vector<DefaultSubstation> substations(model.substations.size());
  std::vector<double> substation_depths(model.substations.size());
  for (FeederId feeder = 0; feeder < depths.size(); ++feeder) {
    if (const std::optional<double> depth = depths[feeder]) {
      const SubstationId id = model.get_feeder_substation(feeder);
      const double load_mw = model.feeders[feeder].load_mw;
      substations[id].substation = id;
      substations[id].feeders.push_back({feeder, std::max(1, convert_to_default_kw(load_mw))});
      if (!is_separable[feeder]) {
        substations[id].share_kw +=
            convert_to_default_kw(share_fraction * load_mw * settings.light_load_percent / 100);
        substation_depths[id] = std::max(substation_depths[id], *depth);
      }
    }
  }
  for (DefaultSubstation& substation : substations) {
    std::erase_if(substation.feeders, [&](const DefaultFeeder& listed) {
      return substation.share_kw > 0 && is_separable[listed.feeder];
    });
  }
  std::erase_if(substations, [](const auto& substation) { return substation.feeders.empty(); });
  std::ranges::stable_sort(substations, {}, [&](const DefaultSubstation& substation) {
    return substation_depths[substation.substation];
  });
  std::int32_t stack_kw = 0;
  double rounding = 0.5;
  for (DefaultSubstation& substation : substations) {
    substation.start_kw = stack_kw;
    substation.share_kw = std::min(substation.share_kw, max_default_kw - stack_kw);
    substation.rounding_permille = static_cast<std::int32_t>(1000 * rounding);
    stack_kw += substation.share_kw;
    rounding = std::fmod(rounding + rounding_step, 1);
    const ZoneId zone = model.substations[substation.substation].zone;
    local_default.zones[zone].substations.push_back(std::move(substation));
  }
  local_default.common.stack_kw = std::max(1, stack_kw);
}

/// Whether the largest one, two and three losses of supply leave a margin above the first stage,
/// and the largest one keeps min_single_hz.
bool keeps_frequency(const GridModel& model, const StudiedLoad& level,
                     const LocalDefault& local_default, double min_single_hz) {
  std::vector<ContingencyId> supplies;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    // An operator who lowers a gain has asked for less shed.
    if (local_default.common.contingencies[id].loss_permille == 1000) {
      supplies.push_back(id);
    }
  }
  std::ranges::stable_sort(supplies, std::greater{}, [&](ContingencyId id) {
    return get_lost_supply_mw(model, level.radial_lines, level.solution, id);
  });
  // A supply behind a larger loss adds nothing to it.
  std::erase_if(supplies, [&](ContingencyId id) {
    const auto line = local_default.common.contingencies[id].radial_line;
    return line &&
           get_lost_supply_mw(model, level.radial_lines, level.solution, *line) >=
               get_lost_supply_mw(model, level.radial_lines, level.solution, id) &&
           local_default.common.contingencies[*line].loss_permille == 1000;
  });
  const double min_frequency_hz = compute_min_nadir_hz(model.frequency);
  for (std::size_t size = 1; size <= std::min(supplies.size(), ContingencySet::max_size); ++size) {
    const auto lost = std::span(supplies).first(size);
    const double shed_mw =
        level.compute_main_island_mw(model, lost, level.get_entry(local_default, lost));
    if (level.compute_nadir_hz(model, lost, shed_mw) <
        std::max(min_frequency_hz, size == 1 ? min_single_hz : 0)) {
      return false;
    }
  }
  return true;
}

}  // namespace

LocalDefault plan_default_shares(const GridModel& model, const Settings& settings,
                                 const RadialLines& radial_lines,
                                 std::span<const StudiedLoad> levels, const ComputedTable& light,
                                 const ComputedTable& peak) {
  LocalDefault local_default{
      make_common(model, settings, radial_lines, levels, light.table.common)};
  for (ZoneId zone = 0; zone < model.zones.size(); ++zone) {
    local_default.zones.push_back({zone});
  }
  for (const FeederId feeder : settings.protected_feeders) {
    local_default.zones[model.get_feeder_zone(feeder)].protected_feeders.push_back(feeder);
  }
  for (const FeederId feeder : settings.inhibited_feeders) {
    local_default.zones[model.get_feeder_zone(feeder)].inhibited_feeders.push_back(feeder);
  }
  const std::vector<std::optional<double>> depths = rank_feeders(light.table, peak.table);
  stack_shares(model, settings, depths, mark_separable_feeders(model, radial_lines, levels, depths),
               local_default);

  const double max_headroom_mw =
      default_headroom_fraction *
      std::min(light.details.balance_headroom_mw, peak.details.balance_headroom_mw);
  const auto fit_headroom = [&](double min_single_hz) {
    for (int step = headroom_step_count; step >= 0; --step) {
      local_default.common.headroom_kw =
          convert_to_default_kw(max_headroom_mw * step / headroom_step_count);
      if (std::ranges::all_of(levels, [&](const StudiedLoad& level) {
            return keeps_frequency(model, level, local_default, min_single_hz);
          })) {
        return true;
      }
    }
    return false;
  };
  // Where no headroom keeps the security limit, giving it all up would only shed for small losses.
  if (!fit_headroom(model.frequency.security_limit_hz)) {
    fit_headroom(0);
  }
  for (const auto& [id, cap_mw] : settings.contingency_caps_mw) {
    local_default.common.contingencies[id].max_loss_kw =
        convert_to_default_kw(cap_mw + local_default.common.headroom_kw / 1000.0);
  }
  return local_default;
}

}  // namespace ras

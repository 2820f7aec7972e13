#include "arming/optimization/default_entry.hpp"

#include <map>
#include <set>

#include "arming/estimation/operating_point.hpp"
#include "arming/optimization/zone_caps.hpp"
#include "grid/radial_lines.hpp"

namespace ras {
namespace {

/// Further below the nominal frequency, an earlier loss is using the headroom.
constexpr double max_headroom_drop_hz = 0.1;

/// By feeder: whether it is outside the main island, or behind a line that is measured to supply
/// it.
std::vector<bool> mark_separated_feeders(const GridModel& model, const GridSnapshot& snapshot) {
  std::vector<bool> branches = make_operating_point(model, snapshot).topology.branches;
  const RadialLines radial_lines(model, branches);
  for (const ContingencyId line : radial_lines.get_lines()) {
    const std::uint32_t branch = model.contingencies[line].element;
    if (const PointState& state = snapshot.branches[branch];
        state.mw * static_cast<float>(radial_lines.get_direction(line)) > 0) {
      branches[branch] = false;
    }
  }
  const Islands islands = find_islands(model, branches);
  std::vector<bool> is_separated(model.feeders.size());
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    is_separated[feeder] = islands.bus_islands[model.feeders[feeder].bus] != 0;
  }
  return is_separated;
}

/// The load that the substation can be relied on to shed. A reclose may never be ordered.
double compute_sheddable_mw(const std::vector<bool>& is_separated,
                            const DefaultSubstation& substation, const GridSnapshot& snapshot) {
  if (snapshot.substations.at(substation.substation) == SubstationHealth::silent) {
    return 0;
  }
  double load_mw = 0;
  for (const DefaultFeeder& listed : substation.feeders) {
    const PointState& point = snapshot.feeders.at(listed.feeder);
    if (point.is_closed && point.is_sheddable && point.mw > 0 && !is_separated[listed.feeder] &&
        !std::ranges::binary_search(snapshot.reclosing_feeders, listed.feeder)) {
      load_mw += point.mw;
    }
  }
  return load_mw;
}

/// The most that the substation can still open, at any load that the default is designed for.
double compute_max_shed_mw(const DefaultCommon& common, const DefaultSubstation& substation,
                           const GridSnapshot& snapshot) {
  double load_mw = 0;
  for (const auto [feeder, nominal_kw] : substation.feeders) {
    if (const PointState& point = snapshot.feeders.at(feeder); point.is_closed) {
      load_mw += std::max<double>(point.mw, 1e-6 * nominal_kw * common.peak_load_permille);
    }
  }
  return load_mw;
}

double compute_unarmed_mw(const DefaultSubstation& substation, const GridSnapshot& snapshot,
                          const std::set<FeederId>& armed_feeders) {
  double load_mw = 0;
  for (const auto [feeder, nominal_kw] : substation.feeders) {
    load_mw += armed_feeders.contains(feeder) ? 0 : std::max(0.0F, snapshot.feeders.at(feeder).mw);
  }
  return load_mw;
}

double compute_cap_room_mw(const GridModel& model, const GridSnapshot& snapshot,
                           const Settings& settings, ZoneId zone) {
  // The default's own feeders fit in the cap, but their nominal loads are rounded.
  constexpr double rounding_mw = 0.1;
  const auto cap = settings.zone_caps_mw.find(zone);
  return cap == settings.zone_caps_mw.end()
             ? std::numeric_limits<double>::infinity()
             : cap->second + rounding_mw - compute_committed_mw(model, snapshot, {}, zone);
}

/// Whether the losses can call for any load in the substation. Most substations have no quota.
bool is_involved(const DefaultCommon& common, const DefaultSubstation& substation,
                 std::span<const DefaultLoss> losses) {
  return std::ranges::any_of(losses, [&](const DefaultLoss& loss) {
    return loss.contingency < common.contingencies.size() &&
           (common.contingencies[loss.contingency].loss_permille > 0 ||
            std::ranges::binary_search(substation.quotas, loss.contingency, {},
                                       &DefaultQuota::contingency));
  });
}

void append_zone_entry(const DefaultCommon& common, const DefaultZone& zone,
                       std::span<const DefaultLoss> losses, std::span<const std::int32_t> feeder_kw,
                       const DefaultState& initial_state, std::vector<FeederId>& entry) {
  std::vector<std::int32_t> load_kw;
  for (const DefaultSubstation& substation : zone.substations) {
    if (!is_involved(common, substation, losses)) {
      continue;
    }
    load_kw.clear();
    for (const DefaultFeeder& listed : substation.feeders) {
      load_kw.push_back(feeder_kw[listed.feeder]);
    }
    DefaultState state = initial_state;
    std::int64_t carry_kw = 0;
    for (const DefaultLoss& loss : losses) {
      const DefaultDemand demand = apply_default_loss(common, substation, loss, load_kw, state);
      select_default_feeders(substation, demand, load_kw, carry_kw, entry);
    }
  }
}

CommonSection make_nominal_common(const DefaultCommon& common) {
  CommonSection section{.feeder_count = common.feeder_count,
                        .zone_count = common.zone_count,
                        .balance_headroom = static_cast<std::uint32_t>(common.headroom_kw),
                        .segment_sizes = {2 * static_cast<std::uint32_t>(common.stack_kw)}};
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    // With no reported power and no measurement, the rule assumes nominal load.
    DefaultState state;
    apply_default_loss(common, {}, {.contingency = id, .is_test = true}, {}, state);
    section.contingencies.push_back({.state = common.contingencies[id].state,
                                     .loss = static_cast<std::uint32_t>(state.loss_kw),
                                     .radial_line = common.contingencies[id].radial_line});
  }
  return section;
}

}  // namespace

std::vector<std::int32_t> convert_loads_to_kw(std::span<const double> feeder_mw) {
  std::vector<std::int32_t> feeder_kw(feeder_mw.size());
  std::ranges::transform(feeder_mw, feeder_kw.begin(), convert_to_default_kw);
  return feeder_kw;
}

DefaultLoss make_studied_loss(ContingencyId contingency, double power_mw) {
  // A power of 0 would stand for a failed measurement.
  const std::int32_t power_kw = convert_to_default_kw(power_mw);
  return {.contingency = contingency, .power_kw = power_kw == 0 ? 1 : power_kw, .is_test = true};
}

std::vector<DefaultLoss> mark_shared_losses(const DefaultCommon& common,
                                            std::span<const DefaultLoss> losses) {
  std::vector<DefaultLoss> marked;
  std::vector<std::int64_t> added_kw;
  for (DefaultLoss loss : losses) {
    for (std::size_t index = 0; index < marked.size(); ++index) {
      if (is_shared_loss(common, loss.contingency, marked[index].contingency, {})) {
        loss.shared_kw += added_kw[index];
      }
    }
    DefaultState state;
    apply_default_loss(common, {}, loss, {}, state);
    added_kw.push_back(state.loss_kw);
    marked.push_back(loss);
  }
  return marked;
}

std::vector<FeederId> get_default_entry(const LocalDefault& local_default,
                                        std::span<const DefaultLoss> losses,
                                        std::span<const std::int32_t> feeder_kw,
                                        const DefaultState& state) {
  std::vector<FeederId> entry;
  const std::vector<DefaultLoss> marked = mark_shared_losses(local_default.common, losses);
  for (const DefaultZone& zone : local_default.zones) {
    append_zone_entry(local_default.common, zone, marked, feeder_kw, state, entry);
  }
  std::ranges::sort(entry);
  return entry;
}

std::vector<DueFeeder> list_due_feeders(const DefaultCommon& common, const DefaultZone& zone,
                                        std::span<const std::int32_t> feeder_kw,
                                        const DefaultState& state) {
  std::vector<DueFeeder> due_feeders;
  const std::int64_t max_loss_kw = common.headroom_kw + 2 * std::int64_t{common.stack_kw};
  for (const DefaultSubstation& substation : zone.substations) {
    std::int64_t covered_kw = compute_covered_share_kw(common, substation, state.loss_kw);
    for (const DefaultFeeder& listed : substation.feeders) {
      const std::int64_t load_kw = feeder_kw[listed.feeder];
      if (load_kw <= 0 || substation.share_kw == 0) {
        continue;
      }
      // The inverse of compute_covered_share_kw.
      const std::int64_t needed_kw = covered_kw + load_kw * substation.rounding_permille / 1000;
      const std::int64_t loss_kw = common.headroom_kw + substation.start_kw +
                                   needed_kw / substation.share_kw * common.stack_kw +
                                   needed_kw % substation.share_kw - state.loss_kw;
      if (loss_kw >= max_loss_kw) {
        break;
      }
      due_feeders.push_back({loss_kw, listed.feeder});
      covered_kw += load_kw;
    }
  }
  std::ranges::sort(due_feeders);
  return due_feeders;
}

std::vector<StackGap> list_stack_gaps(const LocalDefault& local_default, const GridModel& model,
                                      const GridSnapshot& snapshot, const Settings& settings,
                                      const ArmingTable& table) {
  std::set<FeederId> armed_feeders(snapshot.capped_feeders.begin(), snapshot.capped_feeders.end());
  for (const ZoneSection& section : table.zones) {
    if (settings.zone_caps_mw.contains(section.zone)) {
      armed_feeders.insert(section.feeders.begin(), section.feeders.end());
    }
  }
  std::map<ZoneId, double> armed_mw;
  for (const FeederId feeder : armed_feeders) {
    armed_mw[model.get_feeder_zone(feeder)] += std::max(0.0F, snapshot.feeders[feeder].mw);
  }
  const std::vector<bool> is_separated = mark_separated_feeders(model, snapshot);
  std::vector<StackGap> gaps;
  for (const DefaultZone& zone : local_default.zones) {
    double room_mw = compute_cap_room_mw(model, snapshot, settings, zone.zone);
    double unarmed_room_mw = room_mw - armed_mw[zone.zone];
    for (const DefaultSubstation& substation : zone.substations) {
      const double max_shed_mw = compute_max_shed_mw(local_default.common, substation, snapshot);
      const double unarmed_mw = compute_unarmed_mw(substation, snapshot, armed_feeders);
      const bool is_capped = max_shed_mw > room_mw || unarmed_mw > std::max(0.0, unarmed_room_mw);
      unarmed_room_mw -= is_capped ? 0 : unarmed_mw;
      room_mw -= is_capped ? 0 : max_shed_mw;
      const std::int32_t load_kw =
          is_capped
              ? 0
              : convert_to_default_kw(compute_sheddable_mw(is_separated, substation, snapshot));
      if (load_kw < substation.share_kw) {
        gaps.push_back({substation.start_kw + substation.share_kw, substation.share_kw - load_kw,
                        is_capped,
                        std::ranges::any_of(substation.feeders, [&](const DefaultFeeder& listed) {
                          return is_separated[listed.feeder];
                        })});
      }
    }
  }
  std::ranges::sort(gaps, {}, &StackGap::end_kw);
  std::int32_t total_kw = 0;
  for (StackGap& gap : gaps) {
    gap.total_kw = total_kw += gap.total_kw;
  }
  // An empty stack would shed nothing once load has returned.
  const bool is_empty = total_kw >= local_default.common.stack_kw;
  return is_empty && std::ranges::none_of(gaps, &StackGap::is_capped) ? std::vector<StackGap>{}
                                                                      : gaps;
}

DefaultState estimate_default_state(const DefaultCommon& common, const GridSnapshot& snapshot,
                                    double live_headroom_mw) {
  const bool has_headroom =
      !snapshot.has_recent_loss &&
      snapshot.frequency_hz > common.nominal_millihertz / 1000.0 - max_headroom_drop_hz;
  const std::int32_t headroom_kw =
      has_headroom ? convert_to_default_kw(default_headroom_fraction * live_headroom_mw) : 0;
  return {common.headroom_kw - std::clamp(headroom_kw, 0, common.headroom_kw),
          compute_measured_relief_kw(common, snapshot.frequency_hz)};
}

ArmingTable make_nominal_table(const LocalDefault& local_default) {
  const DefaultCommon& common = local_default.common;
  ArmingTable table{make_nominal_common(common)};
  std::vector<std::int32_t> feeder_kw(common.feeder_count);
  std::vector<FeederId> entry;
  for (const DefaultZone& zone : local_default.zones) {
    std::vector<bool> has_quota(common.contingencies.size());
    for (const DefaultSubstation& substation : zone.substations) {
      for (const auto [feeder, nominal_kw] : substation.feeders) {
        feeder_kw[feeder] = nominal_kw;
      }
      for (const DefaultQuota& quota : substation.quotas) {
        has_quota[quota.contingency] = true;
      }
    }
    ZoneSection& section = table.zones.emplace_back(ZoneSection{zone.zone});
    for (const auto [loss_kw, feeder] : list_due_feeders(common, zone, feeder_kw)) {
      section.balance_feeders.push_back(
          {feeder, static_cast<std::uint32_t>(loss_kw - common.headroom_kw)});
    }
    for (ContingencyId id = 0; id < has_quota.size(); ++id) {
      if (!has_quota[id]) {
        continue;
      }
      entry.clear();
      append_zone_entry(common, zone, std::array{DefaultLoss{.contingency = id, .is_test = true}},
                        feeder_kw, {}, entry);
      Constraint& constraint =
          section.constraints.emplace_back(Constraint{id, {Term{ContingencySet{id}, 1}}});
      for (const FeederId feeder : entry) {
        constraint.feeders.push_back({feeder});
      }
    }
    index_armed_feeders(section);
  }
  return table;
}

}  // namespace ras

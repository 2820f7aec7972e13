#include "scheme/table/default_rule.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

constexpr std::int64_t permille = 1000;

/// Where value lies from first to last, from 0 to 1,000.
std::int64_t locate_permille(std::int64_t value, std::int64_t first, std::int64_t last) {
  if (first == last) {
    return 0;
  }
  const std::int64_t doubled = 2 * permille * (value - first) / (last - first);
  return std::clamp<std::int64_t>((doubled + 1) / 2, 0, permille);
}

/// values stand at equal steps from position 0 to position 1,000.
std::int64_t interpolate_values(std::span<const std::int32_t> values, std::int64_t position) {
  const std::int64_t scaled = position * (std::ssize(values) - 1);
  const std::size_t index = scaled / permille;
  const std::int64_t weight = scaled % permille;
  return weight == 0
             ? values[index]
             : (values[index] * (permille - weight) + values[index + 1] * weight) / permille;
}

/// What the element carries when the grid's load is at the level of this substation's.
std::int64_t estimate_power_kw(const DefaultCommon& common, const DefaultContingency& contingency,
                               const DefaultSubstation& substation,
                               std::span<const std::int32_t> load_kw) {
  const std::int64_t level = compute_load_permille(substation, load_kw);
  return interpolate_values(
      std::array{contingency.light_power_kw, contingency.peak_power_kw},
      locate_permille(level, common.light_load_permille, common.peak_load_permille));
}

/// An event means that power flowed, so a report of 0 is a failed measurement.
bool is_plausible(const DefaultContingency& contingency, std::int32_t power_kw) {
  return power_kw != 0 && power_kw >= contingency.min_power_kw &&
         power_kw <= contingency.max_power_kw;
}

std::int64_t compute_quota_kw(const DefaultContingency& contingency, const DefaultQuota& quota,
                              std::int64_t power_kw) {
  const std::int64_t amount_kw = interpolate_values(
      quota.amounts_kw,
      locate_permille(power_kw, contingency.light_power_kw, contingency.peak_power_kw));
  const std::int64_t lowest_kw = std::min(contingency.light_power_kw, contingency.peak_power_kw);
  return power_kw < lowest_kw ? amount_kw * power_kw / lowest_kw : amount_kw;
}

}  // namespace

std::int32_t convert_to_default_kw(double power_mw) {
  return static_cast<std::int32_t>(
      std::lround(std::clamp<double>(1000 * power_mw, -max_default_kw, max_default_kw)));
}

StackInterval compute_stack_interval(const DefaultCommon& common,
                                     const DefaultSubstation& substation,
                                     std::span<const StackGap> gaps) {
  const auto subtract_gaps = [&](std::int64_t offset_kw) {
    const auto next = std::ranges::upper_bound(gaps, offset_kw, {}, &StackGap::end_kw);
    const std::int64_t gap_kw = next == gaps.begin() ? 0 : std::prev(next)->total_kw;
    return static_cast<std::int32_t>(
        std::clamp<std::int64_t>(offset_kw - gap_kw, 0, max_default_kw));
  };
  const std::int32_t start_kw = subtract_gaps(substation.start_kw);
  const std::int64_t end_kw = std::int64_t{substation.start_kw} + substation.share_kw;
  const auto own_gaps = std::ranges::equal_range(gaps, end_kw, {}, &StackGap::end_kw);
  return {start_kw, subtract_gaps(end_kw) - start_kw, subtract_gaps(common.stack_kw),
          std::ranges::any_of(own_gaps, &StackGap::is_capped),
          std::ranges::any_of(own_gaps, &StackGap::is_separated)};
}

void set_stack_interval(const StackInterval& interval, DefaultCommon& common,
                        DefaultSubstation& substation) {
  common.stack_kw = std::clamp(interval.stack_kw, 1, max_default_kw);
  substation.start_kw = std::clamp(interval.start_kw, 0, common.stack_kw);
  substation.share_kw = std::clamp(interval.share_kw, 0, common.stack_kw - substation.start_kw);
  if (interval.is_capped) {
    substation.quotas.clear();
  }
}

LocalDefault remove_stack_gaps(LocalDefault local_default, std::span<const StackGap> gaps) {
  const DefaultCommon original{.stack_kw = local_default.common.stack_kw};
  for (DefaultZone& zone : local_default.zones) {
    for (DefaultSubstation& substation : zone.substations) {
      set_stack_interval(compute_stack_interval(original, substation, gaps), local_default.common,
                         substation);
    }
  }
  return local_default;
}

std::int64_t compute_covered_share_kw(const DefaultCommon& common,
                                      const DefaultSubstation& substation, std::int64_t loss_kw) {
  const std::int64_t depth_kw = std::max<std::int64_t>(0, loss_kw - common.headroom_kw);
  return depth_kw / common.stack_kw * substation.share_kw +
         std::clamp<std::int64_t>(depth_kw % common.stack_kw - substation.start_kw, 0,
                                  substation.share_kw);
}

std::int64_t compute_load_permille(const DefaultSubstation& substation,
                                   std::span<const std::int32_t> load_kw) {
  std::int64_t measured_kw = 0;
  std::int64_t nominal_kw = 0;
  for (std::size_t index = 0; index < load_kw.size(); ++index) {
    if (load_kw[index] > 0) {
      measured_kw += load_kw[index];
      nominal_kw += substation.feeders[index].nominal_kw;
    }
  }
  return nominal_kw > 0 ? measured_kw * permille / nominal_kw : permille;
}

std::int64_t compute_lost_power_kw(const DefaultCommon& common, const DefaultSubstation& substation,
                                   const DefaultLoss& loss, std::span<const std::int32_t> load_kw) {
  const DefaultContingency& contingency = common.contingencies[loss.contingency];
  const std::int64_t sign = contingency.is_reversed ? -1 : 1;
  const std::int64_t power_kw = loss.power_kw && is_plausible(contingency, *loss.power_kw)
                                    ? sign * *loss.power_kw
                                    : estimate_power_kw(common, contingency, substation, load_kw);
  // A line's flow can have either direction. A supply that was exporting needs no shed.
  return std::max<std::int64_t>(power_kw, contingency.loss_permille == 0 ? -power_kw : 0);
}

bool is_shared_loss(const DefaultCommon& common, ContingencyId contingency, ContingencyId other,
                    Duration delay) {
  const auto is_within_window = [&](Duration supply_delay) {
    return supply_delay >= -max_line_delay && supply_delay <= max_supply_delay;
  };
  return (is_behind(common.contingencies, contingency, other) && is_within_window(delay)) ||
         (is_behind(common.contingencies, other, contingency) && is_within_window(-delay));
}

std::int64_t compute_counted_loss_kw(const DefaultContingency& contingency, std::int64_t power_kw) {
  return std::min<std::int64_t>(power_kw * contingency.loss_permille / permille,
                                contingency.max_loss_kw);
}

std::int64_t compute_measured_relief_kw(const DefaultCommon& common, double frequency_hz) {
  const double rise_hz = frequency_hz - common.nominal_millihertz / 1000.0;
  return rise_hz > 0 ? convert_to_default_kw(rise_hz * common.stiffness_kw_per_hz / 1000) : 0;
}

std::int64_t compute_relief_budget_kw(const DefaultCommon& common) {
  std::array<std::pair<std::int64_t, std::int64_t>, 3> largest{};
  std::ranges::partial_sort_copy(
      common.contingencies | std::views::transform([](const DefaultContingency& rule) {
        return std::pair<std::int64_t, std::int64_t>(rule.relief_kw, rule.allowance_kw);
      }),
      largest, std::greater{});
  return largest[0].first + largest[1].first + largest[2].first + largest[0].second;
}

DefaultDemand apply_default_loss(const DefaultCommon& common, const DefaultSubstation& substation,
                                 const DefaultLoss& loss, std::span<const std::int32_t> load_kw,
                                 DefaultState& state) {
  if (loss.contingency >= common.contingencies.size()) {
    return {};
  }
  const DefaultContingency& contingency = common.contingencies[loss.contingency];
  if (loss.is_test ? contingency.state == ContingencyState::out_of_service
                   : contingency.state != ContingencyState::armed) {
    return {};
  }
  const std::int64_t power_kw = compute_lost_power_kw(common, substation, loss, load_kw);
  DefaultDemand demand{-compute_covered_share_kw(common, substation, state.loss_kw)};
  state.loss_kw +=
      std::max<std::int64_t>(0, compute_counted_loss_kw(contingency, power_kw) - loss.shared_kw);
  demand.share_kw += compute_covered_share_kw(common, substation, state.loss_kw);

  const auto quota =
      std::ranges::lower_bound(substation.quotas, loss.contingency, {}, &DefaultQuota::contingency);
  if (quota != substation.quotas.end() && quota->contingency == loss.contingency) {
    (state.relief_kw <= contingency.allowance_kw ? demand.quota_kw : demand.held_quota_kw) =
        compute_quota_kw(contingency, *quota, power_kw);
  }
  state.relief_kw += contingency.relief_kw;
  return demand;
}

void select_default_feeders(const DefaultSubstation& substation, const DefaultDemand& demand,
                            std::span<std::int32_t> load_kw, std::int64_t& carry_kw,
                            std::vector<FeederId>& out) {
  if (demand.share_kw + demand.quota_kw == 0) {
    return;
  }
  carry_kw += demand.share_kw + demand.quota_kw;
  const std::int64_t rounding = demand.quota_kw > 0 ? 0 : substation.rounding_permille;
  for (std::size_t index = 0; index < load_kw.size(); ++index) {
    if (load_kw[index] <= 0) {
      continue;
    }
    if (carry_kw <= load_kw[index] * rounding / permille) {
      return;
    }
    out.push_back(substation.feeders[index].feeder);
    carry_kw -= load_kw[index];
    load_kw[index] = 0;
  }
  // What the substation cannot shed must not fall on a feeder that is closed later.
  carry_kw = std::min<std::int64_t>(carry_kw, 0);
}

}  // namespace ras

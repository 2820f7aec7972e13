#include "arming/balance_constraint.hpp"

#include <cmath>
#include <numeric>

#include "arming/snapshot_estimation.hpp"

namespace ras {
namespace {

/// Between these drops of frequency the headroom falls to 0: an earlier loss is using it.
constexpr double full_headroom_drop_hz = 0.02;
constexpr double no_headroom_drop_hz = 0.1;
constexpr double stage_margin_hz = 0.03;
/// A shed that is sized for the security limit can end this far below it, because of its delay.
constexpr double limit_error_hz = 0.1;
constexpr int bisection_step_count = 8;
/// After this many checks of triples, a pair with a doubtful triple is alarmed.
constexpr std::size_t max_check_count = 2000;

double compute_allowed_drop_hz(const FrequencyModel& frequency, const GridSnapshot& snapshot) {
  const auto& stages_hz = frequency.underfrequency_stages_hz;
  const double floor_hz = stages_hz.empty() ? 0 : stages_hz.front() + stage_margin_hz;
  // After a recent loss the frequency is still falling, and the next event can come at its nadir.
  const double max_start_hz = snapshot.has_recent_loss
                                  ? frequency.security_limit_hz - limit_error_hz
                                  : frequency.nominal_hz;
  return std::min(snapshot.frequency_hz, max_start_hz) - floor_hz;
}

std::vector<double> list_losses_mw(const GridModel& model, const GridSnapshot& snapshot,
                                   const FlowSolution& solution) {
  // The power flow spreads the error of an estimate over every unit, which must not make a loss
  // smaller than it was measured or may be.
  const bool has_estimate = std::ranges::any_of(snapshot.generators, [](const PointState& state) {
    return state.is_closed && !state.is_trusted;
  });
  std::vector<double> losses_mw;
  for (const Contingency& contingency : model.contingencies) {
    double& loss_mw = losses_mw.emplace_back();
    if (contingency.kind != ContingencyKind::line) {
      const PointState& unit = snapshot.generators[contingency.element];
      loss_mw = std::max({0.0, get_element_flow_mw(contingency, solution),
                          has_estimate ? std::max(unit.mw, unit.max_mw) : 0.0});
    }
  }
  for (const ContingencyId id : snapshot.returning_contingencies) {
    losses_mw[id] = estimate_returning_supply_mw(model, snapshot, model.contingencies[id]);
  }
  return losses_mw;
}

double sum_largest(const std::vector<double>& values, std::size_t count) {
  std::vector<double> largest(count);
  std::ranges::partial_sort_copy(values, largest, std::greater{});
  return std::reduce(largest.begin(), largest.end());
}

}  // namespace

BalanceConstraint::BalanceConstraint(const GridModel& model, const OperatingPoint& point,
                                     const GridSnapshot& snapshot,
                                     const std::vector<LoadLevel>& levels, const Settings& settings)
    : model_(model),
      point_(point),
      max_drop_hz_(compute_allowed_drop_hz(model.frequency, snapshot)),
      headroom_mw_(std::numeric_limits<double>::max()),
      losses_mw_(model.contingencies.size()),
      real_losses_mw_(losses_mw_) {
  const double drop_hz = snapshot.has_recent_loss
                             ? no_headroom_drop_hz
                             : model.frequency.nominal_hz - snapshot.frequency_hz;
  const double usable_fraction =
      (1 - settings.balance_margin_percent / 100) *
      std::clamp((no_headroom_drop_hz - drop_hz) / (no_headroom_drop_hz - full_headroom_drop_hz),
                 0.0, 1.0);
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  for (const auto& [feeder_scale, solution] : levels) {
    const Level& level = levels_.emplace_back(
        Level{feeder_scale, feeder_scale * load_mw, list_losses_mw(model, snapshot, solution)});
    const double max_loss_mw =
        compute_max_loss_mw(compute_response(level, {}, 0),
                            model.frequency.nominal_hz - model.frequency.security_limit_hz);
    headroom_mw_ = std::min(headroom_mw_, usable_fraction * max_loss_mw / feeder_scale);
  }
  for (const Level& level : levels_) {
    for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
      const double gain = settings.gains[id] * settings.gain_scale;
      losses_mw_[id] = std::max(losses_mw_[id], gain * compute_effective_loss_mw(level, id));
      real_losses_mw_[id] = std::max(real_losses_mw_[id], level.losses_mw[id] / level.feeder_scale);
    }
  }
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    // Above the headroom, a loss that is not armed is alarmed by itself.
    const bool is_unshed =
        settings.modes[id] != ContingencyMode::armed && losses_mw_[id] <= headroom_mw_;
    undersheds_mw_.push_back(std::max(0.0, real_losses_mw_[id] - (is_unshed ? 0 : losses_mw_[id])));
  }
  compute_response_shares();
}

void BalanceConstraint::compute_response_shares() {
  const FrequencyResponse intact = compute_response(levels_.front(), {}, 0);
  const auto get_share = [](double rest, double total) { return total > 0 ? 1 - rest / total : 0; };
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    const FrequencyResponse rest = model_.contingencies[id].kind == ContingencyKind::line
                                       ? intact
                                       : compute_response(levels_.front(), std::array{id}, 0);
    inertia_shares_.push_back(get_share(rest.inertia_mw_s_per_hz, intact.inertia_mw_s_per_hz));
    governor_shares_.push_back(get_share(rest.governor_mw_per_hz, intact.governor_mw_per_hz));
  }
}

double BalanceConstraint::compute_effective_loss_mw(const Level& level,
                                                    ContingencyId contingency) const {
  const double loss_mw = level.losses_mw[contingency];
  if (loss_mw == 0) {
    return 0;
  }
  // Twice the margin, so that rounding cannot leave the single insecure.
  const double max_drop_hz = max_drop_hz_ - stage_margin_hz;
  const std::array lost = {contingency};
  if (compute_drop_hz(level, lost, loss_mw, loss_mw - level.feeder_scale * headroom_mw_) <=
      max_drop_hz) {
    return loss_mw / level.feeder_scale;
  }
  const FrequencyResponse response = compute_response(level, lost, loss_mw);
  return headroom_mw_ +
         compute_min_shed_mw(response, loss_mw, shed_delay, max_drop_hz) / level.feeder_scale;
}

double BalanceConstraint::compute_max_deficit_mw() const {
  return std::max(0.0, sum_largest(losses_mw_, ContingencySet::max_size) - headroom_mw_);
}

FrequencyResponse BalanceConstraint::compute_response(const Level& level,
                                                      std::span<const ContingencyId> lost,
                                                      double shed_mw) const {
  Topology topology = point_.topology;
  for (const ContingencyId id : lost) {
    topology.set_in_service(model_.contingencies[id], false);
  }
  return compute_frequency_response(model_, topology, level.load_mw - shed_mw);
}

double BalanceConstraint::compute_drop_hz(const Level& level, std::span<const ContingencyId> lost,
                                          double loss_mw, double shed_mw) const {
  shed_mw = std::max(0.0, shed_mw);
  return compute_max_drop_hz(compute_response(level, lost, shed_mw), loss_mw, shed_mw, shed_delay);
}

bool BalanceConstraint::is_secure(const ContingencySet& contingencies, double sheddable_mw) const {
  double shed_mw = -headroom_mw_;
  for (const ContingencyId id : contingencies) {
    shed_mw += losses_mw_[id];
  }
  return shed_mw <= sheddable_mw && std::ranges::all_of(levels_, [&](const Level& level) {
           double loss_mw = 0;
           for (const ContingencyId id : contingencies) {
             loss_mw += level.losses_mw[id];
           }
           return compute_drop_hz(level, {contingencies.begin(), contingencies.end()}, loss_mw,
                                  level.feeder_scale * shed_mw) <= max_drop_hz_;
         });
}

double BalanceConstraint::compute_safe_total_mw(const WorstCase& worst, double max_total_mw) const {
  const auto is_safe = [&](double total_mw) {
    return std::ranges::all_of(levels_, [&](const Level& level) {
      const double shed_mw =
          level.feeder_scale * std::max(0.0, total_mw - headroom_mw_ - worst.undershed_mw);
      FrequencyResponse response = compute_response(level, {}, shed_mw);
      response.inertia_mw_s_per_hz *= 1 - worst.inertia_share;
      response.governor_mw_per_hz *= std::max(0.0, 1 - worst.governor_share);
      return response.inertia_mw_s_per_hz > 0 &&
             compute_max_drop_hz(response, level.feeder_scale * total_mw, shed_mw, shed_delay) <=
                 max_drop_hz_;
    });
  };
  if (is_safe(max_total_mw)) {
    return max_total_mw;
  }
  double safe_mw = 0;
  for (int step = 1; step <= bisection_step_count; ++step) {
    const double total_mw = safe_mw + std::ldexp(max_total_mw, -step);
    safe_mw = is_safe(total_mw) ? total_mw : safe_mw;
  }
  return safe_mw;
}

CascadeLimits BalanceConstraint::compute_cascade_limits(double sheddable_mw) const {
  CascadeLimits limits;
  std::uint32_t permille_sum = 0;
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    const double share = std::max(inertia_shares_[id], governor_shares_[id]);
    limits.loss_kw.push_back(static_cast<std::uint32_t>(std::ceil(1000 * real_losses_mw_[id])));
    limits.response_permille.push_back(static_cast<std::uint32_t>(std::ceil(1000 * share)));
    permille_sum += limits.response_permille.back();
  }
  const double undershed_mw = std::reduce(undersheds_mw_.begin(), undersheds_mw_.end());
  double total_mw = headroom_mw_ + sheddable_mw;
  for (std::uint32_t permille = 0; permille <= permille_sum && total_mw > 0;
       permille += CascadeLimits::step_permille) {
    const double share = (permille + CascadeLimits::step_permille) / 1000.0;
    total_mw = compute_safe_total_mw({share, share, undershed_mw}, total_mw);
    limits.max_total_kw.push_back(static_cast<std::uint64_t>(1000 * total_mw));
  }
  return limits;
}

std::vector<ContingencySet> BalanceConstraint::list_insecure_cases(double sheddable_mw) const {
  std::vector<std::pair<double, ContingencyId>> losses;
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    if (losses_mw_[id] > 0) {
      losses.emplace_back(std::max(losses_mw_[id], real_losses_mw_[id]), id);
    }
  }
  std::ranges::sort(losses, std::greater{});

  // A depth-first search in descending order of loss, which stops where the total must be safe.
  std::vector<ContingencySet> insecure_cases;
  std::size_t check_count = 0;
  const auto search = [&](const auto& self, const ContingencySet& prefix, std::size_t begin,
                          double slack_mw) -> void {
    const auto free_count = static_cast<double>(ContingencySet::max_size - prefix.size());
    for (std::size_t index = begin;
         index < losses.size() && free_count * losses[index].first > slack_mw; ++index) {
      if (free_count == 1 && ++check_count > max_check_count) {
        insecure_cases.push_back(prefix);
        return;
      }
      ContingencySet extended = prefix;
      extended.insert(losses[index].second);
      if (!is_secure(extended, sheddable_mw)) {
        insecure_cases.push_back(extended);
      } else if (free_count > 1) {
        self(self, extended, index + 1, slack_mw - losses[index].first);
      }
    }
  };
  constexpr std::size_t size = ContingencySet::max_size;
  const WorstCase worst = {sum_largest(inertia_shares_, size), sum_largest(governor_shares_, size),
                           sum_largest(undersheds_mw_, size)};
  search(search, {}, 0, compute_safe_total_mw(worst, headroom_mw_ + sheddable_mw));
  std::ranges::sort(insecure_cases);
  return insecure_cases;
}

}  // namespace ras

#include "arming/balance_constraint.hpp"

#include <numeric>

#include "arming/snapshot_estimation.hpp"

namespace ras {
namespace {

/// Between these drops of frequency the headroom falls to 0: an earlier loss is using it.
constexpr double full_headroom_drop_hz = 0.02;
constexpr double no_headroom_drop_hz = 0.1;
constexpr double stage_margin_hz = 0.03;
/// The search for a safe total shrinks it by this factor, down to the minimum.
constexpr double search_factor = 0.85;
constexpr double min_total_mw = 1;
/// After this many checks of triples, a pair with a doubtful triple is alarmed.
constexpr std::size_t max_check_count = 2000;

double compute_allowed_drop_hz(const FrequencyModel& frequency, double frequency_hz) {
  const auto& stages_hz = frequency.underfrequency_stages_hz;
  const double floor_hz = stages_hz.empty() ? 0 : stages_hz.front() + stage_margin_hz;
  return std::min(frequency_hz, frequency.nominal_hz) - floor_hz;
}

double sum_three_largest(const std::vector<double>& values) {
  std::array<double, ContingencySet::max_size> largest{};
  std::ranges::partial_sort_copy(values, largest, std::greater{});
  return std::reduce(largest.begin(), largest.end());
}

}  // namespace

BalanceConstraint::BalanceConstraint(const GridModel& model, const OperatingPoint& point,
                                     const GridSnapshot& snapshot,
                                     const std::vector<LoadLevel>& levels, const Settings& settings)
    : model_(model),
      point_(point),
      max_drop_hz_(compute_allowed_drop_hz(model.frequency, snapshot.frequency_hz)),
      headroom_mw_(std::numeric_limits<double>::max()),
      losses_mw_(model.contingencies.size()),
      real_losses_mw_(losses_mw_) {
  const double drop_hz = model.frequency.nominal_hz - snapshot.frequency_hz;
  const double usable_fraction =
      (1 - settings.balance_margin_percent / 100) *
      std::clamp((no_headroom_drop_hz - drop_hz) / (no_headroom_drop_hz - full_headroom_drop_hz),
                 0.0, 1.0);
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  for (const auto& [feeder_scale, solution] : levels) {
    Level& level = levels_.emplace_back(Level{feeder_scale, feeder_scale * load_mw});
    for (const Contingency& contingency : model.contingencies) {
      const bool is_line = contingency.kind == ContingencyKind::line;
      level.losses_mw.push_back(
          is_line ? 0 : std::max(0.0, get_element_flow_mw(contingency, solution)));
    }
    for (const ContingencyId id : snapshot.returning_contingencies) {
      level.losses_mw[id] = estimate_returning_supply_mw(model, snapshot, model.contingencies[id]);
    }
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
  return std::max(0.0, sum_three_largest(losses_mw_) - headroom_mw_);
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

double BalanceConstraint::compute_safe_total_mw(double sheddable_mw) const {
  // The worst case loses the three units with the most inertia, and has the lowest gains.
  std::vector<ContingencyId> units;
  std::vector<double> undersheds_mw;
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    if (model_.contingencies[id].kind == ContingencyKind::generator) {
      units.push_back(id);
    }
    undersheds_mw.push_back(std::max(0.0, real_losses_mw_[id] - losses_mw_[id]));
  }
  std::ranges::stable_sort(units, std::greater{}, [&](ContingencyId id) {
    return model_.generators[model_.contingencies[id].element].inertia_mw_s;
  });
  units.resize(std::min(units.size(), ContingencySet::max_size));
  const double unshed_mw = headroom_mw_ + sum_three_largest(undersheds_mw);

  double total_mw = headroom_mw_ + sheddable_mw;
  for (const Level& level : levels_) {
    const double scale = level.feeder_scale;
    while (total_mw > 0 && compute_drop_hz(level, units, scale * total_mw,
                                           scale * (total_mw - unshed_mw)) > max_drop_hz_) {
      total_mw = total_mw > min_total_mw ? total_mw * search_factor : 0;
    }
  }
  return total_mw;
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
  search(search, {}, 0, compute_safe_total_mw(sheddable_mw));
  std::ranges::sort(insecure_cases);
  return insecure_cases;
}

}  // namespace ras

#include "arming/optimization/balance_constraint.hpp"

#include <cmath>
#include <numeric>

#include "arming/estimation/snapshot_estimation.hpp"
#include "arming/network/radial_losses.hpp"
#include "arming/network/surplus_limit.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// Between these drops of frequency the headroom falls to 0: an earlier loss is using it.
constexpr double full_headroom_drop_hz = 0.02;
constexpr double no_headroom_drop_hz = 0.1;
constexpr double stage_margin_hz = 0.03;
/// A smaller fall can be noise in the trend, and is within a single entry's margin.
constexpr double min_fall_hz = 2 * stage_margin_hz;
/// A shed that is sized for the security limit can end this far below it, because of its delay.
constexpr double limit_error_hz = 0.1;
constexpr int bisection_step_count = 8;
/// After this many checks of triples, a pair with a doubtful triple is alarmed.
constexpr std::size_t max_check_count = 2000;
/// The same if lines trip units, which makes most lines losses of supply.
constexpr std::size_t max_unit_check_count = 100'000;
/// A triple can have two lines, and the delay of its shed needs some of the gap too.
constexpr double max_unreserved_gap_share = 0.3;
/// A relay's value can differ from the table's by this share through metering and drift.
constexpr double max_power_error = 0.05;

/// The share of the band down to the security limit that the frequency will use without another
/// event. It is 0 unless a loss is recent or the trend predicts a further fall.
double predict_used_band_share(const GridModel& model, const GridSnapshot& snapshot) {
  const double band_hz = model.frequency.nominal_hz - model.frequency.security_limit_hz;
  const std::optional<double> max_drop_hz = predict_max_drop_hz(model, snapshot);
  const std::optional<FrequencyTrend>& trend = snapshot.frequency_trend;
  // The rate is noisy. Unless it is steep enough to use the whole band, the frequency must also be
  // below its mean of the last seconds.
  const bool is_falling =
      trend && max_drop_hz &&
      (trend->drop_hz > trend->lagged_drop_hz + min_fall_hz || *max_drop_hz > band_hz) &&
      *max_drop_hz > std::max(0.0, trend->drop_hz) + min_fall_hz;
  // An unknown deficit uses the whole band.
  return snapshot.has_recent_loss || is_falling
             ? std::clamp(max_drop_hz.value_or(band_hz) / band_hz, 0.0, 1.0)
             : 0;
}

/// The share of the headroom that no earlier loss is using.
double compute_free_headroom_share(const GridModel& model, const GridSnapshot& snapshot) {
  const FrequencyModel& frequency = model.frequency;
  const double drop_hz = frequency.nominal_hz - snapshot.frequency_hz;
  const double share =
      (no_headroom_drop_hz - drop_hz) / (no_headroom_drop_hz - full_headroom_drop_hz);
  return std::clamp(share, 0.0, 1 - predict_used_band_share(model, snapshot));
}

/// The share of headroom_mw that a supply's return has given back, although the frequency may not
/// show it yet. A further deficit of that size only restores the balance from before the return. A
/// reclose can end the surplus within the table's life, so the share is at most 1.
double compute_returned_share(const GridModel& model, const GridSnapshot& snapshot,
                              std::span<const double> losses_mw, double headroom_mw) {
  const std::optional<Imbalance>& recovery = snapshot.recent_return;
  const double max_drop_hz =
      model.frequency.nominal_hz - model.frequency.security_limit_hz + limit_error_hz;
  if (!recovery || headroom_mw <= 0 || !snapshot.reclosing_feeders.empty() ||
      predict_max_drop_hz(model, snapshot).value_or(HUGE_VAL) > max_drop_hz) {
    return 0;
  }
  // The loss is 0 if the supply is on another island, or if its meter shows no power.
  return std::min({recovery->surplus_mw, losses_mw[recovery->contingency.value()], headroom_mw}) /
         headroom_mw;
}

double compute_allowed_drop_hz(const GridModel& model, const GridSnapshot& snapshot,
                               double returned_share) {
  const FrequencyModel& frequency = model.frequency;
  const auto& stages_hz = frequency.underfrequency_stages_hz;
  const double floor_hz = stages_hz.empty() ? 0 : stages_hz.front() + stage_margin_hz;
  // After a recent loss the frequency is still falling, and the next event can come at its nadir.
  const double used_share = snapshot.has_recent_loss
                                ? 1 - compute_free_headroom_share(model, snapshot)
                                : predict_used_band_share(model, snapshot);
  const double max_start_hz =
      std::lerp(frequency.nominal_hz, frequency.security_limit_hz - limit_error_hz, used_share);
  return std::lerp(std::min(snapshot.frequency_hz, max_start_hz), frequency.nominal_hz,
                   returned_share) -
         floor_hz;
}

std::vector<double> list_losses_mw(const GridModel& model, const GridSnapshot& snapshot,
                                   const FlowSolution& solution, const RadialLines& radial_lines) {
  // The power flow spreads the error of an estimate over every unit, which must not make a loss
  // smaller than it was measured or may be. Nor must load that is on no feeder.
  const bool has_estimate = std::ranges::any_of(snapshot.generators, [](const PointState& state) {
    return state.is_closed && !state.is_trusted;
  });
  const bool is_measured = snapshot.time != TimePoint{};
  std::vector<double> losses_mw;
  for (const Contingency& contingency : model.contingencies) {
    double& loss_mw = losses_mw.emplace_back();
    if (contingency.kind != ContingencyKind::line) {
      const PointState& unit = snapshot.generators[contingency.element];
      loss_mw = std::max({0.0, get_element_flow_mw(contingency, solution),
                          has_estimate ? std::max(unit.mw, unit.max_mw) : 0.0});
      if (is_measured && loss_mw > 0 && loss_mw < (1 - max_power_error) * unit.mw) {
        loss_mw = unit.mw;
      }
    }
  }
  for (const ContingencyId id : radial_lines.get_lines()) {
    const PointState& line = snapshot.branches[model.contingencies[id].element];
    const double measured_mw = double{line.mw} * radial_lines.get_direction(id);
    losses_mw[id] = std::max(0.0, get_lost_supply_mw(model, radial_lines, solution, id));
    if (line.is_trusted && losses_mw[id] > 0 &&
        losses_mw[id] < (1 - max_power_error) * measured_mw) {
      losses_mw[id] = measured_mw;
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
                                     const GridSnapshot& snapshot, const FlowSolution& solution,
                                     const Settings& settings, const RadialLines& radial_lines,
                                     const SeparatedElements& separated, std::size_t thread_count)
    : model_(model),
      point_(restrict_to_main_island(model, point)),
      fleet_(model, solution.generator_output_mw),
      radial_lines_(radial_lines),
      load_mw_(std::reduce(point_.feeder_mw.begin(), point_.feeder_mw.end())),
      intact_response_(fleet_.compute_response(point_.topology.generators, load_mw_)),
      separated_parts_(model.contingencies.size()),
      losses_mw_(model.contingencies.size()),
      supplies_mw_(losses_mw_),
      real_losses_mw_(list_losses_mw(model, snapshot, solution, radial_lines)),
      inertia_shares_(losses_mw_),
      governor_shares_(losses_mw_),
      lowering_shares_(losses_mw_) {
  const FrequencyModel& frequency = model.frequency;
  const double max_secure_mw =
      compute_max_loss_mw(intact_response_, frequency.nominal_hz - frequency.security_limit_hz);
  headroom_mw_ = frequency.cap_headroom_mw(max_secure_mw);
  stage_gap_mw_ =
      compute_max_loss_mw(intact_response_, frequency.nominal_hz - frequency.get_first_stage_hz()) -
      max_secure_mw;
  for (const ContingencyId id : separated.energized) {
    real_losses_mw_[id] = 0;
  }
  const double returned_share =
      compute_returned_share(model, snapshot, real_losses_mw_, headroom_mw_);
  max_drop_hz_ = compute_allowed_drop_hz(model, snapshot, returned_share);
  headroom_mw_ *= (1 - settings.balance_margin_percent / 100) *
                  std::max(returned_share, compute_free_headroom_share(model, snapshot));
  run_parallel_for(losses_mw_.size(), thread_count, [&](ContingencyId id) {
    if (radial_lines.is_radial(id)) {
      separated_parts_[id] = find_separated_part(id);
    }
    supplies_mw_[id] = compute_effective_loss_mw(id);
    if (model.contingencies[id].kind != ContingencyKind::line || radial_lines.is_radial(id)) {
      const ResponseShares shares = compute_shares(compute_response(std::array{id}, 0));
      inertia_shares_[id] = shares.inertia;
      governor_shares_[id] = shares.governor;
      lowering_shares_[id] = shares.lowering;
    }
  });
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    uncapped_losses_mw_.push_back(settings.gains[id] * settings.gain_scale * supplies_mw_[id]);
    caps_mw_.push_back(get_contingency_cap_mw(settings, id));
    losses_mw_[id] = std::min(uncapped_losses_mw_[id], caps_mw_[id]);
    // Above the headroom, a loss that is not armed is alarmed by itself.
    const bool is_unshed =
        settings.modes[id] != ContingencyMode::armed && losses_mw_[id] <= headroom_mw_;
    const Contingency& contingency = model.contingencies[id];
    lowest_readings_mw_.push_back(real_losses_mw_[id]);
    if (real_losses_mw_[id] > 0 && contingency.kind != ContingencyKind::line) {
      const PointState& unit = snapshot.generators[contingency.element];
      lowest_readings_mw_[id] =
          std::min<double>(real_losses_mw_[id], unit.low_relay_mw.value_or(HUGE_VALF));
    }
    undersheds_mw_.push_back(std::max(0.0, real_losses_mw_[id] - (is_unshed ? 0 : losses_mw_[id])));
  }
}

BalanceConstraint::SeparatedPart BalanceConstraint::find_separated_part(ContingencyId line) const {
  SeparatedPart part;
  for (std::uint32_t index = 0; index < model_.generators.size(); ++index) {
    if (radial_lines_.is_bus_behind(model_.generators[index].bus, line)) {
      part.generators.push_back(index);
    }
  }
  for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
    if (radial_lines_.is_bus_behind(model_.feeders[feeder].bus, line)) {
      part.load_mw += point_.feeder_mw[feeder];
      part.has_load |= point_.feeder_mw[feeder] > 0;
    }
  }
  return part;
}

ResponseShares BalanceConstraint::compute_shares(const FrequencyResponse& rest) const {
  const FrequencyResponse& intact = intact_response_;
  const auto get_share = [](double part, double total) { return total > 0 ? 1 - part / total : 0; };
  // A unit's share grows as the others reach their limits, and falls once it reaches its own.
  const auto find_max_share = [&](const GovernorCurve& part, const GovernorCurve& total) {
    double share = 0;
    for (const double fraction : {0.0, 0.25, 0.5, 0.75, 1.0}) {
      const double deviation_hz = fraction * get_max_rise_hz(model_.frequency);
      share = std::max(share, get_share(part.compute_mean_gain_mw_per_hz(deviation_hz),
                                        total.compute_mean_gain_mw_per_hz(deviation_hz)));
    }
    return share;
  };
  const double inertia = get_share(rest.inertia_mw_s_per_hz, intact.inertia_mw_s_per_hz);
  return {inertia, find_max_share(rest.raising_governors, intact.raising_governors),
          std::max(inertia, find_max_share(rest.lowering_governors, intact.lowering_governors))};
}

ResponseShares BalanceConstraint::compute_unit_shares(UnitId unit) const {
  return compute_shares(compute_response({}, 0, {unit}));
}

double BalanceConstraint::sum_unit_values(ContingencyId id, double AvailableUnit::*member) const {
  return unit_trips_ == nullptr ? 0
                                : unit_trips_->sum_values(unit_trips_->get_selection(id), member);
}

std::vector<double> BalanceConstraint::list_shares(const std::vector<double>& own_shares,
                                                   double ResponseShares::*member) const {
  std::vector<double> shares = own_shares;
  for (ContingencyId id = 0; unit_trips_ != nullptr && id < shares.size(); ++id) {
    for (const std::uint32_t index : unit_trips_->get_selection(id)) {
      shares[id] += unit_trips_->get_units()[index].shares.*member;
    }
  }
  return shares;
}

double BalanceConstraint::compute_power_mw(ContingencyId id) const {
  if (radial_lines_.is_radial(id)) {
    return 0;
  }
  const double counted_mw = std::min(supplies_mw_[id], uncapped_losses_mw_[id]);
  return real_losses_mw_[id] * (caps_mw_[id] < counted_mw ? caps_mw_[id] / counted_mw : 1);
}

double BalanceConstraint::compute_min_power_mw(ContingencyId id) const {
  if (real_losses_mw_[id] == 0 || radial_lines_.is_radial(id)) {
    return 0;
  }
  // The governor can be answering the relief of earlier events on this table.
  const Generator& unit = model_.generators[model_.contingencies[id].element];
  return std::clamp((1 - max_power_error) * lowest_readings_mw_[id] -
                        compute_downward_reserve_mw(model_.frequency, unit),
                    0.0, compute_power_mw(id));
}

double BalanceConstraint::compute_max_power_mw(ContingencyId id) const {
  // The governor can be answering the part of earlier losses that the headroom left to it.
  const FrequencyModel& frequency = model_.frequency;
  const Generator& unit = model_.generators[model_.contingencies[id].element];
  const double band_share =
      (frequency.nominal_hz - frequency.security_limit_hz) / get_max_rise_hz(frequency);
  const double governor_mw = std::min(band_share * compute_downward_reserve_mw(frequency, unit),
                                      std::max(0.0, unit.capacity_mw - real_losses_mw_[id]));
  return (1 + max_power_error) * real_losses_mw_[id] + governor_mw;
}

void BalanceConstraint::limit_loss(ContingencyId id, double max_mw, bool includes_single) {
  losses_mw_[id] = std::min(losses_mw_[id], max_mw);
  if (includes_single) {
    uncapped_losses_mw_[id] = max_mw;
  }
  if (constexpr double tolerance_mw = 1e-3;
      std::max(uncapped_losses_mw_[id], headroom_mw_) < supplies_mw_[id] - tolerance_mw) {
    trimmed_cases_.push_back({id});
  }
  undersheds_mw_[id] = std::max(undersheds_mw_[id], real_losses_mw_[id] - losses_mw_[id]);
}

void BalanceConstraint::skip_separated_load(ContingencyId line,
                                            std::span<const RankedFeeder> balance_list) {
  const double deficit_mw = uncapped_losses_mw_[line] - headroom_mw_;
  double useful_mw = 0;
  double separated_mw = 0;
  double passed_mw = 0;
  for (auto feeder = balance_list.begin(); feeder != balance_list.end() && useful_mw < deficit_mw;
       ++feeder) {
    if (radial_lines_.is_bus_behind(feeder->bus, line)) {
      separated_mw += feeder->load_mw;
    } else {
      useful_mw += feeder->load_mw;
      passed_mw = separated_mw;
    }
  }
  if (useful_mw < deficit_mw && separated_mw > 0) {
    // The margin keeps the rounding of the loss from reaching the next feeder.
    constexpr double rounding_share = 0.999;
    limit_loss(line, headroom_mw_ + rounding_share * useful_mw, true);
  }
  uncapped_losses_mw_[line] += passed_mw;
  losses_mw_[line] = std::min(losses_mw_[line] + passed_mw, caps_mw_[line]);
}

double BalanceConstraint::compute_max_unshed_mw() const {
  return std::min(sum_largest(real_losses_mw_, ContingencySet::max_size),
                  headroom_mw_ + sum_largest(undersheds_mw_, ContingencySet::max_size));
}

double BalanceConstraint::compute_max_unreserved_mw() const {
  return max_unreserved_gap_share * stage_gap_mw_;
}

double BalanceConstraint::compute_effective_loss_mw(ContingencyId contingency) const {
  const double loss_mw = real_losses_mw_[contingency];
  if (loss_mw == 0) {
    return 0;
  }
  // Twice the margin, so that rounding cannot leave the single insecure.
  const double max_drop_hz = max_drop_hz_ - stage_margin_hz;
  const std::array lost = {contingency};
  if (compute_drop_hz(lost, loss_mw, loss_mw - headroom_mw_) <= max_drop_hz) {
    return loss_mw;
  }
  const FrequencyResponse response = compute_response(lost, loss_mw);
  return headroom_mw_ + compute_min_shed_mw(response, loss_mw, shed_delay, max_drop_hz);
}

double BalanceConstraint::compute_max_deficit_mw() const {
  return std::max(0.0, sum_largest(losses_mw_, ContingencySet::max_size) - headroom_mw_);
}

FrequencyResponse BalanceConstraint::compute_response(std::span<const ContingencyId> lost,
                                                      double shed_mw,
                                                      const UnitSet& tripped_units) const {
  std::vector<bool> is_in_service = point_.topology.generators;
  double load_mw = load_mw_ - shed_mw;
  for (const UnitId unit : tripped_units) {
    is_in_service[get_generator_index(unit)] = false;
  }
  for (const ContingencyId id : lost) {
    if (const Contingency& element = model_.contingencies[id];
        element.kind != ContingencyKind::line) {
      is_in_service[element.element] = false;
    } else if (std::ranges::none_of(
                   lost, [&](ContingencyId line) { return radial_lines_.is_behind(id, line); })) {
      load_mw -= separated_parts_[id].load_mw;
      for (const std::uint32_t generator : separated_parts_[id].generators) {
        is_in_service[generator] = false;
      }
    }
  }
  return fleet_.compute_response(is_in_service, load_mw);
}

double BalanceConstraint::compute_drop_hz(std::span<const ContingencyId> lost, double loss_mw,
                                          double shed_mw) const {
  shed_mw = std::max(0.0, shed_mw);
  return compute_max_drop_hz(compute_response(lost, shed_mw), loss_mw, shed_mw, shed_delay);
}

bool BalanceConstraint::is_secure(const ContingencySet& contingencies, double sheddable_mw) const {
  double loss_mw = 0;
  double shed_mw = -headroom_mw_;
  for (const ContingencyId id : contingencies) {
    if (std::ranges::none_of(
            contingencies, [&](ContingencyId line) { return radial_lines_.is_behind(id, line); })) {
      loss_mw += real_losses_mw_[id];
      shed_mw += losses_mw_[id];
    }
  }
  // The units open with the feeders, so they lessen the shed, and add no loss before it.
  UnitSet tripped_units;
  double unit_mw = 0;
  if (unit_trips_ != nullptr) {
    const UnitIndices added = unit_trips_->list_added(contingencies);
    unit_mw = unit_trips_->sum_output_mw(added);
    shed_mw += unit_trips_->sum_values(added, &AvailableUnit::loss_mw);
    tripped_units = unit_trips_->list_ids(added);
  }
  for (const ContingencyId id : contingencies) {
    // A cap lowers the loss that the rule counts, but the single entry may use all of the cap.
    const double own_deficit_mw = uncapped_losses_mw_[id] - headroom_mw_;
    if (own_deficit_mw > caps_mw_[id]) {
      return false;
    }
    shed_mw = std::max(shed_mw, own_deficit_mw);
  }
  if (shed_mw > sheddable_mw) {
    return false;
  }
  shed_mw = std::max(0.0, shed_mw);
  const FrequencyResponse response =
      compute_response({contingencies.begin(), contingencies.end()}, shed_mw, tripped_units);
  return compute_max_drop_hz(response, loss_mw, shed_mw - unit_mw, shed_delay) <= max_drop_hz_;
}

double BalanceConstraint::compute_safe_total_mw(const WorstCase& worst, double max_total_mw) const {
  const auto is_safe = [&](double total_mw) {
    const double shed_mw = std::max(0.0, total_mw - headroom_mw_ - worst.undershed_mw);
    FrequencyResponse response = compute_response({}, shed_mw);
    response.inertia_mw_s_per_hz *= 1 - worst.inertia_share;
    response.governor_scale = std::max(0.0, 1 - worst.governor_share);
    return response.inertia_mw_s_per_hz > 0 &&
           compute_max_drop_hz(response, total_mw, shed_mw, shed_delay) <= max_drop_hz_;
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
  const auto inertia_shares = list_shares(inertia_shares_, &ResponseShares::inertia);
  const auto governor_shares = list_shares(governor_shares_, &ResponseShares::governor);
  for (ContingencyId id = 0; id < losses_mw_.size(); ++id) {
    const double share = std::max(inertia_shares[id], governor_shares[id]);
    const double loss_mw = real_losses_mw_[id] + sum_unit_values(id, &AvailableUnit::output_mw);
    limits.loss_kw.push_back(static_cast<std::uint32_t>(std::ceil(1000 * loss_mw)));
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
    if (real_losses_mw_[id] > 0) {
      losses.emplace_back(std::max(losses_mw_[id], real_losses_mw_[id]), id);
    } else if (const double loss_mw = sum_unit_values(id, &AvailableUnit::loss_mw); loss_mw > 0) {
      losses.emplace_back(loss_mw, id);
    }
  }
  std::ranges::sort(losses, std::greater{});

  // A depth-first search in descending order of loss, which stops where the total must be safe.
  std::vector<ContingencySet> insecure_cases = trimmed_cases_;
  std::size_t check_count = 0;
  const auto search = [&](const auto& self, const ContingencySet& prefix, std::size_t begin,
                          double slack_mw) -> void {
    const auto free_count = static_cast<double>(ContingencySet::max_size - prefix.size());
    for (std::size_t index = begin;
         index < losses.size() && free_count * losses[index].first > slack_mw; ++index) {
      if (free_count == 1 &&
          ++check_count > (unit_trips_ == nullptr ? max_check_count : max_unit_check_count)) {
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
  const WorstCase worst = {
      sum_largest(list_shares(inertia_shares_, &ResponseShares::inertia), size),
      sum_largest(list_shares(governor_shares_, &ResponseShares::governor), size),
      sum_largest(undersheds_mw_, size)};
  search(search, {}, 0, compute_safe_total_mw(worst, headroom_mw_ + sheddable_mw));
  for (const auto& [loss_mw, id] : losses) {
    if (losses_mw_[id] < uncapped_losses_mw_[id] && !is_secure({id}, sheddable_mw)) {
      insecure_cases.push_back({id});
    }
  }
  sort_unique(insecure_cases);
  return insecure_cases;
}

}  // namespace ras

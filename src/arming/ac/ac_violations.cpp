#include "arming/ac/ac_violations.hpp"

#include <algorithm>
#include <numeric>

namespace ras {
namespace {

/// Relieving the worst few usually relieves their neighbours too; a later round takes the rest.
constexpr std::size_t max_overload_count = 4;
constexpr std::size_t max_low_voltage_count = 2;
constexpr double voltage_margin_pu = 0.005;
/// A correction aims this far beyond its threshold, so that the error of the linearization seldom
/// needs another round. The first is a fraction of the rating.
constexpr double loading_overshoot = 0.002;
constexpr double voltage_overshoot_pu = 0.001;
/// See includes_near_limits. The first is a fraction of the rating.
constexpr double near_loading = 0.05;
constexpr double near_voltage_pu = 0.02;
constexpr int continuation_step_count = 5;

struct Excess {
  /// Orders the elements of one kind.
  double severity = 0;
  std::uint32_t element = 0;
  /// In the unit of the sensitivities: what reaches the limit, and what also leaves the margin.
  double minimum = 0;
  double target = 0;
};

/// amount is beyond the limit. An element that is inside its margin needs no overshoot.
Excess make_excess(double severity, std::uint32_t element, double amount, double margin,
                   double overshoot) {
  const double minimum = amount + overshoot;
  return amount + margin > 0
             ? Excess{severity, element, minimum, minimum + margin}
             : Excess{severity, element, std::min(0.0, minimum), std::min(0.0, minimum + margin)};
}

std::vector<Excess> select_worst(std::vector<Excess> excesses, std::size_t count) {
  std::ranges::stable_sort(excesses, std::greater{}, &Excess::severity);
  excesses.resize(std::min(excesses.size(), count));
  return excesses;
}

/// A margin takes at most half of an element's intact room, so that distant outages need no shed.
std::vector<Excess> list_overloads(const AcStudy& study, const AcSolution& solution, double margin,
                                   double reach) {
  std::vector<Excess> excesses;
  for (std::uint32_t branch = 0; branch < solution.flows_mva.size(); ++branch) {
    const double rating_mva = study.get_model().branches[branch].emergency_rating_mw;
    const double limit_mva = study.get_limit_mva(branch);
    const double margin_mva = std::min(
        margin * rating_mva, (limit_mva - study.get_intact()->get_apparent_mva(branch)) / 2);
    const double excess_mva = solution.get_apparent_mva(branch) - limit_mva;
    const bool has_risen =
        solution.get_apparent_mva(branch) > study.get_intact()->get_apparent_mva(branch);
    if (excess_mva + margin_mva > (has_risen ? -reach * rating_mva : 0)) {
      excesses.push_back(make_excess(excess_mva / rating_mva, branch, excess_mva, margin_mva,
                                     loading_overshoot * rating_mva));
    }
  }
  return select_worst(std::move(excesses), max_overload_count);
}

std::vector<Excess> list_low_voltages(const AcStudy& study, const AcSolution& solution,
                                      double reach_pu) {
  std::vector<Excess> excesses;
  for (BusIndex bus = 0; bus < solution.voltages_pu.size(); ++bus) {
    const double limit_pu = study.get_limit_pu(bus);
    const double margin_pu =
        std::min(voltage_margin_pu, (study.get_intact()->get_voltage_pu(bus) - limit_pu) / 2);
    const double excess_pu = limit_pu - solution.get_voltage_pu(bus);
    if (excess_pu + margin_pu > -reach_pu && solution.get_voltage_pu(bus) > 0) {
      excesses.push_back(make_excess(excess_pu, bus, excess_pu, margin_pu, voltage_overshoot_pu));
    }
  }
  return select_worst(std::move(excesses), max_low_voltage_count);
}

/// A voltage has no natural scale in MW. This is its sensitivity to the best load that matters: the
/// first hundredth of the total relief may come from tiny loads with extreme power factors.
double compute_reference_relief(const AcInputs& inputs, std::span<const double> relief) {
  std::vector<std::pair<double, double>> loads;
  double total = 0;
  for (BusIndex bus = 0; bus < relief.size(); ++bus) {
    if (relief[bus] > 0 && inputs.bus_load_mw[bus] > 0) {
      total += loads.emplace_back(relief[bus], relief[bus] * inputs.bus_load_mw[bus]).second;
    }
  }
  std::ranges::sort(loads, std::greater{});
  double remaining = total / 100;
  const auto reference = std::ranges::find_if(loads, [&](const auto& load) {
    remaining -= load.second;
    return remaining <= 0;
  });
  return reference == loads.end() ? 1 : reference->first;
}

/// Its amounts are relative to the case's entry.
AcViolation make_violation(AcVerdict kind, const Excess& excess, std::span<const double> relief,
                           double unit = 1) {
  AcViolation violation{kind, excess.element, {}, 0, excess.minimum / unit, excess.target / unit};
  for (const double value : relief) {
    violation.bus_relief.push_back(float(value / unit));
  }
  return violation;
}

double compute_max_relief_mw(const AcStudy& study, std::span<const float> bus_relief) {
  const std::vector<Feeder>& feeders = study.get_model().feeders;
  double relief_mw = 0;
  for (FeederId feeder = 0; feeder < feeders.size(); ++feeder) {
    relief_mw += std::max(0.0F, bus_relief[feeders[feeder].bus]) *
                 std::max(0.0, study.get_point().feeder_mw[feeder]);
  }
  return relief_mw;
}

/// What the case's elements still carry in a solution where they are partly in service.
double compute_remaining_mva(const GridModel& model, const AcCase& ac_case,
                             const AcSolution& solution, double service) {
  double total_mva = 0;
  for (const ContingencyId id : ac_case.contingencies) {
    const Contingency& item = model.contingencies[id];
    total_mva += item.kind == ContingencyKind::line
                     ? solution.get_apparent_mva(item.element)
                     : service * std::abs(ac_case.inputs.generator_mw[item.element]);
  }
  return total_mva;
}

/// A case with no solution has no sensitivities. So the elements are removed only as far as a
/// solution exists, and the shed supports the bus whose voltage has then fallen most. It is half
/// of the power that the elements still carry there.
AcViolation linearize_collapse(const AcStudy& study, const AcCase& ac_case) {
  const AcSolution& intact = *study.get_intact();
  const auto make_inputs = [&](double service) {
    AcInputs inputs = ac_case.inputs;
    for (const ContingencyId id : ac_case.contingencies) {
      study.set_service(id, service, inputs);
    }
    return inputs;
  };
  AcSolution nearest = intact;
  double solved_service = 1;
  for (int step = 1; step <= continuation_step_count; ++step) {
    const double service = solved_service - std::ldexp(1, -step);
    if (auto solution = study.get_power_flow().solve(make_inputs(service), &intact)) {
      nearest = std::move(*solution);
      solved_service = service;
    }
  }
  std::vector<BusIndex> buses(intact.voltages_pu.size());
  std::iota(buses.begin(), buses.end(), 0);
  const BusIndex weakest = std::ranges::min(buses, {}, [&](BusIndex bus) {
    return nearest.get_voltage_pu(bus) - intact.get_voltage_pu(bus);
  });
  const std::vector<double> relief =
      study.get_power_flow().compute_voltage_relief(make_inputs(solved_service), nearest, weakest);
  const double unit = compute_reference_relief(ac_case.inputs, relief);
  const double step =
      unit * compute_remaining_mva(study.get_model(), ac_case, nearest, solved_service);
  return make_violation(AcVerdict::no_solution, {.minimum = step / 4, .target = step / 2}, relief,
                        unit);
}

std::vector<AcViolation> linearize_violations(const AcStudy& study, const AcCase& ac_case,
                                              double margin, bool includes_near_limits) {
  if (ac_case.result.verdict == AcVerdict::unchecked) {
    return {};
  }
  if (!ac_case.solution) {
    return {linearize_collapse(study, ac_case)};
  }
  const AcPowerFlow& power_flow = study.get_power_flow();
  const AcSolution& solution = *ac_case.solution;
  std::vector<AcViolation> violations;
  for (const Excess& excess :
       list_overloads(study, solution, margin, includes_near_limits ? near_loading : 0)) {
    violations.push_back(
        make_violation(AcVerdict::overload, excess,
                       power_flow.compute_branch_relief(ac_case.inputs, solution, excess.element)));
  }
  for (const Excess& excess :
       list_low_voltages(study, solution, includes_near_limits ? near_voltage_pu : 0)) {
    const std::vector<double> relief =
        power_flow.compute_voltage_relief(ac_case.inputs, solution, excess.element);
    violations.push_back(make_violation(AcVerdict::low_voltage, excess, relief,
                                        compute_reference_relief(ac_case.inputs, relief)));
  }
  if (const double missing_mw = ac_case.result.shortfall_mw;
      ac_case.result.verdict == AcVerdict::deficit) {
    violations.push_back(make_violation(AcVerdict::deficit,
                                        {.minimum = missing_mw / 2, .target = missing_mw},
                                        std::vector<double>(solution.voltages_pu.size(), 1)));
  }
  return violations;
}

}  // namespace

double compute_relief_mw(const AcStudy& study, std::span<const float> bus_relief,
                         std::span<const FeederId> feeders) {
  double relief_mw = 0;
  for (const FeederId feeder : feeders) {
    relief_mw +=
        bus_relief[study.get_model().feeders[feeder].bus] * study.get_point().feeder_mw[feeder];
  }
  return relief_mw;
}

std::vector<AcViolation> list_violations(const AcStudy& study, const AcCase& ac_case,
                                         const Settings& settings, bool includes_near_limits) {
  std::vector<AcViolation> curable;
  for (AcViolation& violation : linearize_violations(
           study, ac_case, settings.branch_margin_percent / 100, includes_near_limits)) {
    // The linear program counts no relief below the minimum.
    std::ranges::replace_if(
        violation.bus_relief,
        [&](float relief) { return relief > 0 && relief < settings.min_relief_percent / 100; },
        0.0F);
    const bool is_met = violation.target_mw <= 0;
    violation.present_mw = compute_relief_mw(study, violation.bus_relief, ac_case.feeders);
    violation.minimum_mw += violation.present_mw;
    violation.target_mw += violation.present_mw;
    const double max_relief_mw = compute_max_relief_mw(study, violation.bus_relief);
    if (max_relief_mw < violation.target_mw) {
      violation.target_mw = violation.minimum_mw;
    }
    // A bound that an empty entry meets too is of no use.
    if (max_relief_mw >= violation.target_mw &&
        violation.target_mw > (is_met ? 0 : violation.present_mw)) {
      curable.push_back(std::move(violation));
    }
  }
  return curable;
}

}  // namespace ras

#include "arming/network/ac_study.hpp"

#include <algorithm>

#include "grid/ac_data.hpp"
#include "grid/frequency_response.hpp"
#include "grid/islands.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// What an outage may add to a branch that is just within its rating, as a fraction of that, and to
/// one that is overloaded already, as a fraction of its flow. Otherwise any distant outage would
/// fail.
constexpr double near_rating_allowance = 0.01;
constexpr double overload_allowance = 0.05;
constexpr double low_voltage_allowance_pu = 0.01;
/// Keeps a limit in MW positive where the reactive flow alone fills the branch.
constexpr double min_limit_share = 0.1;

double compute_limit_mva(double rating_mva, double intact_mva) {
  if (rating_mva == 0) {
    return HUGE_VAL;
  }
  return intact_mva > rating_mva
             ? (1 + overload_allowance) * intact_mva
             : std::max(rating_mva, intact_mva + near_rating_allowance * rating_mva);
}

}  // namespace

AcStudy::AcStudy(const GridModel& model, OperatingPoint point)
    : model_(model),
      point_(std::move(point)),
      radial_lines_(model, point_.topology.branches),
      dc_power_flow_(model, point_.topology),
      dc_solution_(dc_power_flow_.solve(point_.feeder_mw, point_.generator_mw)),
      power_flow_(model),
      inputs_(model, point_.topology, point_.feeder_mw, dc_solution_.generator_output_mw),
      intact_(power_flow_.solve(inputs_)) {
  for (std::uint32_t branch = 0; intact_ && branch < model.branches.size(); ++branch) {
    limits_mva_.push_back(compute_limit_mva(model.branches[branch].emergency_rating_mw,
                                            intact_->get_apparent_mva(branch)));
  }
}

double AcStudy::get_limit_pu(BusIndex bus) const {
  const double intact_pu = intact_->get_voltage_pu(bus);
  const double min_pu = model_.ac->min_voltage_pu;
  return intact_pu < min_pu ? intact_pu - low_voltage_allowance_pu : min_pu;
}

std::vector<double> AcStudy::compute_branch_limits_mw() const {
  std::vector<double> limits_mw;
  for (std::uint32_t branch = 0; intact_ && branch < model_.branches.size(); ++branch) {
    const double rating_mva = model_.branches[branch].emergency_rating_mw;
    double limit_mw = rating_mva;
    for (const Complex flow_mva : intact_->flows_mva[branch]) {
      const double max_active_mw =
          std::sqrt(std::max(0.0, rating_mva * rating_mva - flow_mva.imag() * flow_mva.imag()));
      const double error_mw =
          std::abs(flow_mva.real()) - std::abs(dc_solution_.branch_flow_mw[branch]);
      limit_mw = std::min(limit_mw, max_active_mw - error_mw);
    }
    limits_mw.push_back(std::max(limit_mw, min_limit_share * rating_mva));
  }
  return limits_mw;
}

bool AcStudy::is_within_main_island(std::span<const ContingencyId> contingencies) const {
  std::vector<bool> branches = point_.topology.branches;
  for (const ContingencyId id : contingencies) {
    const Contingency& item = model_.contingencies[id];
    const bool is_line = item.kind == ContingencyKind::line;
    if (dc_power_flow_.get_island(is_line ? model_.branches[item.element].from_bus
                                          : model_.generators[item.element].bus) != 0) {
      return false;
    }
    if (is_line && !radial_lines_.is_radial(id)) {
      branches[item.element] = false;
    }
  }
  return find_islands(model_, branches).first_buses.size() == dc_power_flow_.get_island_count();
}

void AcStudy::set_service(ContingencyId id, double service, AcInputs& inputs) const {
  const Contingency& contingency = model_.contingencies[id];
  if (service == 0 || !radial_lines_.is_radial(id)) {
    inputs.set_service(contingency, service);
    return;
  }
  inputs.set_service(contingency, 1);
  for (std::size_t unit = 0; unit < model_.generators.size(); ++unit) {
    if (radial_lines_.is_bus_behind(model_.generators[unit].bus, id)) {
      inputs.generator_service[unit] *= service;
    }
  }
  for (BusIndex bus = 0; bus < model_.buses.size(); ++bus) {
    if (radial_lines_.is_bus_behind(bus, id)) {
      inputs.bus_load_mw[bus] *= service;
    }
  }
}

AcResult AcStudy::judge_solution(const AcSolution& solution) const {
  AcResult result{AcVerdict::secure};
  double max_ratio = 0;
  for (std::uint32_t branch = 0; branch < model_.branches.size(); ++branch) {
    const double flow_mva = solution.get_apparent_mva(branch);
    if (const double ratio = flow_mva / get_limit_mva(branch); ratio > max_ratio) {
      max_ratio = ratio;
      result.branch = branch;
      result.shortfall_mw = float(std::max(0.0, flow_mva - get_limit_mva(branch)));
      result.loading_percent = float(100 * flow_mva / model_.branches[branch].emergency_rating_mw);
    }
  }
  double min_room_pu = HUGE_VAL;
  for (BusIndex bus = 0; bus < model_.buses.size(); ++bus) {
    const double voltage_pu = solution.get_voltage_pu(bus);
    if (const double room_pu = voltage_pu - get_limit_pu(bus);
        voltage_pu > 0 && room_pu < min_room_pu) {
      min_room_pu = room_pu;
      result.bus = bus;
      result.voltage_pu = float(voltage_pu);
    }
  }
  if (min_room_pu < 0) {
    result.verdict = AcVerdict::low_voltage;
  } else if (max_ratio > 1) {
    result.verdict = AcVerdict::overload;
  }
  return result;
}

double AcStudy::compute_missing_shed_mw(const AcCase& ac_case) const {
  const auto is_separated = [&](BusIndex bus) {
    return ac_case.solution->voltages_pu[bus] == 0.0 && intact_->voltages_pu[bus] != 0.0;
  };
  Topology topology = point_.topology;
  double remaining_share = 1;
  for (std::size_t unit = 0; unit < model_.generators.size(); ++unit) {
    if (topology.generators[unit] && (ac_case.inputs.generator_service[unit] == 0 ||
                                      is_separated(model_.generators[unit].bus))) {
      remaining_share -= dc_power_flow_.get_slack_share(unit);
      topology.generators[unit] = false;
    }
  }
  double load_mw = 0;
  double shed_mw = 0;
  for (BusIndex bus = 0; bus < model_.buses.size(); ++bus) {
    if (!is_separated(bus)) {
      load_mw += ac_case.inputs.bus_load_mw[bus];
      shed_mw += inputs_.bus_load_mw[bus] - ac_case.inputs.bus_load_mw[bus];
    }
  }
  // What the remaining units must add with no shed: the lost output and the change of the losses.
  const double loss_mw = ac_case.solution->slack_mw - remaining_share * intact_->slack_mw + shed_mw;
  const FrequencyResponse response =
      compute_frequency_response(model_, topology, load_mw, dc_solution_.generator_output_mw);
  const FrequencyModel& frequency = model_.frequency;
  if (compute_max_drop_hz(response, loss_mw, shed_mw, timing::shed_delay) <
      frequency.nominal_hz - frequency.get_first_stage_hz()) {
    return 0;
  }
  return compute_min_shed_mw(response, loss_mw, timing::shed_delay,
                             frequency.nominal_hz - frequency.security_limit_hz) -
         shed_mw;
}

AcCase AcStudy::solve_case(std::span<const ContingencyId> contingencies,
                           std::span<const FeederId> feeders, const UnitSet& units,
                           std::span<const GeneratorChange> changes) const {
  AcCase ac_case{
      {contingencies.begin(), contingencies.end()}, {feeders.begin(), feeders.end()}, inputs_};
  for (const ContingencyId id : contingencies) {
    ac_case.inputs.set_service(model_.contingencies[id], 0);
  }
  for (const UnitId unit : units) {
    ac_case.inputs.generator_service[get_generator_index(unit)] = 0;
  }
  for (const FeederId feeder : feeders) {
    ac_case.inputs.bus_load_mw[model_.feeders[feeder].bus] -= point_.feeder_mw[feeder];
  }
  for (const GeneratorChange& change : changes) {
    ac_case.inputs.generator_mw[change.generator] += change.change_mw;
  }
  if (!intact_ || !is_within_main_island(contingencies)) {
    return ac_case;
  }
  ac_case.solution = power_flow_.solve(ac_case.inputs, &*intact_);
  ac_case.result =
      ac_case.solution ? judge_solution(*ac_case.solution) : AcResult{AcVerdict::no_solution};
  if (!ac_case.result.has_failed()) {
    ac_case.result.shortfall_mw = float(std::max(0.0, compute_missing_shed_mw(ac_case)));
    ac_case.result.verdict =
        ac_case.result.shortfall_mw > 0 ? AcVerdict::deficit : AcVerdict::secure;
  }
  return ac_case;
}

}  // namespace ras

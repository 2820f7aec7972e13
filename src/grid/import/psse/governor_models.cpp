#include "grid/import/psse/governor_models.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

namespace ras {
namespace {

constexpr std::size_t parameter_offset = 3;

/// (1 + s lead) / (1 + s lag), which passes its input if lag is 0.
class LeadLag {
 public:
  explicit LeadLag(double lag_s, double lead_s = 0)
      : share_(lag_s > 0 ? -std::expm1(-governor_step_s / lag_s) : 1),
        direct_share_(lag_s > 0 ? lead_s / lag_s : 0) {}

  double advance(double input) {
    state_ += share_ * (input - state_);
    return state_ + direct_share_ * (input - state_);
  }
  /// For a lag whose state does not wind up.
  double advance_within(double input, std::pair<double, double> range) {
    return state_ = std::clamp(advance(input), range.first, range.second);
  }

 private:
  double share_;
  double direct_share_;
  double state_ = 0;
};

/// A valve whose power is gain_mw times its position above no_load. Sets the governor's limits, and
/// returns the range of the position around the dispatch.
std::pair<double, double> set_valve_range(Governor& governor, const GovernedUnit& unit,
                                          std::pair<double, double> positions, double gain_mw,
                                          double no_load = 0) {
  governor.min_mw = std::clamp(gain_mw * (positions.first - no_load), 0.0, unit.capacity_mw);
  governor.max_mw = std::clamp(gain_mw * (positions.second - no_load), 0.0, unit.capacity_mw);
  return {std::min(0.0, (governor.min_mw - unit.output_mw) / gain_mw),
          std::max(0.0, (governor.max_mw - unit.output_mw) / gain_mw)};
}

Governor make_tgov1(const DyrParameters& data, const GovernedUnit& unit) {
  const double droop = data.get_positive("R", 1);
  Governor governor{unit.base_mva / droop};
  const auto range = set_valve_range(
      governor, unit, {data.get_number("VMIN", 4), data.get_number("VMAX", 3)}, unit.base_mva);
  governor.advance = [=, valve = LeadLag(data.get_non_negative("T1", 2)),
                      turbine = LeadLag(data.get_non_negative("T3", 6), data.get_number("T2", 5)),
                      damping = data.get_number("Dt", 7)](const GovernorInput& input) mutable {
    return unit.base_mva * (turbine.advance(valve.advance_within(input.drop_pu / droop, range)) +
                            damping * input.drop_pu);
  };
  return governor;
}

/// The load limit of the exhaust temperature counts at once.
Governor make_gast(const DyrParameters& data, const GovernedUnit& unit) {
  const double droop = data.get_positive("R", 1);
  Governor governor{unit.base_mva / droop};
  const double max_position = std::min(data.get_number("VMAX", 7), data.get_number("AT", 5));
  const auto range =
      set_valve_range(governor, unit, {data.get_number("VMIN", 8), max_position}, unit.base_mva);
  governor.advance = [=, valve = LeadLag(data.get_non_negative("T1", 2)),
                      fuel = LeadLag(data.get_non_negative("T2", 3)),
                      damping = data.get_number("Dturb", 9)](const GovernorInput& input) mutable {
    return unit.base_mva * (fuel.advance(valve.advance_within(input.drop_pu / droop, range)) +
                            damping * input.drop_pu);
  };
  return governor;
}

Governor make_ieesgo(const DyrParameters& data, const GovernedUnit& unit) {
  const double gain = data.get_non_negative("K1", 7);
  Governor governor{unit.base_mva * gain};
  const auto range = set_valve_range(
      governor, unit, {data.get_number("PMIN", 11), data.get_number("PMAX", 10)}, unit.base_mva);
  governor.advance = [=, controller = LeadLag(data.get_non_negative("T1", 1)),
                      servo = LeadLag(data.get_non_negative("T3", 3), data.get_number("T2", 2)),
                      chest = LeadLag(data.get_non_negative("T4", 4)),
                      reheater = LeadLag(data.get_non_negative("T5", 5)),
                      crossover = LeadLag(data.get_non_negative("T6", 6)),
                      reheated_share = data.get_number("K2", 8),
                      low_share = data.get_number("K3", 9)](const GovernorInput& input) mutable {
    const double high = chest.advance(std::clamp(
        servo.advance(controller.advance(gain * input.drop_pu)), range.first, range.second));
    const double middle = reheater.advance(reheated_share * high);
    return unit.base_mva * ((1 - reheated_share) * high + (1 - low_share) * middle +
                            crossover.advance(low_share * middle));
  };
  return governor;
}

/// Of a cross-compound unit, only the first machine's stages count.
Governor make_ieeeg1(const DyrParameters& data, const GovernedUnit& unit) {
  std::vector<std::pair<LeadLag, double>> stages;
  double total_share = 0;
  for (std::size_t stage = 0; stage < 4; ++stage) {
    stages.emplace_back(data.get_non_negative(fmt::format("T{}", 4 + stage), 11 + 3 * stage),
                        data.get_number(fmt::format("K{}", 1 + 2 * stage), 12 + 3 * stage));
    total_share += stages.back().second;
  }
  if (total_share <= 0) {
    return {};
  }
  const double gain = data.get_non_negative("K", 3);
  Governor governor{unit.base_mva * gain * total_share};
  const auto range =
      set_valve_range(governor, unit, {data.get_number("PMIN", 10), data.get_number("PMAX", 9)},
                      unit.base_mva * total_share);
  governor.advance =
      [=, controller = LeadLag(data.get_non_negative("T1", 4), data.get_number("T2", 5)),
       servo_s = std::max(data.get_non_negative("T3", 6), governor_step_s),
       max_rate = data.get_non_negative("Uo", 7), min_rate = -std::abs(data.get_number("Uc", 8)),
       position = 0.0](const GovernorInput& input) mutable {
        const double rate = (controller.advance(gain * input.drop_pu) - position) / servo_s;
        position = std::clamp(position + governor_step_s * std::clamp(rate, min_rate, max_rate),
                              range.first, range.second);
        double flow = position;
        double power = 0;
        for (auto& [lag, share] : stages) {
          flow = lag.advance(flow);
          power += share * flow;
        }
        return unit.base_mva * power;
      };
  return governor;
}

Governor make_hygov(const DyrParameters& data, const GovernedUnit& unit) {
  const double droop = data.get_positive("R", 1);
  const double turbine_mw = unit.base_mva * data.get_positive("At", 10);
  const double no_load = data.get_non_negative("qNL", 12);
  constexpr double min_gate = 1e-3;
  const double first_gate = std::max(unit.output_mw / turbine_mw + no_load, min_gate);
  Governor governor{turbine_mw / droop};
  const auto range =
      set_valve_range(governor, unit, {data.get_number("GMIN", 8), data.get_number("GMAX", 7)},
                      turbine_mw, no_load);
  governor.advance = [=, transient_droop = data.get_positive("r", 2),
                      reset_s = data.get_positive("Tr", 3),
                      filter =
                          LeadLag(std::max(data.get_non_negative("Tf", 4), 5 * governor_step_s)),
                      servo = LeadLag(data.get_non_negative("Tg", 5)),
                      max_step = data.get_non_negative("VELM", 6) * governor_step_s,
                      water_s = data.get_positive("Tw", 9), damping = data.get_number("Dturb", 11),
                      error = 0.0, command = 0.0,
                      flow = first_gate](const GovernorInput& input) mutable {
    const double previous = std::exchange(error, filter.advance(input.drop_pu - droop * command));
    const double step = (error - previous + error * governor_step_s / reset_s) / transient_droop;
    command =
        std::clamp(command + std::clamp(step, -max_step, max_step), range.first, range.second);
    const double gate = std::max(first_gate + servo.advance(command), min_gate);
    // Implicit, since the flow through a nearly closed gate settles within one step.
    const double share = governor_step_s / water_s;
    flow = (flow + share) / (1 + share * flow / (gate * gate));
    const double head = std::pow(flow / gate, 2);
    return turbine_mw * (head * (flow - no_load) - (first_gate - no_load)) +
           unit.base_mva * damping * gate * input.drop_pu;
  };
  return governor;
}

/// Without the derivative term and the acceleration limiter. The load limit counts at once.
Governor make_ggov1(const DyrParameters& data, const GovernedUnit& unit) {
  const double base_mw =
      data.get_number("Trate", 30) > 0 ? data.get_number("Trate", 30) : unit.base_mva;
  const double turbine_gain = data.get_positive("Kturb", 14);
  const double no_load = data.get_number("Wfnl", 15);
  const double droop = data.get_positive("R", 3);
  const bool feeds_back_power = data.get_number("Rselect", 1) == 1;
  const double proportional = data.get_non_negative("Kpgov", 7);
  const double integral_step = data.get_non_negative("Kigov", 8) * governor_step_s;
  const double feedback = droop * (feeds_back_power ? turbine_gain : 1);
  const double valve_gain =
      integral_step > 0 ? 1 / feedback : proportional / (1 + proportional * feedback);
  Governor governor{base_mw * turbine_gain * valve_gain};
  const double max_position =
      std::min(data.get_number("Vmax", 11), data.get_number("Ldref", 22) / turbine_gain + no_load);
  const auto range = set_valve_range(governor, unit, {data.get_number("Vmin", 12), max_position},
                                     base_mw * turbine_gain, no_load);
  // With Flag 1, the fuel pump slows with the shaft.
  const double pumped_flow =
      data.get_number("Flag", 2) == 1 ? unit.output_mw / base_mw / turbine_gain + no_load : 0;
  governor.advance = [=, meter = LeadLag(data.get_non_negative("Tpelec", 4)),
                      max_error = data.get_non_negative("maxerr", 5),
                      actuator_s = std::max(data.get_non_negative("Tact", 13), 5 * governor_step_s),
                      turbine = LeadLag(
                          data.get_non_negative("Tb", 16) + data.get_non_negative("Teng", 18),
                          data.get_number("Tc", 17)),
                      max_rate = data.get_non_negative("Ropen", 24),
                      min_rate = -std::abs(data.get_number("Rclose", 25)),
                      load_step = data.get_non_negative("Kimw", 26) * governor_step_s,
                      deadband = data.get_non_negative("db", 31), load_bias = 0.0, integral = 0.0,
                      valve = 0.0, power = 0.0](const GovernorInput& input) mutable {
    const double measured = meter.advance(power + input.inertial_mw / base_mw);
    load_bias = std::clamp(load_bias - load_step * measured, -1.1 * droop, 1.1 * droop);
    const double deviation =
        input.drop_pu + load_bias - droop * (feeds_back_power ? measured : valve);
    const double error =
        std::clamp(deviation - std::clamp(deviation, -deadband, deadband), -max_error, max_error);
    integral = std::clamp(integral + integral_step * error, range.first, range.second);
    const double command = std::clamp(integral + proportional * error, range.first, range.second);
    valve += governor_step_s * std::clamp((command - valve) / actuator_s, min_rate, max_rate);
    power = turbine.advance(turbine_gain * (valve - pumped_flow * input.drop_pu));
    return base_mw * power;
  };
  return governor;
}

struct GovernorModel {
  Governor (*make)(const DyrParameters&, const GovernedUnit&);
  std::size_t parameter_count = 0;
};

const std::map<std::string, GovernorModel>& get_governor_models() {
  static const std::map<std::string, GovernorModel> models = {
      {"TGOV1", {make_tgov1, 7}},    {"GAST", {make_gast, 9}},      {"IEESGO", {make_ieesgo, 11}},
      {"IEEEG1", {make_ieeeg1, 22}}, {"WSIEG1", {make_ieeeg1, 36}}, {"HYGOV", {make_hygov, 12}},
      {"GGOV1", {make_ggov1, 35}}};
  return models;
}

}  // namespace

DyrParameters::DyrParameters(const PsseRecord& record, std::size_t count) : record_(record) {
  if (record.get_field_count() != parameter_offset + count) {
    record.throw_error(fmt::format(
        "it has {} values before its slash, but the model has {}",
        std::max(record.get_field_count(), parameter_offset) - parameter_offset, count));
  }
}

double DyrParameters::get_number(std::string_view name, std::size_t position) const {
  return record_.get_number({name, parameter_offset + position});
}

double DyrParameters::get_positive(std::string_view name, std::size_t position) const {
  return record_.get_positive({name, parameter_offset + position});
}

double DyrParameters::get_non_negative(std::string_view name, std::size_t position) const {
  if (get_number(name, position) < 0) {
    record_.throw_error({name, parameter_offset + position}, "but must not be negative");
  }
  return get_number(name, position);
}

bool is_supported_governor(const PsseRecord& record) {
  const std::string model = record.get_id({"the model", 2});
  const auto is_zero = [&](std::size_t position) {
    return record.get_number({"a parameter", parameter_offset + position}, 0) == 0;
  };
  if (model == "WSIEG1") {
    // Without its deadbands, valve curve and blocking, it is IEEEG1.
    return std::ranges::all_of(std::views::iota(23U, 37U), is_zero);
  }
  // An isochronous GGOV1 has no droop.
  return get_governor_models().contains(model) && !(model == "GGOV1" && (is_zero(1) || is_zero(3)));
}

Governor make_governor(const PsseRecord& record, const GovernedUnit& unit) {
  const GovernorModel& model = get_governor_models().at(record.get_id({"the model", 2}));
  return model.make({record, model.parameter_count}, unit);
}

}  // namespace ras

// P6: the feeders and the MW that the local default sheds.
//
// A substation's running sums are in no record, so these checks do not replay the default's rule.
// They compare the breakers with the lost supply, and with the limits that the defaults publish.

#include <cmath>
#include <ranges>

#include "sim/audit/promise_checks.hpp"
#include "sim/audit/unloaded_losses.hpp"

namespace ras::sim::audit {
namespace {

/// A substation carries its rounding error to the next loss within this time.
constexpr Duration carry_time = 5s;
/// In multiples of the root of the summed squares of the feeders' loads: 3 standard deviations.
constexpr double max_rounding_error = 1.5;
constexpr Duration max_makeup_delay = 10s;

/// Losses that follow each other within carry_time.
using LossGroup = std::span<const Loss>;

/// The supply that the default can have counted for the loss, with its gain. A report without a
/// plausible power stands for the default's own estimate.
std::pair<double, double> bound_supply_mw(const DefaultLimits& limits, const Loss& loss) {
  const auto rule = limits.supplies.find(loss.contingency);
  if (rule == limits.supplies.end() || !loss.is_reported) {
    return {};
  }
  const DefaultLimits::Supply& supply = rule->second;
  const std::int32_t remaining_kw = loss.history_step.remaining_kw.value_or(0);
  const double reported_mw =
      supply.sign * (loss.history_power_kw.value_or(0) - remaining_kw) / 1000.0;
  const bool is_estimated = reported_mw == 0 || reported_mw > supply.max_power_mw;
  const auto [min_mw, max_mw] = std::minmax({supply.sign * (loss.power_kw - remaining_kw) / 1000.0,
                                             is_estimated ? supply.light_power_mw : reported_mw,
                                             is_estimated ? supply.peak_power_mw : reported_mw});
  return {std::clamp(supply.gain * min_mw, 0.0, supply.max_loss_mw),
          std::clamp(supply.gain * max_mw, 0.0, supply.max_loss_mw)};
}

/// Whether the substation has a share or a quota for a loss that the command can be for, and has
/// skipped no feeder that precedes the commanded one in its list.
bool is_selectable(const RunRecords& run, const DefaultLimits& limits, const Command& trip,
                   LossGroup group) {
  const NodeId node = run.get_substation(trip.feeder);
  const auto substation = limits.substations.find(node.index);
  if (substation == limits.substations.end()) {
    return false;
  }
  const DefaultLimits::Substation& rule = substation->second;
  const auto is_due = [&](const Loss& loss) {
    return Interval{trip.time - 1s, trip.time}.contains(loss.time) &&
           (rule.quotas_mw.contains(loss.contingency) ||
            (rule.has_share && limits.supplies.contains(loss.contingency)));
  };
  const Interval recent{trip.time - carry_time, trip.time + run.trip_deadline};
  const auto is_skipped = [&](FeederId feeder) {
    return !run.is_open(feeder, recent.from) &&
           !run.faults.is_jammed(feeder, {run.span.from, trip.time}) &&
           std::ranges::none_of(run.commands[feeder], [&](const Command& command) {
             return recent.contains(command.time);
           });
  };
  const auto position = std::ranges::find(rule.feeders, trip.feeder);
  return position != rule.feeders.end() &&
         (trip.is_expired || std::ranges::any_of(group, is_due)) &&
         std::none_of(rule.feeders.begin(), position, is_skipped);
}

struct DefaultShed {
  /// The load of the closed feeders that got a command, whether or not their breakers operated.
  double commanded_mw = 0;
  std::map<SubstationId, double> max_feeder_mw;
};

DefaultShed sum_default_shed(const RunRecords& run, LossGroup group) {
  DefaultShed shed;
  for (const Loss& loss : group) {
    FeederSet counted;
    for (const Command* const trip : run.trips[loss.index]) {
      if (trip->cause == "default" && counted.insert(trip->feeder).second &&
          (trip->has_operated || !run.is_open(trip->feeder, trip->time))) {
        shed.commanded_mw += trip->load_mw;
        double& max_mw = shed.max_feeder_mw[run.get_substation(trip->feeder).index];
        max_mw = std::max(max_mw, trip->load_mw);
      }
    }
  }
  return shed;
}

/// Each substation rounds its share to whole feeders, up or down, and its quota up.
double compute_max_shed_mw(const DefaultLimits& limits, const DefaultShed& shed, LossGroup group) {
  double max_mw = 0;
  for (const Loss& loss : group) {
    max_mw += bound_supply_mw(limits, loss).second;
  }
  double squared_error = 0;
  for (const auto& [id, feeder_mw] : shed.max_feeder_mw) {
    squared_error += feeder_mw * feeder_mw;
    const auto substation = limits.substations.find(id);
    for (const Loss& loss : substation == limits.substations.end() ? LossGroup() : group) {
      const auto& quotas_mw = substation->second.quotas_mw;
      if (const auto quota = quotas_mw.find(loss.contingency); quota != quotas_mw.end()) {
        max_mw += quota->second + feeder_mw;
      }
    }
  }
  return (1 + shed_tolerance) * max_mw + max_rounding_error * std::sqrt(squared_error);
}

/// Whether a line of the group has carried the loss's power, which the main island loses only once.
bool is_separated(const RunRecords& run, const Loss& loss, LossGroup group) {
  return std::ranges::any_of(group, [&](const Loss& line) {
    return is_separated_by(run.grid, loss.contingency, line.contingency);
  });
}

/// A substation that rounds its whole share down leaves no command. The largest feeder stands for
/// it.
double compute_min_shed_mw(const RunRecords& run, const DefaultLimits& limits,
                           const DefaultShed& shed, LossGroup group) {
  double min_mw = -limits.headroom_mw;
  for (const Loss& loss : group) {
    min_mw += is_separated(run, loss, group) ? 0 : bound_supply_mw(limits, loss).first;
  }
  double error_mw = std::ranges::max(run.grid.feeders | std::views::transform(&Feeder::load_mw));
  for (const double feeder_mw : shed.max_feeder_mw | std::views::values) {
    error_mw = std::hypot(error_mw, feeder_mw);
  }
  return (1 - shed_tolerance) * min_mw - max_rounding_error * error_mw;
}

Excuse find_excess_excuse(const RunRecords& run, LossGroup group) {
  Excuse excuse = nullptr;
  for (const Loss& loss : group) {
    excuse = choose_excuse(excuse, find_default_disagreement(run, loss));
  }
  return excuse;
}

Excuse find_shortfall_excuse(const Audit& audit, LossGroup group) {
  const RunRecords& run = audit.run;
  Excuse excuse = nullptr;
  for (const Loss& loss : group) {
    excuse = choose_excuse(excuse, find_default_disagreement(run, loss));
    for (const NodeId node : run.list_substations()) {
      excuse = choose_excuse(excuse, run.find_delivery_fault(loss, node, run.trip_deadline));
    }
    for (FeederId feeder = 0; feeder < run.commands.size(); ++feeder) {
      const Command* const last = run.find_last_operation(feeder, loss.time);
      excuse = choose_excuse(
          excuse, excuse_if(last != nullptr && last->is_trip &&
                                (last->cause != "default" || last->time < group.front().time),
                            "feeders of the shares were open already"));
    }
  }
  return excuse;
}

/// A make-up needs an incomplete shed, and the total that opens has the bound of a complete one.
void check_default_makeup(const Audit& audit, LossGroup group) {
  constexpr std::string_view rule = "P6 default make-up";
  const RunRecords& run = audit.run;
  DefaultShed opened;
  double makeup_mw = 0;
  bool has_failed_trip = false;
  std::vector<TimePoint> makeup_times;
  for (const Loss& loss : group) {
    const bool has_makeup = std::ranges::any_of(run.trips[loss.index], &Command::is_default_makeup);
    for (const Command* const trip : run.trips[loss.index]) {
      if (trip->cause != "default" && !has_makeup) {
        continue;
      }
      const NodeId node = run.get_substation(trip->feeder);
      has_failed_trip |=
          !trip->has_operated && trip->cause == "default" && !run.is_open(trip->feeder, trip->time);
      if (trip->has_operated) {
        opened.commanded_mw += trip->load_mw;
        opened.max_feeder_mw[node.index] =
            std::max(opened.max_feeder_mw[node.index], trip->load_mw);
      }
      const auto is_listed = [&](const DefaultLimits& limits) {
        return limits.substations.contains(node.index) &&
               std::ranges::count(limits.substations.at(node.index).feeders, trip->feeder) > 0;
      };
      if (trip->is_default_makeup()) {
        if (trip->has_operated) {
          makeup_mw += trip->load_mw;
          makeup_times.push_back(trip->time);
        }
        audit.findings.check(
            rule,
            run.has_alarm("degraded", node, {loss.time, trip->time}) &&
                trip->time <= loss.time + max_makeup_delay &&
                std::ranges::any_of(run.default_limits, is_listed),
            "event {}: the make-up of feeder {} was late, unlisted, or not on the default",
            loss.name, trip->feeder);
      }
    }
  }
  if (makeup_mw == 0) {
    return;
  }
  double max_mw = 0;
  bool is_short = has_failed_trip;
  for (const DefaultLimits& limits : run.default_limits) {
    double due_mw = -limits.headroom_mw;
    // The frequency also shows a loss that no detector has reported.
    double unreported_mw = 0;
    for (const Loss& loss : group) {
      due_mw += is_separated(run, loss, group) ? 0 : bound_supply_mw(limits, loss).second;
      if (!loss.is_reported && limits.supplies.contains(loss.contingency) &&
          std::ranges::any_of(makeup_times, [&](TimePoint time) {
            return Interval{loss.time, loss.returned_at}.contains(time);
          })) {
        unreported_mw +=
            std::max(0.0, limits.supplies.at(loss.contingency).sign * loss.power_kw / 1000.0);
      }
    }
    due_mw += unreported_mw;
    max_mw = std::max(max_mw, compute_max_shed_mw(limits, opened, group) + unreported_mw);
    is_short |= opened.commanded_mw - makeup_mw < (1 - shed_tolerance) * due_mw;
  }
  audit.findings.check(rule, {is_short, [&] { return find_shortfall_excuse(audit, group); }},
                       "event {} got {:.1f} MW of make-up, but the default's whole shed had opened",
                       group.front().name, makeup_mw);
  audit.findings.check(
      rule, {opened.commanded_mw <= max_mw, [&] { return find_excess_excuse(run, group); }},
      "event {}: {:.1f} MW of make-up took the default's shed to {:.1f} MW, for a bound of {:.1f} "
      "MW",
      group.front().name, makeup_mw, opened.commanded_mw, max_mw);
}

void check_group(const Audit& audit, LossGroup group) {
  const RunRecords& run = audit.run;
  // The records do not show which of the committed defaults a substation held.
  const auto holds_for_any = [&](auto condition) {
    return std::ranges::any_of(run.default_limits, condition);
  };
  for (const Loss& loss : group) {
    for (const Command* const trip : run.trips[loss.index]) {
      if (trip->cause == "default") {
        audit.findings.check("P6 default feeder", holds_for_any([&](const auto& limits) {
                               return is_selectable(run, limits, *trip, group);
                             }),
                             "event {}: feeder {} was commanded, but no local default selects it",
                             loss.name, trip->feeder);
      }
    }
  }
  const DefaultShed shed = sum_default_shed(run, group);
  const auto check_bound = [&](std::string_view rule, Verdict verdict, double bound_mw) {
    audit.findings.check(rule, verdict,
                         "the {} events from {} commanded {:.1f} MW on the default, for a bound of "
                         "{:.1f} MW",
                         group.size(), group.front().name, shed.commanded_mw, bound_mw);
  };
  double min_mw = HUGE_VAL;
  double max_mw = 0;
  for (const DefaultLimits& limits : run.default_limits) {
    min_mw = std::min(min_mw, compute_min_shed_mw(run, limits, shed, group));
    max_mw = std::max(max_mw, compute_max_shed_mw(limits, shed, group));
  }
  if (shed.commanded_mw > 0) {
    const auto find_excuse = [&] { return find_excess_excuse(run, group); };
    check_bound("P6 default upper bound", {shed.commanded_mw <= max_mw, find_excuse}, max_mw);
  }
  const auto is_on_default = [&](const Loss& loss) {
    return std::ranges::count(run.trips[loss.index], "table", &Command::cause) == 0 &&
           audit.sheds[loss.index].table == nullptr &&
           std::ranges::all_of(run.list_substations(),
                               [&](NodeId node) { return run.is_degraded(node, loss); });
  };
  if (std::ranges::all_of(group, is_on_default)) {
    check_bound("P6 default lower bound",
                {shed.commanded_mw >= min_mw, [&] { return find_shortfall_excuse(audit, group); }},
                min_mw);
  }
}

}  // namespace

void check_default_sheds(const Audit& audit) {
  const std::vector<Loss>& losses = audit.run.losses;
  // The default of release 0.1 is a table, and publishes no limits.
  for (auto first = losses.begin(); first != losses.end() && !audit.run.default_limits.empty();) {
    auto end = first + 1;
    while (end != losses.end() && end->time - (end - 1)->time <= carry_time) {
      ++end;
    }
    check_group(audit, {first, end});
    check_default_makeup(audit, {first, end});
    first = end;
  }
}

}  // namespace ras::sim::audit

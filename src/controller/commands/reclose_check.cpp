#include "controller/commands/reclose_check.hpp"

#include <cmath>
#include <numeric>

#include "arming/estimation/operating_point.hpp"
#include "base/errors.hpp"
#include "controller/estimation/supply_recovery.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// A share of the rating. A smaller rise of an overloaded branch's flow blocks no reclose.
constexpr double min_flow_increase = 0.005;

/// Ignores an element that both the first model and the current one have out of service.
template <typename Element>
bool has_outage(const std::vector<bool>& is_in_service, const std::vector<Element>& current,
                const std::vector<Element>& first) {
  for (std::size_t index = 0; index < current.size(); ++index) {
    if (!is_in_service[index] &&
        (current[index].is_in_service || index >= first.size() || first[index].is_in_service)) {
      return true;
    }
  }
  return false;
}

bool has_uncovered_partial_loss(const GridModel& model, const History& history,
                                const GridSnapshot& snapshot, bool has_unstored_loss) {
  double open_mw = 0;
  for (const PointState& feeder : snapshot.feeders) {
    open_mw += feeder.is_closed ? 0 : feeder.max_mw;
  }
  const auto recoveries = list_supply_recoveries(model, history, snapshot, has_unstored_loss);
  for (std::size_t unit = 0; unit < recoveries.size(); ++unit) {
    if (model.generators[unit].participation == 0 && recoveries[unit] != SupplyRecovery::complete) {
      return open_mw > compute_reserve_mw(model, make_operating_point(model, snapshot));
    }
  }
  return false;
}

}  // namespace

double compute_reserve_mw(const GridModel& model, const OperatingPoint& point) {
  double reserve_mw = 0;
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    // A unit without participation, such as a scheduled import, picks up no load.
    if (point.topology.generators[unit] && model.generators[unit].participation > 0) {
      reserve_mw += std::max(0.0, model.generators[unit].capacity_mw - point.generator_mw[unit]);
    }
  }
  return reserve_mw;
}

GridSnapshot open_idle_supplies(const GridModel& model, const History& history,
                                GridSnapshot snapshot, bool has_unstored_loss) {
  const auto recoveries = list_supply_recoveries(model, history, snapshot, has_unstored_loss);
  for (std::size_t unit = 0; unit < recoveries.size(); ++unit) {
    if (recoveries[unit] == SupplyRecovery::negligible) {
      snapshot.generators[unit] = {.is_closed = false};
    }
  }
  return snapshot;
}

bool has_lost_element(const GridModel& model, const History& history, const GridSnapshot& snapshot,
                      bool has_unstored_loss) {
  const Topology topology = make_operating_point(model, snapshot).topology;
  const GridModel& first = *history.models.front()->grid;
  if (has_outage(topology.branches, model.branches, first.branches) ||
      has_outage(topology.generators, model.generators, first.generators) ||
      has_uncovered_partial_loss(model, history, snapshot, has_unstored_loss)) {
    return true;
  }
  const auto is_out = [&](const Contingency& contingency) {
    return !contingency.is_retired && !topology.is_in_service(contingency);
  };
  if (has_unstored_loss) {
    return std::ranges::any_of(model.contingencies, is_out);
  }
  return std::ranges::any_of(history.events, [&](const EventPointer& event) {
    return !event->record.id.is_test && is_out(model.contingencies[event->record.id.contingency]);
  });
}

std::optional<std::string> find_reclose_violation(const GridModel& model,
                                                  const GridSnapshot& before,
                                                  const GridSnapshot& after) {
  const OperatingPoint point = make_operating_point(model, before);
  const std::vector<double> feeder_mw = make_operating_point(model, after).feeder_mw;
  const double added_mw = std::reduce(feeder_mw.begin(), feeder_mw.end()) -
                          std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  if (const double reserve_mw = compute_reserve_mw(model, point); added_mw > reserve_mw) {
    return fmt::format("its {:.1f} MW exceed the reserve of {:.1f} MW", added_mw, reserve_mw);
  }
  try {
    const PowerFlow power_flow(model, point.topology);
    const auto earlier_mw = power_flow.solve(point.feeder_mw, point.generator_mw).branch_flow_mw;
    const auto later_mw = power_flow.solve(feeder_mw, point.generator_mw).branch_flow_mw;
    for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
      const double rating_mw = model.branches[branch].emergency_rating_mw;
      const double flow_mw = std::abs(later_mw[branch]);
      if (rating_mw > 0 && flow_mw > std::max(rating_mw, std::abs(earlier_mw[branch]) +
                                                             min_flow_increase * rating_mw)) {
        return fmt::format("it would load {} to {:.0f}% of its emergency rating",
                           get_element_name(model, {ElementKind::branch, branch}),
                           100 * flow_mw / rating_mw);
      }
    }
  } catch (const InputError& error) {
    return error.what();
  }
  return std::nullopt;
}

}  // namespace ras

#include "sim/relays/terminal.hpp"

#include <algorithm>

namespace ras::sim {
namespace {

constexpr Duration reclose_dead_time = 500ms;
constexpr Duration reclose_fault_time = 80ms;
constexpr Duration breaker_test_duration = 1s;
/// How precisely a power element drops out in a run-down.
constexpr Duration run_down_scan_period = 5ms;

bool is_within(TimePoint time, TimePoint start, Duration duration) {
  return time >= start && time - start < duration;
}

Terminal get_terminal(const GridModel& model, const Contingency& contingency, std::uint32_t site) {
  if (contingency.kind != ContingencyKind::line) {
    return Terminal::supply;
  }
  const Branch& branch = model.branches[contingency.element];
  const SubstationId to = model.buses[branch.to_bus].substation;
  if (model.buses[branch.from_bus].substation == to) {
    return Terminal::whole_line;
  }
  return model.detector_sites[site] == to ? Terminal::to_end : Terminal::from_end;
}

bool shows_trip(Terminal terminal, TripMode mode) {
  return (terminal != Terminal::from_end || mode != TripMode::to_end) &&
         (terminal != Terminal::to_end || mode != TripMode::from_end);
}

}  // namespace

ElementTerminals get_terminals(const GridModel& model, const Contingency& contingency) {
  const auto describe_site = [&](std::uint32_t site) {
    return std::optional(SiteTerminal{site, get_terminal(model, contingency, site)});
  };
  const auto remote_site = contingency.remote_detector_site;
  return {describe_site(contingency.detector_site),
          remote_site ? describe_site(*remote_site) : std::nullopt};
}

std::vector<std::uint32_t> list_seeing_sites(const ElementTerminals& terminals, TripMode mode) {
  std::vector<std::uint32_t> sites;
  for (const auto& end : terminals) {
    if (end && shows_trip(end->terminal, mode)) {
      sites.push_back(end->site);
    }
  }
  return sites;
}

TerminalState get_terminal_state(Terminal terminal, const ElementCondition& condition,
                                 TimePoint time) {
  if (time < condition.trips_at) {
    return {};
  }
  if (is_within(time, condition.trips_at, condition.run_down_time)) {
    return {.is_blocked = true,
            .power_share = 1 - 1.0 * (time - condition.trips_at) / condition.run_down_time};
  }
  TerminalState state{
      .is_carrying = false,
      .is_blocked = terminal == Terminal::supply && condition.mode == TripMode::blocked};
  if (condition.tested_at >= condition.trips_at && time >= condition.tested_at) {
    state.is_closed = is_within(time, condition.tested_at, breaker_test_duration);
    return state;
  }
  state.has_fault_current =
      condition.mode == TripMode::failed_reclose &&
      is_within(time, condition.trips_at + reclose_dead_time, reclose_fault_time);
  state.is_closed =
      state.is_blocked || state.has_fault_current || !shows_trip(terminal, condition.mode);
  return state;
}

TimePoint find_next_change(const ElementCondition& condition, TimePoint time) {
  if (time < condition.trips_at) {
    return condition.trips_at;
  }
  if (is_within(time, condition.trips_at, condition.run_down_time)) {
    return time + run_down_scan_period;
  }
  const TimePoint reclosed_at = condition.trips_at + reclose_dead_time;
  TimePoint next = no_deadline;
  for (const TimePoint change : {reclosed_at, reclosed_at + reclose_fault_time, condition.tested_at,
                                 condition.tested_at + breaker_test_duration}) {
    next = change > time ? std::min(next, change) : next;
  }
  return next;
}

}  // namespace ras::sim

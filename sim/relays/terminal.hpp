#pragma once

// The true state of one end of a monitored element, as a function of time.

#include "grid/grid_model.hpp"
#include "sim/relays/element_condition.hpp"

namespace ras::sim {

ElementTerminals get_terminals(const GridModel& model, const Contingency& contingency);

/// The sites at which a trip opens the breaker or sets the loss signal.
std::vector<std::uint32_t> list_seeing_sites(const ElementTerminals& terminals, TripMode mode);

struct TerminalState {
  bool is_closed = true;
  bool is_carrying = true;
  bool has_fault_current = false;
  bool is_blocked = false;
  /// While is_carrying: the share of the power from before trips_at that still flows.
  double power_share = 1;
};

TerminalState get_terminal_state(Terminal terminal, const ElementCondition& condition,
                                 TimePoint time);

/// The first instant after the time at which a terminal's state can change.
TimePoint find_next_change(const ElementCondition& condition, TimePoint time);

}  // namespace ras::sim

#pragma once

#include "net/goose/relay_inputs.hpp"
#include "sim/relays/terminal.hpp"

namespace ras::sim {

/// How one relay falls short of an ideal one; journal/station-lan.md gives the ranges.
struct RelayImperfections {
  Duration scan_phase{};
  Duration contact_delay{};
  Duration element_delay{};
  Duration analogue_phase{};
  double gain = 1;
  double deadband_mw = 0;
  double residual_mw = 0;
  std::uint32_t first_count = 0;
  Duration clock_error{};

  /// Relay n is equally fast at both ends of a line, so that one vote time serves both sites.
  static RelayImperfections draw(std::uint64_t seed, const ElementSettings& settings,
                                 std::uint32_t site, std::uint32_t relay);
};

/// A protection relay, without its communication. It performs no I/O.
class SimulatedRelay {
 public:
  /// failure_index is its index in ElementCondition::failures.
  SimulatedRelay(const ElementSettings& settings, const RelayImperfections& imperfections,
                 Terminal terminal, std::size_t failure_index);

  /// carried_mw is the element's flow, or after a trip the flow before it.
  void scan_inputs(const ElementCondition& condition, double carried_mw, TimePoint now);
  /// When scan_inputs is next due, unless the condition changes.
  TimePoint get_deadline(const ElementCondition& condition, TimePoint now) const;
  TimePoint get_analogue_scan_time() const { return analogue_scanned_at_; }

  /// In the units of RelayInput.
  const PerRelayInput<double>& get_outputs() const { return outputs_; }
  RelayFailure get_failure() const { return failure_; }
  TimePoint read_clock(TimePoint now) const;

 private:
  void scan_analogue(const ElementCondition& condition, double carried_mw, TimePoint now);

  ElementSettings settings_;
  RelayImperfections imperfections_;
  Terminal terminal_;
  std::size_t failure_index_;
  RelayFailure failure_ = RelayFailure::none;
  /// What it would publish without a failure or a false signal.
  PerRelayInput<double> measured_{};
  PerRelayInput<double> outputs_{};
  TimePoint analogue_scanned_at_{};
};

}  // namespace ras::sim

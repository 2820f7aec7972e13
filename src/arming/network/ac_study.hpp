#pragma once

// AC power flows of outages and their entries, from one state. docs/arming.md has the limits.

#include "arming/estimation/operating_point.hpp"
#include "grid/ac/ac_power_flow.hpp"
#include "grid/radial_lines.hpp"

namespace ras {

struct AcCase {
  std::vector<ContingencyId> contingencies;
  std::vector<FeederId> feeders;
  AcInputs inputs;
  std::optional<AcSolution> solution;
  AcResult result;
};

/// The model must have AC data and outlive this. Methods may be called from several threads.
class AcStudy {
 public:
  AcStudy(const GridModel& model, OperatingPoint point);

  const GridModel& get_model() const { return model_; }
  const OperatingPoint& get_point() const { return point_; }
  const AcPowerFlow& get_power_flow() const { return power_flow_; }
  /// With no outage. If it is absent, every case is unchecked and there are no limits.
  const std::optional<AcSolution>& get_intact() const { return intact_; }

  /// The rating, or somewhat more than the intact flow if that is at the rating already.
  double get_limit_mva(std::uint32_t branch) const { return limits_mva_[branch]; }
  /// The grid's minimum, or somewhat less than the intact voltage if that is below it already.
  double get_limit_pu(BusIndex bus) const;
  /// See AcCorrections.
  std::vector<double> compute_branch_limits_mw() const;

  /// As AcInputs::set_service, but a radial line that is partly in service scales what is behind
  /// it.
  void set_service(ContingencyId id, double service, AcInputs& inputs) const;
  /// The result is unchecked if the outages lie outside the main island, or split it other than by
  /// a radial line. A tripped unit takes its voltage support with it.
  AcCase solve_case(std::span<const ContingencyId> contingencies, std::span<const FeederId> feeders,
                    const UnitSet& units, std::span<const GeneratorChange> changes = {}) const;

 private:
  bool is_within_main_island(std::span<const ContingencyId> contingencies) const;
  AcResult judge_solution(const AcSolution& solution) const;
  double compute_missing_shed_mw(const AcCase& ac_case) const;

  const GridModel& model_;
  OperatingPoint point_;
  RadialLines radial_lines_;
  PowerFlow dc_power_flow_;
  FlowSolution dc_solution_;
  AcPowerFlow power_flow_;
  AcInputs inputs_;
  std::optional<AcSolution> intact_;
  std::vector<double> limits_mva_;
};

}  // namespace ras

#pragma once

// What depends only on the network and its topology, and so serves many tables. Every value is the
// same whether or not it was kept.

#include "arming/network/load_cuts.hpp"
#include "arming/network/shed_sensitivities.hpp"
#include "grid/radial_lines.hpp"

namespace ras {

/// The effect on a flow vector of each MW that a contingency interrupts.
struct OutageColumn {
  /// 0 if it splits the grid.
  Eigen::ArrayXf effects;
  bool splits_grid = false;
};

OutageColumn compute_outage_column(const GridModel& model, const Topology& topology,
                                   const RadialLines& radial_lines,
                                   const ShedSensitivities& sensitivities, ContingencyId id);

/// Const methods may be called from several threads.
class NetworkAnalysis {
 public:
  /// Without finds_radial_lines, no line counts as radial. model must outlive every use.
  NetworkAnalysis(const GridModel& model, const Topology& topology, bool finds_radial_lines);
  NetworkAnalysis(const NetworkAnalysis&) = delete;
  NetworkAnalysis& operator=(const NetworkAnalysis&) = delete;

  /// Whether these arguments would construct the same analysis.
  bool describes_network(const GridModel& model, const Topology& topology,
                         bool finds_radial_lines) const;

  const PowerFlow& get_power_flow() const { return power_flow_; }
  const RadialLines& get_radial_lines() const { return radial_lines_; }
  const std::vector<LoadCut>& get_cuts() const;
  /// With a row for every branch, in MW. Null if its columns would take too much memory.
  const ShedSensitivities* get_sensitivities() const { return sensitivities_.get(); }
  /// In the rows of get_sensitivities, which must not be null.
  const OutageColumn& get_outage_column(ContingencyId id) const;

 private:
  const GridModel& model_;
  /// Of the model, which its owner can have replaced at the same address.
  std::vector<double> parameters_;
  bool finds_radial_lines_;
  PowerFlow power_flow_;
  RadialLines radial_lines_;
  std::unique_ptr<ShedSensitivities> sensitivities_;
  LazyValue<std::vector<LoadCut>> cuts_;
  std::vector<LazyValue<OutageColumn>> outage_columns_;
};

}  // namespace ras

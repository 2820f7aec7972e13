#pragma once

// There are too many pairs to solve in AC, so the singles' solutions select those with the least
// margin. Nearly every triple that fails in AC by over 2% contains a pair that fails. See
// journal/ac-speed.md.

#include <Eigen/Core>

#include "arming/network/ac_study.hpp"

namespace ras {

class AcPairScreen {
 public:
  /// The study must have an intact solution, and outlive this.
  explicit AcPairScreen(const AcStudy& study);

  /// Threads may set different contingencies at once.
  void set_single(ContingencyId id, const AcCase& ac_case);
  /// At most a few tens of pairs for each of the singles, in ascending order.
  std::vector<ContingencySet> list_suspects(std::span<const ContingencyId> singles,
                                            std::size_t thread_count) const;

 private:
  /// The rows that can matter in a pair in which one single has the larger change.
  struct ExposedRows {
    std::vector<Eigen::Index> flows;
    std::vector<Eigen::Index> overlaps;
    std::vector<Eigen::Index> voltages;
  };
  struct PairScores {
    /// The highest flow by superposition, with an allowance for the members' interaction.
    float loading = 0;
    /// The largest change of a flow that both members cause.
    float overlap = 0;
    /// As loading, for the falls of the voltages.
    float voltage = 0;
  };

  ExposedRows list_exposed_rows(ContingencyId id) const;
  void raise_scores(const ExposedRows& rows, const ContingencySet& pair, PairScores& scores) const;

  const AcStudy& study_;
  /// The power into each end of each branch, as a fraction of its limit.
  Eigen::VectorXcf intact_flows_;
  /// With a column for each contingency: the changes of those flows, and the falls of the voltages
  /// as fractions of their intact room above the limit.
  Eigen::MatrixXcf flow_changes_;
  Eigen::MatrixXf voltage_drops_;
};

}  // namespace ras

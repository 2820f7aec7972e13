#pragma once

#include "arming/single_entries.hpp"

namespace ras {

/// A Constraint of the table before it is split by zone.
struct DraftConstraint {
  std::vector<Rank> ranks;
  /// One for each rank, in ascending order.
  std::vector<std::uint32_t> thresholds;
  std::vector<Term> terms;
  std::vector<std::uint32_t> branches;

  /// How many of the ranks a level selects.
  std::size_t get_depth(std::uint64_t level) const {
    return std::ranges::lower_bound(thresholds, level) - thresholds.begin();
  }
};

/// A constraint that sheds all of the ranks when all of the contingencies have occurred.
DraftConstraint make_explicit_entry(const ContingencySet& contingencies, std::vector<Rank> ranks,
                                    std::vector<std::uint32_t> branches);

/// Builds the constraint of one monitored branch in one direction: its feeders in order of relief
/// for each unit of cost, and a term for each contingency that loads it.
class ReliefListBuilder {
 public:
  /// Only the participants get terms. Every argument must outlive the builder.
  ReliefListBuilder(const OutageModel& outages, const ShedOrder& order,
                    const std::vector<SingleEntry>& singles,
                    const std::vector<ContingencyId>& participants);

  /// Whether three single entries, superposed, overload the branch.
  bool needs_terms(std::uint32_t row, float direction) const;
  DraftConstraint build(std::uint32_t row, float direction) const;

 private:
  /// The flow changes of one branch, as fractions of its limit, at its most exposed load level.
  struct Exposure {
    Loading loading;
    /// By participant.
    Eigen::VectorXf changes;
    float worst_total = 0;
  };

  Exposure compute_exposure(std::uint32_t row, float direction) const;
  std::vector<Rank> order_feeders(const Outage::Sensitivity& sensitivity, const RankSet& first,
                                  double max_relief_mw) const;

  const OutageModel& outages_;
  const ShedOrder& order_;
  const std::vector<SingleEntry>& singles_;
  const std::vector<ContingencyId>& participants_;
  std::vector<FlowVector> base_flows_;
  /// For each load level: participants by monitored rows.
  std::vector<Eigen::MatrixXf> changes_;
};

}  // namespace ras

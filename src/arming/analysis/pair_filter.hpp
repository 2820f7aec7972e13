#pragma once

// Most pairs are far apart, and a full power flow would only confirm that. If a pair's entry is
// the disjoint union of its single entries, its flows are exactly
//
//   flows(a) + flows(b) - base + sum over both of (change of its transfer) * its outage column
//
// When the last part is provably small, a branch can be overloaded only if one of the singles takes
// about half of its headroom, and there are few such branches to check. The same holds at each
// state of the drift, so the pair's margin is at most that of one single plus what the other can
// add. The feeders that are in nearly every single entry count as part of the base.

#include "arming/optimization/draft_table.hpp"

namespace ras {

class PairFilter {
 public:
  /// The table must outlive the filter.
  PairFilter(const DraftTable& table, const std::vector<ContingencyId>& participants,
             std::size_t thread_count);

  /// True only if the pair is secure as it is.
  bool is_independent(const ContingencySet& pair) const;

 private:
  struct ExposedFlow {
    std::uint32_t index = 0;
    float margin = 0;
  };

  /// One single, with or without its gain.
  struct Single {
    /// False if it trips a unit, or lacks a feeder of common_shed_.
    bool can_superpose = false;
    FlowVector flows;
    /// Those of its entry that are not in common_shed_.
    RankSet own_members;
    double transfer_mw = 0;
    /// The largest effect of 1 MW of its transfer on another branch.
    float max_effect = 0;
    /// By row of a flow vector: bounds what the outage and its shed add to the margin.
    FlowVector added_margins;
    /// How far drift can move its transfer.
    float transfer_drift_mw = 0;
    /// The flows that take about half of their headroom or more.
    std::vector<ExposedFlow> exposed_flows;
  };

  struct View {
    bool applies_gains = true;
    std::vector<Single> singles;
  };

  void find_common_shed(const std::vector<ContingencyId>& participants);
  Single describe_single(ContingencyId contingency, bool applies_gains) const;
  bool has_disjoint_union_entry(const ContingencySet& pair) const;
  double compute_max_interaction(const View& view, const Outage& outage,
                                 const ContingencySet& pair) const;
  bool is_secure_by_superposition(const View& view, const ContingencySet& pair) const;

  const DraftTable& table_;
  Shed common_shed_;
  /// The monitored flows after common_shed_, and by row a bound on what it adds to the margin.
  FlowVector base_flows_;
  FlowVector base_added_margins_;
  std::vector<View> views_;
};

}  // namespace ras

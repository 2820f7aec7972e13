#pragma once

// The first two steps of triple_search.hpp, one branch and direction at a time.
//
// 1. A flow is at most its base value and margin plus a share for each member, which holds in every
//    triple. The member with the largest share is the anchor.
// 2. From the exact flow and margin of the anchor's single, the two others add at most a share
//    each. The one with the larger share must take over half of what is left, and forms a pair with
//    the anchor.

#include "arming/analysis/transfer_bounds.hpp"

namespace ras {

struct Anchor {
  ContingencyId contingency = 0;
  /// The other member of each of its pairs.
  std::vector<ContingencyId> seconds;
};

/// A flow that some triple may take above its limit. Every value is signed so that positive is
/// towards that limit.
struct SuspectFlow {
  std::uint32_t row = 0;
  float direction = 1;
  float base = 0;
  /// By contingency: the change for each MW of its transfer.
  Eigen::ArrayXf distribution;
  /// By part of the ShedEnvelope: the largest effect of any subset.
  Eigen::ArrayXf max_effects;
  Eigen::ArrayXf prefix_sums;
  /// The contingencies that open the branch itself.
  std::vector<ContingencyId> own_contingencies;
  /// Every triple of the scope that overloads the flow contains a pair of the first of these that
  /// is a member.
  std::vector<Anchor> anchors;
};

std::vector<SuspectFlow> list_suspect_flows(const SearchScope& scope,
                                            const TransferBounds& transfers);

}  // namespace ras

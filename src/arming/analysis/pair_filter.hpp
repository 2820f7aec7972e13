#pragma once

// Most pairs are secure with the union of their single entries, and a power flow would only confirm
// that. The flows of such a pair are exactly
//
//   flows(a) + change(b) - the effect of their shared feeders
//            + sum over both of (change of its transfer) * its outage column
//
// Drift and the governors act linearly too, and a margin is a norm of their effect. So
//
//   margin <= margin(a) + what the entry of b can add + (change of the imbalance) * a slope
//             + sum over both of (what its transfer's margin can gain) * |its outage column|
//
// A branch can be overloaded only if one member takes half of its spare capacity. Each single lists
// those rows, and they are evaluated for 16 partners at once. journal/pair-filter.md has the proof.

#include "arming/optimization/draft_table.hpp"

namespace ras {

class PairFilter {
 public:
  /// The table must outlive the filter, and have no amendment and no units of a pair yet.
  PairFilter(const DraftTable& table, std::span<const ContingencyId> participants,
             std::size_t thread_count);

  /// True only if the pair is secure as it is, with and without gains.
  bool is_independent(const ContingencySet& pair) const;

 private:
  const DraftTable& table_;
  /// By block of partners, and by single: a bit for each partner for which its rows are secure.
  Eigen::Array<std::uint16_t, Eigen::Dynamic, Eigen::Dynamic> secure_partners_;
};

}  // namespace ras

#pragma once

#include "controller/state/history.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Decides whether the leader pushes a table's delta, or the whole table.
///
/// A node that lacks the delta's base must fetch the whole table. If many do, as after a partition,
/// one whole push serves them all. But nodes also lag because a whole push has overloaded their
/// network, and another would only replace the table that they are repairing. So deltas follow each
/// whole push, and for longer each time that it has not helped.
class DeltaPolicy {
 public:
  explicit DeltaPolicy(bool has_multicast) : has_multicast_(has_multicast) {}

  /// Removes the image's delta if the whole table is to be pushed.
  void review_delta(TableImage& image, const History& history, const FieldHealth& health);

 private:
  bool has_many_lagging(const std::vector<NodeHealth>& nodes, const TableImage& base) const;

  bool has_multicast_;
  /// Since the last whole push.
  int delta_count_ = 0;
  /// Those since the nodes last kept up.
  std::size_t whole_push_count_ = 0;
};

}  // namespace ras

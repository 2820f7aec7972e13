#pragma once

// The safe import limit is the highest import at which the base case and every single are secure.
// Each probe computes the single entries at one import, as a table would, and the limit is always
// a probe that has passed. A bisection finds it, and starts from the previous limit if there is
// one.

#include "arming/import_limit/import_probe.hpp"

namespace ras {

class ImportSearch {
 public:
  /// The model, and what options points to, must outlive this. previous_mw is an earlier limit, or
  /// 0; if it still holds, the search takes three probes.
  ImportSearch(const GridModel& model, GridSnapshot snapshot, Settings settings,
               ComputeOptions options = {}, double previous_mw = 0);

  bool is_finished() const { return !choose_probe_mw(); }
  /// Requires !is_finished().
  void run_probe();
  /// Pending until the search has finished, with the highest import that has passed so far.
  ImportLimit get_limit(InputRevisions revisions = {}) const;
  int get_probe_count() const { return probe_count_; }

 private:
  std::optional<double> choose_probe_mw() const;
  ImportConstraint describe_constraint() const;

  ImportDispatch dispatch_;
  ImportProbe probe_;
  double previous_mw_;
  double tolerance_mw_;
  int probe_count_ = 0;
  /// The highest import that has passed, and the lowest above it that has failed.
  std::optional<double> secure_mw_;
  std::optional<double> insecure_mw_;
  /// At insecure_mw_, and at the present import.
  ImportConstraint violation_;
  ImportConstraint present_violation_;
  /// Of the first probe, which is the present state.
  ImportBasis basis_;
};

/// A whole search.
ImportLimit compute_import_limit(const GridModel& model, const GridSnapshot& snapshot,
                                 const Settings& settings, const ComputeOptions& options = {},
                                 double previous_mw = 0);

}  // namespace ras

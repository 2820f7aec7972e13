#pragma once

// What the searches for an import limit share.

#include "arming/calculation/compute_table.hpp"
#include "arming/import_limit/import_verdict.hpp"
#include "arming/import_limit/voltage_floor.hpp"

namespace ras {

/// Computes the single entries at one import, as a table would.
class ImportProbe {
 public:
  /// The model, and what options points to, must outlive this.
  ImportProbe(const GridModel& model, Settings settings, ComputeOptions options = {});

  /// snapshot is a state of dispatch, which must be the same in every call.
  std::optional<ImportConstraint> find_violation(const ImportDispatch& dispatch,
                                                 const GridSnapshot& snapshot);
  /// Of the last table that find_violation has computed.
  const TableDetails& get_details() const { return computed_.details; }

 private:
  const GridModel* model_;
  Settings settings_;
  ComputeOptions options_;
  ComputedTable computed_;
  /// Set by the first probe that reaches the AC check.
  std::optional<VoltageFloor> voltage_floor_;
};

/// A search ends with an insecure import at most this far above its limit.
double get_search_tolerance_mw(const ImportDispatch& dispatch);
/// The constraint of a limit at the top of the dispatch's range.
ImportConstraint describe_range_end(const ImportDispatch& dispatch);

}  // namespace ras

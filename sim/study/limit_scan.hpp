#pragma once

#include "arming/import_limit/import_probe.hpp"

namespace ras::study {

struct SafeImport {
  /// Absent if no import is secure.
  std::optional<double> limit_mw;
  /// What forbids a higher import, or without a limit the import that comes nearest.
  ImportConstraint constraint;
  /// The most load that one contingency sheds at the limit, and that contingency.
  double max_shed_mw = 0;
  std::optional<ContingencyId> max_shed_contingency;
};

/// Finds the highest secure import in a dispatch's whole range. ImportSearch looks only below an
/// insecure import, since an operator must lower it.
///
/// A limit is always an import that has passed a probe. Single power flows only rule imports out.
class LimitScan {
 public:
  /// grid and dispatch must outlive this.
  LimitScan(const GridModel& grid, const ImportDispatch& dispatch, const Settings& settings);

  /// Call it once. unshed_limit_mw is an import that is secure with no shed, if one is known.
  SafeImport find_limit(std::optional<double> unshed_limit_mw = std::nullopt);

 private:
  /// Descends to the first secure import, and returns the step above it.
  double scan_range();
  bool is_secure(double import_mw) { return !is_ruled_out(import_mw) && run_probe(import_mw); }
  bool is_ruled_out(double import_mw) const;
  /// Records the import as the limit, or its violation as the constraint.
  bool run_probe(double import_mw);

  const GridModel& grid_;
  const ImportDispatch& dispatch_;
  const PowerFlow power_flow_;
  const bool can_shed_;
  ImportProbe probe_;
  SafeImport result_;
  /// The import of result_.constraint.
  std::optional<double> violated_at_mw_;
  /// Unless can_shed_: the grid without each contingency that has failed a probe.
  std::map<ContingencyId, PowerFlow> failed_outages_;
  /// That of the import with the fewest insecure singles.
  ImportConstraint mildest_violation_;
  std::ptrdiff_t mildest_severity_ = PTRDIFF_MAX;
};

}  // namespace ras::study

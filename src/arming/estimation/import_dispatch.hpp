#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// The total output of the interconnectors that import into the main island.
double compute_import_mw(const GridModel& model, const PowerFlow& power_flow,
                         std::span<const double> generator_mw);

/// A state at other levels of import. The interconnectors that import change in proportion, each up
/// to its capacity. The other units make way by participation, each from 0 to its capacity.
class ImportDispatch {
 public:
  /// With is_importing, which is by bus, the import is the net flow into those buses instead. The
  /// units outside then supply it by participation, and only those inside make way.
  ImportDispatch(const GridModel& model, GridSnapshot snapshot,
                 const std::vector<bool>& is_importing = {});

  const GridSnapshot& get_snapshot() const { return snapshot_; }
  double get_present_mw() const { return present_mw_; }
  double get_load_mw() const { return load_mw_; }
  /// The range of imports that the units can balance. It is empty for an area that must export.
  double get_min_mw() const { return min_mw_; }
  double get_max_mw() const { return max_mw_; }
  bool is_area_import() const { return is_area_import_; }
  /// Whether get_max_mw is the capacity of the sources, and not the output of the other units.
  bool is_limited_by_capacity() const { return is_limited_by_capacity_; }

  /// import_mw must be within the range.
  GridSnapshot make_snapshot(double import_mw) const;

 private:
  struct Unit {
    std::uint32_t index = 0;
    double weight = 0;
    double max_mw = 0;
  };

  /// Shares change_mw by weight, among the units that are not yet at 0 or at their max_mw.
  static void share_change(std::vector<Unit> units, double change_mw,
                           std::vector<double>& output_mw);

  GridSnapshot snapshot_;
  /// By generator: the balanced dispatch of snapshot_.
  std::vector<double> output_mw_;
  std::vector<Unit> sources_;
  std::vector<Unit> units_;
  double present_mw_ = 0;
  double load_mw_ = 0;
  double min_mw_ = 0;
  double max_mw_ = 0;
  bool is_area_import_;
  bool is_limited_by_capacity_ = true;
};

}  // namespace ras

#pragma once

// A table is used until its snapshot is timing::table_life old, and loads drift meanwhile. A margin
// is how far that can move one flow, after one set's outages and shed. The loads of a zone drift
// together, and each feeder has a smaller drift of its own. With every change in units of its
// largest value, a margin covers all changes for which
//
//   no zone's exceeds 1,  and  the root sum of squares of all is at most max_change_norm.
//
// That set is convex, so the margin of a sum of flows is at most the sum of their margins, which
// the screens for pairs and triples rely on. journal/branch-margins.md has the measurements.

#include "arming/estimation/operating_point.hpp"
#include "arming/network/shed_sensitivities.hpp"

namespace ras {

/// A linear combination of rows of a flow vector.
struct RowSum {
  static constexpr std::size_t max_size = 4;

  std::array<std::uint32_t, max_size> rows{};
  /// 0 for an unused element.
  std::array<float, max_size> weights{};
};

/// Load that is shed, and so no longer drifts.
struct ShedLoad {
  BusIndex bus = 0;
  ZoneId zone = 0;
  float load_mw = 0;
};

/// The largest sum of the changes of one flow. zone_changes has the effect of each zone's drift,
/// and feeder_norm is the root sum of squares of the effects of the feeders' own drifts.
float compute_max_change(const Eigen::ArrayXf& zone_changes, float feeder_norm);

/// How each row of a flow vector follows the loads. Const methods may be called from several
/// threads.
class DriftExposure {
 public:
  /// zone_drifts is the fraction by which each zone's load can change. sensitivities must outlive
  /// this.
  DriftExposure(const GridModel& model, const ShedSensitivities& sensitivities,
                const OperatingPoint& point, Eigen::ArrayXf zone_drifts, std::size_t thread_count);

  /// By row, with no outage and no shed.
  const FlowVector& get_intact_margins() const { return intact_margins_; }
  /// By row, with no outage: an upper bound for any shed.
  const FlowVector& get_max_margins() const { return max_margins_; }
  float get_min_drift() const { return zone_drifts_.minCoeff(); }
  float get_max_drift() const { return zone_drifts_.maxCoeff(); }

  /// shed is in MW of the point's feeders. unit_effect is the effect on the sum of the units that
  /// are tripped, and so no longer follow the load.
  float compute_margin(const RowSum& sum, std::span<const ShedLoad> shed,
                       float unit_effect = 0) const;

  /// Must accompany ShedSensitivities::scale_row.
  void scale_row(std::uint32_t row, float factor);

 private:
  struct BusDrift;

  void add_rows(std::span<const std::uint32_t> rows, const std::vector<BusDrift>& buses,
                RowBlock& block);

  const ShedSensitivities& sensitivities_;
  Eigen::ArrayXf zone_drifts_;
  /// By zone: its drift as a fraction of the total load, which is also that of each unit's output.
  Eigen::ArrayXf dispatch_drifts_;
  /// One column for each row: its change when each zone's load rises by its drift.
  Eigen::ArrayXXf zone_changes_;
  FlowVector feeder_norms_;
  FlowVector intact_margins_;
  FlowVector max_margins_;
};

}  // namespace ras

#include "arming/branch_margins.hpp"

#include <algorithm>
#include <cmath>

#include "arming/parallel_for.hpp"
#include "arming/sort_unique.hpp"

namespace ras {
namespace {

/// A feeder's own drift, relative to its zone's.
constexpr float feeder_drift_ratio = 2.0F / 3;
/// Many small changes seldom peak together, so they count as this multiple of their root sum of
/// squares. For sinusoids, that is 2.5 standard deviations at the target and 1.7 at the limit.
constexpr float target_factor = 1.8F;
constexpr float limit_factor = 1.2F;
/// Caps the margins that apply to every contingency, in multiples of the largest zone drift.
constexpr float max_drift_multiple = 12;
/// A margin takes at most this share of a branch's spare capacity, unless that is less than
/// min_drift_multiple drifts. Otherwise every contingency would shed for a branch that drift alone
/// can overload.
constexpr float max_spare_share = 0.6F;
constexpr float min_drift_multiple = 2;
/// The gap between target and limit grows with the number of contingencies that change the branch's
/// flow by min_flow_change. All four are fractions of the rating.
constexpr float min_flow_change = 0.001F;
constexpr float gap_per_contingency = 1e-4F;
constexpr float min_gap = 0.004F;
constexpr float max_gap = 0.01F;
constexpr std::size_t rows_per_task = 512;

/// The independent changes of one flow.
struct FlowDrift {
  /// A bound on their sum, which counts the small ones as factor times their root sum of squares.
  float compute_bound(float factor) const {
    const float own_norm = feeder_drift_ratio * feeder_norm;
    const float squares = zone_changes.square().sum() + own_norm * own_norm;
    const float largest = zone_changes.abs().maxCoeff();
    return std::min({factor * std::sqrt(squares),
                     largest + factor * std::sqrt(std::max(0.0F, squares - largest * largest)),
                     zone_changes.abs().sum() + factor * own_norm});
  }

  Eigen::ArrayXf zone_changes;
  float feeder_norm = 0;
};

class MarginCalculation {
 public:
  MarginCalculation(const DriftExposure& exposure, const Eigen::VectorXf& flows,
                    const Eigen::MatrixXf& outage_columns, std::size_t thread_count)
      : exposure_(exposure),
        zone_drifts_(exposure.zone_drifts),
        flows_(flows),
        outage_columns_(outage_columns),
        thread_count_(thread_count),
        branch_count_(flows.size() - outage_columns.cols()),
        bounds_(flows.size()) {
    run_parallel_chunks(flows.size(), rows_per_task, thread_count, [&](auto begin, auto size) {
      for (auto row = Eigen::Index(begin); row < Eigen::Index(begin + size); ++row) {
        bounds_[row] = make_drift(row).compute_bound(target_factor);
      }
    });
  }

  BranchMargins compute() const {
    BranchMargins margins{Eigen::ArrayXf(branch_count_)};
    Eigen::ArrayXf gaps(branch_count_);
    std::vector<std::vector<BranchMargins::Exception>> exceptions(branch_count_ / rows_per_task +
                                                                  1);
    run_parallel_chunks(branch_count_, rows_per_task, thread_count_, [&](auto begin, auto size) {
      const RowRange rows = {Eigen::Index(begin), Eigen::Index(size)};
      for (Eigen::Index row = rows.begin; row < rows.begin + rows.size; ++row) {
        margins.limit_margins[row] = make_drift(row).compute_bound(limit_factor);
      }
      for (ContingencyId contingency = 0; contingency < outage_columns_.cols(); ++contingency) {
        include_outage(contingency, rows, margins.limit_margins, exceptions[begin / rows_per_task]);
      }
      gaps.segment(rows.begin, rows.size) = compute_gaps(rows);
    });
    for (const auto& part : exceptions) {
      append(margins.exceptions, part);
    }
    const float max_drift = zone_drifts_.maxCoeff();
    const Eigen::ArrayXf caps = (max_spare_share * (1 - flows_.head(branch_count_).array().abs()))
                                    .max(min_drift_multiple * max_drift);
    const Eigen::ArrayXf common_caps = caps.min(max_drift_multiple * max_drift);
    margins.limit_margins = margins.limit_margins.max(zone_drifts_.minCoeff()).min(common_caps);
    margins.target_margins =
        bounds_.head(branch_count_).min(common_caps).max(margins.limit_margins + gaps);
    for (BranchMargins::Exception& exception : margins.exceptions) {
      exception.margin = std::min(exception.margin, caps[exception.row]);
    }
    std::erase_if(margins.exceptions, [&](const BranchMargins::Exception& exception) {
      return exception.margin <= margins.target_margins[exception.row];
    });
    return margins;
  }

 private:
  struct RowRange {
    Eigen::Index begin = 0;
    Eigen::Index size = 0;
  };

  /// With no outage.
  FlowDrift make_drift(Eigen::Index row) const {
    return {exposure_.zone_changes.col(row), std::sqrt(exposure_.feeder_squares[row])};
  }

  Eigen::ArrayXf compute_gaps(const RowRange& rows) const {
    Eigen::ArrayXf counts = Eigen::ArrayXf::Zero(rows.size);
    for (Eigen::Index contingency = 0; contingency < outage_columns_.cols(); ++contingency) {
      const auto changes = flows_[branch_count_ + contingency] *
                           outage_columns_.col(contingency).segment(rows.begin, rows.size).array();
      counts += (changes.abs() > min_flow_change).cast<float>();
    }
    return (gap_per_contingency * counts).max(min_gap).min(max_gap);
  }

  /// Raises the margins of the branches that drift could overload after the outage.
  void include_outage(ContingencyId contingency, const RowRange& rows,
                      Eigen::ArrayXf& limit_margins,
                      std::vector<BranchMargins::Exception>& exceptions) const {
    const Eigen::Index element = branch_count_ + contingency;
    for (Eigen::Index row = rows.begin; row < rows.begin + rows.size; ++row) {
      const float distribution = outage_columns_(row, contingency);
      const float flow = flows_[row] + distribution * flows_[element];
      if (std::abs(flow) + bounds_[row] + std::abs(distribution) * bounds_[element] <= 1) {
        continue;
      }
      const FlowDrift drift = compute_outage_drift(row, element, distribution, flow);
      if (const float bound = drift.compute_bound(target_factor); std::abs(flow) + bound > 1) {
        limit_margins[row] = std::max(limit_margins[row], drift.compute_bound(limit_factor));
        exceptions.push_back({contingency, row, bound});
      }
    }
  }

  /// The drift in the direction of flow, after the outage and a shed that removes the overload.
  FlowDrift compute_outage_drift(Eigen::Index row, Eigen::Index element, float distribution,
                                 float flow) const {
    FlowDrift drift = make_drift(row);
    const FlowDrift moved = make_drift(element);
    drift.zone_changes =
        std::copysign(1.0F, flow) * (drift.zone_changes + distribution * moved.zone_changes);
    drift.feeder_norm += std::abs(distribution) * moved.feeder_norm;
    // Load that is shed no longer drifts.
    Eigen::Index zone = 0;
    const float largest = std::max(0.0F, drift.zone_changes.maxCoeff(&zone));
    drift.zone_changes[zone] -=
        std::clamp((std::abs(flow) - 1) * zone_drifts_[zone], 0.0F, largest);
    return drift;
  }

  const DriftExposure& exposure_;
  const Eigen::ArrayXf& zone_drifts_;
  const Eigen::VectorXf& flows_;
  const Eigen::MatrixXf& outage_columns_;
  std::size_t thread_count_;
  Eigen::Index branch_count_;
  /// By row: the bound of its drift at target_factor, with no outage.
  Eigen::ArrayXf bounds_;
};

}  // namespace

BranchMargins compute_branch_margins(const DriftExposure& exposure, const Eigen::VectorXf& flows,
                                     const Eigen::MatrixXf& outage_columns,
                                     std::size_t thread_count) {
  return MarginCalculation(exposure, flows, outage_columns, thread_count).compute();
}

}  // namespace ras

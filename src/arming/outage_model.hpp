#pragma once

// Flows after outages and a shed, from one factored power flow, by compensation.
//
// A flow vector has one row for each monitored branch, as a fraction of its limit, followed by one
// row for each contingency's element, in MW. Opening an element acts like a transfer that carries
// all of its power, so for a set S of outages
//
//   before = base + shed effect
//   t      = (I - coupling among S)^-1 * (the element rows of S in before)
//   after  = before + sum over c in S of t[c] * outage column of c
//
// That is exact for the DC power flow, for lines and generators alike.

#include <Eigen/Core>

#include "arming/operating_point.hpp"
#include "arming/settings.hpp"

namespace ras {

using FlowVector = Eigen::VectorXf;

/// One of the states that a table must secure: the operating point's feeders times feeder_scale.
struct LoadLevel {
  double feeder_scale = 1;
  FlowSolution solution;
};

struct MonitoredBranch {
  std::uint32_t branch = 0;
  /// A case is secure up to this flow.
  double limit_mw = 0;
  /// A shed aims for this fraction of the limit.
  float target = 1;
};

/// One branch, in one direction, at one load level.
struct Loading {
  std::uint32_t row = 0;
  std::uint32_t level = 0;
  /// +1 or -1.
  float direction = 1;
  /// The flow in that direction, as a fraction of the limit.
  float fraction = 0;
};

class OutageModel {
 public:
  OutageModel(const GridModel& model, const PowerFlow& power_flow, std::vector<LoadLevel> levels,
              const Settings& settings, std::size_t thread_count);

  const std::vector<MonitoredBranch>& get_monitored() const { return monitored_; }
  const std::vector<LoadLevel>& get_levels() const { return levels_; }
  /// Branches that are too close to their rating, or above it, with no contingency. Their limit
  /// is raised to their flow, so that an unrelated contingency does not shed for them.
  const std::vector<std::uint32_t>& get_base_overloads() const { return base_overloads_; }
  bool has_unit_gains() const { return has_unit_gains_; }

  FlowVector make_zero_vector() const { return FlowVector::Zero(bus_columns_.rows()); }
  /// The effect of shedding 1 MW at a bus that has feeders.
  auto get_bus_column(BusIndex bus) const { return bus_columns_.col(bus_column_indices_[bus]); }
  auto get_outage_column(ContingencyId contingency) const {
    return outage_columns_.col(contingency);
  }

 private:
  friend class Outage;

  void select_monitored_branches(const GridModel& model, const Topology& topology, double margin);
  void compute_columns(const GridModel& model, const PowerFlow& power_flow,
                       std::size_t thread_count);

  std::vector<LoadLevel> levels_;
  std::vector<MonitoredBranch> monitored_;
  std::vector<std::uint32_t> base_overloads_;
  /// By contingency: its own monitored row, if it has one.
  std::vector<std::optional<std::uint32_t>> own_rows_;
  std::vector<std::uint8_t> splits_grid_;
  std::vector<double> gains_;
  bool has_unit_gains_ = true;
  std::vector<FlowVector> base_flows_;
  std::vector<std::uint32_t> bus_column_indices_;
  Eigen::MatrixXf bus_columns_;
  Eigen::MatrixXf outage_columns_;
};

/// The grid after up to three contingencies. The OutageModel must outlive it.
class Outage {
 public:
  /// With applies_gains, each element interrupts its gain times its real power.
  Outage(const OutageModel& model, const ContingencySet& contingencies, bool applies_gains = true);

  /// Whether the outages island a bus or remove the last governor. No other method applies then.
  bool splits_grid() const { return splits_grid_; }

  /// Replaces flows with the monitored rows after the outages and the shed.
  void compute_flows(std::uint32_t level, const FlowVector& shed_effect, FlowVector& flows) const;
  /// The highest loading over all load levels, if it is above the limit. flows is scratch space.
  std::optional<Loading> find_overload(const FlowVector& shed_effect, FlowVector& flows) const;

  /// A linear function of the shed, for one Loading.
  class Sensitivity {
   public:
    /// The MW by which the flow falls for each MW shed at the bus.
    double get_relief(BusIndex bus) const;
    /// The MW by which the flow exceeds the branch's target.
    double get_excess_mw(const FlowVector& shed_effect) const;

   private:
    friend class Outage;
    template <typename Vector>
    double project(const Vector& vector) const;

    const OutageModel* model_ = nullptr;
    std::array<Eigen::Index, 1 + ContingencySet::max_size> rows_{};
    std::array<double, 1 + ContingencySet::max_size> weights_{};
    double unshed_excess_mw_ = 0;
  };
  Sensitivity make_sensitivity(const Loading& loading) const;

 private:
  Eigen::Index get_element_row(std::size_t member) const;
  /// The element rows with no shed, gains included.
  Eigen::Vector3d get_interrupted_mw(std::uint32_t level) const;

  const OutageModel* model_;
  ContingencySet contingencies_;
  bool applies_gains_;
  bool splits_grid_ = false;
  Eigen::Matrix3d inverse_coupling_;
};

}  // namespace ras

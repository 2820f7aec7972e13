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
// That is exact for the DC power flow, for lines and generators alike. A radial line acts as a
// generator at its end in the main island, and the rows behind it no longer apply. The units
// that the set's lines trip are part of before, as unit_effects.hpp describes.

#include "arming/network/unit_effects.hpp"
#include "arming/types/settings.hpp"
#include "grid/radial_lines.hpp"

namespace ras {

class NetworkAnalysis;

/// A target is at least this fraction of the limit above the present flow plus its margin, and the
/// limit as far again, so that an unrelated contingency does not shed for the branch.
inline constexpr float base_flow_clearance = 0.005F;

struct MonitoredBranch {
  std::uint32_t branch = 0;
  /// A case is secure while its flow plus its margin is within this. It is the rating, unless the
  /// branch is a base overload.
  double limit_mw = 0;
  /// What a shed aims for, as a fraction of the limit.
  float target = 1;
};

/// One branch, in one direction.
struct Loading {
  /// A monitored row.
  std::uint32_t row = 0;
  /// +1 or -1.
  float direction = 1;
  /// The flow in that direction plus the margin, as a fraction of the limit.
  float fraction = 0;
  float margin = 0;
  /// From Outage::compute_margin_slope, if the outage has units.
  float margin_slope = 0;
};

struct OutageOptions {
  std::size_t thread_count = 1;
  /// GridSnapshot::zone_drifts.
  std::span<const float> measured_drifts;
  /// By branch. If not empty, replaces the ratings.
  std::span<const double> branch_limits_mw;
  /// The most supply that the governors may have to replace.
  double max_deficit_mw = 0;
  /// Any other line with no parallel path splits the grid.
  RadialLines radial_lines;
  /// Null if no entry trips a unit. It must outlive the model, which follows its selections.
  const UnitTrips* unit_trips = nullptr;
  /// With unit_trips: the most that an entry sheds beyond its lost supply.
  double max_surplus_mw = 0;
  /// In ascending order: the branches that no base shed keeps within their limit. Each is a base
  /// overload if drift can take it to its rating.
  std::span<const std::uint32_t> unrelieved_branches;
  /// Null, or of the power flow's topology and of radial_lines. It must outlive the model.
  const NetworkAnalysis* network = nullptr;
};

class OutageModel {
 public:
  OutageModel(const GridModel& model, const PowerFlow& power_flow, const OperatingPoint& point,
              const FlowSolution& solution, const Settings& settings, const OutageOptions& options);
  OutageModel(const OutageModel&) = delete;
  OutageModel& operator=(const OutageModel&) = delete;

  /// These three have only the monitored rows.
  const FlowVector& get_base_flows() const { return base_flows_; }
  const FlowVector& get_targets() const { return targets_; }
  /// All 1.
  const FlowVector& get_limits() const { return limits_; }
  const MonitoredBranch& get_monitored(const Loading& loading) const {
    return monitored_[loading.row];
  }
  /// The rows that are at their rating with no contingency, or that drift can take there with no
  /// cheap shed to prevent it. Their limit is raised, so that other contingencies do not shed for
  /// them.
  const std::vector<std::uint32_t>& get_base_overloads() const { return base_overloads_; }
  /// The other rows that drift can take to their rating. They rely on the base shed.
  const std::vector<std::uint32_t>& get_near_limit_rows() const { return near_limit_rows_; }
  double get_gain(ContingencyId contingency) const { return gains_[contingency]; }
  bool has_unit_gains() const { return has_unit_gains_; }

  std::uint32_t get_monitored_count() const { return monitored_.size(); }
  /// nullopt if the branch is open or has no rating.
  std::optional<std::uint32_t> find_row(std::uint32_t branch) const {
    return branch < branch_rows_.size() ? branch_rows_[branch] : std::nullopt;
  }
  std::uint32_t get_element_row(ContingencyId contingency) const {
    return monitored_.size() + contingency;
  }
  /// The contingencies that open the branch of a monitored row, or that it is behind.
  std::vector<ContingencyId> list_own_contingencies(std::uint32_t row) const;
  /// The whole flow vector with no outage and no shed.
  const FlowVector& get_intact_flows() const { return intact_flows_; }
  /// Column c is the effect of 1 MW of the transfer of contingency c.
  const Eigen::MatrixXf& get_outage_columns() const { return outage_columns_; }
  const ShedSensitivities& get_sensitivities() const { return sensitivities_; }
  const DriftExposure& get_exposure() const { return exposure_; }
  float get_min_margin() const { return min_margin_; }
  /// The margin of a monitored row with no outage and no shed.
  float get_base_margin(std::uint32_t row) const {
    return std::max(min_margin_, exposure_.get_intact_margins()[row]);
  }
  /// How far drift and the governors' limits can move the power of a contingency's element, with no
  /// other outage.
  float compute_power_drift_mw(ContingencyId contingency, std::span<const ShedLoad> shed) const {
    const std::uint32_t row = get_element_row(contingency);
    return exposure_.compute_margin({{row, row, row, row}, {1}}, shed) +
           bound_capacity_effect(row, compute_deficit_mw({contingency})) +
           unit_effects_.bound_error(list_tripped_units({contingency}), row);
  }
  /// Null if no entry trips a unit.
  const UnitTrips* get_unit_trips() const { return unit_trips_; }
  const UnitEffects& get_unit_effects() const { return unit_effects_; }
  UnitIndices list_tripped_units(const ContingencySet& contingencies) const {
    return unit_trips_ == nullptr ? UnitIndices{} : unit_trips_->list_tripped(contingencies);
  }
  const CapacityEffect& get_capacity_effect() const { return capacity_effect_; }
  /// The argument of the CapacityEffect for a set; 0 if it has none.
  float compute_deficit_mw(const ContingencySet& contingencies) const {
    return compute_deficit_mw(contingencies, list_tripped_units(contingencies));
  }
  float compute_deficit_mw(const ContingencySet& contingencies, const UnitIndices& units) const {
    float loss_mw = units.empty() ? 0 : float(unit_trips_->sum_output_mw(units));
    for (const ContingencyId id : contingencies) {
      loss_mw += losses_mw_[id];
    }
    return std::min(loss_mw, capacity_effect_.get_max_deficit_mw());
  }
  float bound_capacity_effect(std::uint32_t row, float deficit_mw) const {
    return deficit_mw > 0 ? deficit_mw * capacity_effect_.get_slope_magnitudes()[row] : 0;
  }

  FlowVector make_zero_vector() const { return FlowVector::Zero(sensitivities_.get_row_count()); }

 private:
  friend class Outage;

  void find_own_rows(const GridModel& model, const RadialLines& radial_lines);
  void compute_columns(const GridModel& model, const PowerFlow& power_flow,
                       const OutageOptions& options);
  Eigen::ArrayXf compute_gaps(std::size_t thread_count) const;
  float compute_max_relief(std::uint32_t row, std::span<const BusInjection> sheddable_loads) const;
  void set_limits(std::span<const BusInjection> sheddable_loads, const OutageOptions& options);
  void raise_limit(std::uint32_t row, float limit);

  std::vector<MonitoredBranch> monitored_;
  /// By branch.
  std::vector<std::optional<std::uint32_t>> branch_rows_;
  ShedSensitivities sensitivities_;
  DriftExposure exposure_;
  CapacityEffect capacity_effect_;
  const UnitTrips* unit_trips_;
  UnitEffects unit_effects_;
  /// By contingency: the supply that it removes, and the same with an export as a negative value.
  std::vector<float> losses_mw_;
  std::vector<float> signed_losses_mw_;
  /// Allows for the errors of the measurements on a branch that drift hardly moves.
  float min_margin_;
  std::vector<std::uint32_t> base_overloads_;
  std::vector<std::uint32_t> near_limit_rows_;
  /// By contingency: the monitored rows of its branch and of those behind it, in ascending order.
  std::vector<std::vector<std::uint32_t>> own_rows_;
  std::vector<std::uint8_t> splits_grid_;
  std::vector<double> gains_;
  bool has_unit_gains_ = true;
  FlowVector intact_flows_;
  FlowVector base_flows_;
  FlowVector targets_;
  FlowVector limits_;
  Eigen::MatrixXf outage_columns_;
};

/// The grid after up to three contingencies and the trips of their units. The OutageModel must
/// outlive it.
class Outage {
 public:
  /// With applies_gains, each element interrupts its gain times its real power.
  Outage(const OutageModel& model, const ContingencySet& contingencies, bool applies_gains = true);
  /// With other units than the selected ones.
  Outage(const OutageModel& model, const ContingencySet& contingencies, UnitIndices units,
         bool applies_gains = true);

  /// Whether the outages island a bus, other than by a radial line, or remove the last governor. No
  /// other method applies then.
  bool splits_grid() const { return splits_grid_; }

  const UnitIndices& get_units() const { return units_; }
  /// Their effect on a row of a flow vector, before the outages.
  float compute_unit_effect(std::uint32_t row) const {
    return units_.empty() ? 0 : model_->unit_effects_.compute_effect(units_, row);
  }

  /// Padded with the identity.
  const Eigen::Matrix3d& get_inverse_coupling() const { return inverse_coupling_; }

  /// The vector t, padded with 0. shed_effect is a FlowVector, or an expression of them.
  template <typename Effect>
  Eigen::Vector3d compute_transfers(const Effect& shed_effect) const {
    Eigen::Vector3d interrupted_mw = get_interrupted_mw();
    for (std::size_t member = 0; member < contingencies_.size(); ++member) {
      interrupted_mw[Eigen::Index(member)] += shed_effect[get_element_row(member)];
    }
    return inverse_coupling_ * interrupted_mw;
  }

  /// Replaces flows with the monitored flows after the outages and the shed.
  void compute_flows(const FlowVector& shed_effect, FlowVector& flows) const;
  /// The most by which a flow exceeds its limit after the outages and the shed, with no margin.
  double compute_max_overload_mw(const FlowVector& shed_effect) const;
  /// Replaces excesses with upper bounds on each flow's magnitude plus its margin, less its
  /// threshold. They hold for any shed.
  void compute_max_excesses(const FlowVector& flows, const FlowVector& thresholds,
                            FlowVector& excesses) const;
  /// The weights in that bound of the magnitudes of the members' outage columns, padded with 0, and
  /// of the slopes of the CapacityEffect.
  struct MarginWeights {
    Eigen::Vector3f drifts_mw = Eigen::Vector3f::Zero();
    float deficit_mw = 0;
  };
  MarginWeights compute_margin_weights() const;
  bool opens_row(std::uint32_t row) const;
  /// The supply that the outages and the units remove, less the shed.
  float compute_imbalance_mw(std::span<const ShedLoad> shed) const;
  /// A monitored row after the outages, from the rows before them.
  RowSum make_row_sum(std::uint32_t row) const;
  /// How far drift and the governors' limits can move a monitored row after the outages and the
  /// shed. direction is +1 or -1, or 0 for either.
  float compute_margin(std::uint32_t row, std::span<const ShedLoad> shed,
                       float direction = 0) const;
  /// The rise of that margin for each further MW of deficit. The model must have unit trips.
  float compute_margin_slope(std::uint32_t row, std::span<const ShedLoad> shed,
                             float direction) const;
  /// compute_margin for any imbalance that the units' governors leave to the others, which further
  /// contingencies and their sheds change.
  float compute_superset_margin(std::uint32_t row, std::span<const ShedLoad> shed,
                                float direction) const;
  /// An upper bound on compute_margin for any shed.
  float compute_max_margin(std::uint32_t row) const;

  /// A linear function of the shed, for one Loading.
  class Sensitivity {
   public:
    /// The MW by which the flow falls for each MW shed at the bus.
    double get_relief(std::size_t bus) const {
      return margin_relief_ -
             (weights_[0] * bus_effects_[0][bus] + weights_[1] * bus_effects_[1][bus] +
              weights_[2] * bus_effects_[2][bus] + weights_[3] * bus_effects_[3][bus]);
    }
    /// get_relief of each of the buses.
    Eigen::VectorXd compute_reliefs(std::span<const BusIndex> buses) const;
    /// The MW by which the flow plus the Loading's margin exceeds the branch's target.
    double get_excess_mw(const FlowVector& shed_effect) const;

   private:
    friend class Outage;

    std::array<Eigen::Index, 1 + ContingencySet::max_size> rows_{};
    /// For each of the rows, by bus.
    std::array<const float*, 1 + ContingencySet::max_size> bus_effects_{};
    std::array<double, 1 + ContingencySet::max_size> weights_{};
    std::size_t bus_count_ = 0;
    double unshed_excess_mw_ = 0;
    /// Any shed lessens the deficit that tripped units leave, and with it the margin.
    double margin_relief_ = 0;
  };
  Sensitivity make_sensitivity(const Loading& loading) const;

 private:
  Eigen::Index get_element_row(std::size_t member) const;
  /// An absent member reads the first member's column.
  const float* get_column(std::size_t member) const;
  /// By member, padded with 0: the change of the row for each MW of its interrupted power.
  Eigen::Vector3d compute_distribution(std::uint32_t row) const;
  /// The element rows with no shed, gains included.
  Eigen::Vector3d get_interrupted_mw() const;
  float compute_drift_margin(const RowSum& sum, std::span<const ShedLoad> shed) const;

  const OutageModel* model_;
  ContingencySet contingencies_;
  bool applies_gains_;
  UnitIndices units_;
  float deficit_mw_;
  bool splits_grid_ = false;
  Eigen::Matrix3d inverse_coupling_;
};

}  // namespace ras

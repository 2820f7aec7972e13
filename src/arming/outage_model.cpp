#include "arming/outage_model.hpp"

#include <cmath>
#include <numeric>

#include "arming/parallel_for.hpp"

namespace ras {
namespace {

/// An element that takes this much of its own transfer has no parallel path.
constexpr double max_self_coupling = 1 - 1e-6;
/// A target is at least this far above the present flow, and the limit as far again, so that an
/// unrelated contingency does not shed for a branch that is within its margin already.
constexpr double base_flow_clearance = 0.005;

std::vector<MonitoredBranch> list_monitored_branches(const GridModel& model,
                                                     const Topology& topology) {
  std::vector<MonitoredBranch> monitored;
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const double rating_mw = model.branches[branch].emergency_rating_mw;
    if (rating_mw > 0 && topology.branches[branch]) {
      monitored.push_back({branch, rating_mw});
    }
  }
  return monitored;
}

ShedSensitivities make_sensitivities(const GridModel& model, const PowerFlow& power_flow,
                                     const std::vector<MonitoredBranch>& monitored) {
  std::vector<std::uint32_t> branches;
  std::ranges::transform(monitored, std::back_inserter(branches), &MonitoredBranch::branch);
  ShedSensitivities sensitivities(model, power_flow, branches);
  for (std::uint32_t row = 0; row < monitored.size(); ++row) {
    sensitivities.scale_row(row, 1 / monitored[row].limit_mw);
  }
  return sensitivities;
}

FlowVector make_flow_vector(const GridModel& model, const std::vector<MonitoredBranch>& monitored,
                            const FlowSolution& solution) {
  FlowVector flows(std::ssize(monitored) + std::ssize(model.contingencies));
  float* row = flows.data();
  for (const MonitoredBranch& item : monitored) {
    *row++ = static_cast<float>(solution.branch_flow_mw[item.branch] / item.limit_mw);
  }
  for (const Contingency& contingency : model.contingencies) {
    *row++ = static_cast<float>(get_element_flow_mw(contingency, solution));
  }
  return flows;
}

/// The injections that cancel 1 MW through the contingency's element.
std::vector<BusInjection> list_transfer_injections(const GridModel& model,
                                                   const Contingency& contingency) {
  if (contingency.kind != ContingencyKind::line) {
    return {{model.generators[contingency.element].bus, -1}};
  }
  const Branch& branch = model.branches[contingency.element];
  return {{branch.from_bus, 1}, {branch.to_bus, -1}};
}

}  // namespace

OutageModel::OutageModel(const GridModel& model, const PowerFlow& power_flow,
                         std::span<const double> feeder_mw, std::vector<LoadLevel> levels,
                         const Settings& settings, std::size_t thread_count,
                         std::span<const float> measured_drifts)
    : levels_(std::move(levels)),
      monitored_(list_monitored_branches(model, power_flow.get_topology())),
      sensitivities_(make_sensitivities(model, power_flow, monitored_)) {
  for (const double gain : settings.gains) {
    gains_.push_back(gain * settings.gain_scale);
    has_unit_gains_ = has_unit_gains_ && gains_.back() == 1;
  }
  find_own_rows(model);
  compute_columns(model, power_flow, thread_count);
  Eigen::ArrayXf zone_drifts = Eigen::ArrayXf::Constant(
      std::ssize(model.zones), static_cast<float>(settings.branch_margin_percent / 100));
  for (ZoneId zone = 0; zone < measured_drifts.size(); ++zone) {
    zone_drifts[zone] = std::max(zone_drifts[zone], measured_drifts[zone]);
  }
  apply_margins(compute_branch_margins(
                    compute_exposure(model, feeder_mw, std::move(zone_drifts), thread_count),
                    level_flows_.back(), outage_columns_, thread_count),
                thread_count);

  base_flows_.resize(std::ssize(levels_) * std::ssize(monitored_));
  targets_.resize(base_flows_.size());
  for (std::uint32_t index = 0; index < base_flows_.size(); ++index) {
    base_flows_[index] = level_flows_[get_level({index})][get_row({index})];
    targets_[index] = get_monitored({index}).target;
  }
}

float OutageModel::compute_max_effect(ContingencyId contingency) const {
  FlowVector effects = outage_columns_.col(contingency).head(std::ssize(monitored_));
  if (const auto row = own_rows_[contingency]) {
    effects[*row] = 0;
  }
  return effects.lpNorm<Eigen::Infinity>();
}

std::vector<ContingencyId> OutageModel::list_own_contingencies(std::uint32_t row) const {
  std::vector<ContingencyId> contingencies;
  for (ContingencyId id = 0; id < own_rows_.size(); ++id) {
    if (own_rows_[id] == row) {
      contingencies.push_back(id);
    }
  }
  return contingencies;
}

FlowVector OutageModel::compute_single_targets(ContingencyId contingency) const {
  FlowVector targets = targets_;
  for (const auto& [row, target] : single_targets_[contingency]) {
    targets(Eigen::seq(row, Eigen::last, monitored_.size())).setConstant(target);
  }
  return targets;
}

void OutageModel::find_own_rows(const GridModel& model) {
  std::vector<std::optional<std::uint32_t>> branch_rows(model.branches.size());
  for (std::uint32_t row = 0; row < monitored_.size(); ++row) {
    branch_rows[monitored_[row].branch] = row;
  }
  for (const Contingency& contingency : model.contingencies) {
    const bool is_line = contingency.kind == ContingencyKind::line;
    own_rows_.push_back(is_line ? branch_rows[contingency.element] : std::nullopt);
  }
}

void OutageModel::compute_columns(const GridModel& model, const PowerFlow& power_flow,
                                  std::size_t thread_count) {
  for (const LoadLevel& level : levels_) {
    level_flows_.push_back(make_flow_vector(model, monitored_, level.solution));
  }
  outage_columns_.resize(sensitivities_.get_row_count(), std::ssize(model.contingencies));
  splits_grid_.resize(model.contingencies.size());
  run_parallel_for(model.contingencies.size(), thread_count, [&](ContingencyId id) {
    const Contingency& contingency = model.contingencies[id];
    Eigen::VectorXd transfer = Eigen::VectorXd::Zero(outage_columns_.rows());
    if (power_flow.get_topology().is_in_service(contingency)) {
      transfer = sensitivities_.solve_effect(list_transfer_injections(model, contingency));
    }
    const double self_coupling = transfer[get_element_row(id)];
    splits_grid_[id] = self_coupling > max_self_coupling ? 1 : 0;
    const double scale = splits_grid_[id] != 0 ? 0 : 1 / (1 - self_coupling);
    outage_columns_.col(id) = (scale * transfer).cast<float>();
  });
}

DriftExposure OutageModel::compute_exposure(const GridModel& model,
                                            std::span<const double> feeder_mw,
                                            Eigen::ArrayXf zone_drifts,
                                            std::size_t thread_count) const {
  struct BusDrift {
    ZoneId zone = 0;
    float change_mw = 0;
    float squares = 0;
  };
  std::vector<BusDrift> buses(model.buses.size());
  for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
    const ZoneId zone = model.get_feeder_zone(feeder);
    const float change_mw =
        zone_drifts[zone] * float(levels_.back().feeder_scale * feeder_mw[feeder]);
    BusDrift& bus = buses[model.feeders[feeder].bus];
    bus = {zone, bus.change_mw + change_mw, bus.squares + change_mw * change_mw};
  }
  std::vector<std::uint32_t> rows(outage_columns_.rows());
  std::iota(rows.begin(), rows.end(), 0);
  DriftExposure exposure{std::move(zone_drifts),
                         Eigen::MatrixXf(std::ssize(model.zones), std::ssize(rows)),
                         make_zero_vector()};
  auto add_block = [&, block = RowBlock()](std::size_t begin, std::size_t size) mutable {
    sensitivities_.compute_block({&rows[begin], size}, 1, block);
    RowBlock changes = RowBlock::Zero(row_block_size, std::ssize(model.zones));
    BlockColumn squares = BlockColumn::Zero();
    for (BusIndex bus = 0; bus < buses.size(); ++bus) {
      changes.col(buses[bus].zone) -= buses[bus].change_mw * block.col(bus);
      squares += buses[bus].squares * block.col(bus).square();
    }
    const auto count = Eigen::Index(size);
    exposure.zone_changes.middleCols(Eigen::Index(begin), count) =
        changes.topRows(count).transpose();
    exposure.feeder_squares.segment(Eigen::Index(begin), count) = squares.head(count);
  };
  run_parallel_chunks(rows.size(), row_block_size, thread_count, std::move(add_block));
  return exposure;
}

/// Until here each monitored row is a fraction of the rating, and so is every quantity below.
void OutageModel::apply_margins(const BranchMargins& margins, std::size_t thread_count) {
  FlowVector scales = FlowVector::Ones(outage_columns_.rows());
  std::vector<double> min_targets;
  for (std::uint32_t row = 0; row < monitored_.size(); ++row) {
    double flow = 0;
    for (const FlowVector& flows : level_flows_) {
      flow = std::max<double>(flow, std::abs(flows[row]));
    }
    min_targets.push_back(flow + base_flow_clearance);
    const double target = std::max<double>(1 - margins.target_margins[row], min_targets.back());
    const double limit =
        std::max<double>(1 - margins.limit_margins[row], min_targets.back() + base_flow_clearance);
    MonitoredBranch& monitored = monitored_[row];
    if (limit > 1) {
      base_overloads_.push_back(monitored.branch);
    }
    monitored = {monitored.branch, limit * monitored.limit_mw, static_cast<float>(target / limit)};
    scales[row] = static_cast<float>(1 / limit);
    sensitivities_.scale_row(row, 1 / limit);
  }
  single_targets_.resize(own_rows_.size());
  for (const auto& [contingency, row, margin] : margins.exceptions) {
    single_targets_[contingency].emplace_back(
        row, scales[row] * std::max(1 - margin, float(min_targets[row])));
  }
  run_parallel_for(outage_columns_.cols(), thread_count,
                   [&](ContingencyId id) { outage_columns_.col(id).array() *= scales.array(); });
  for (FlowVector& flows : level_flows_) {
    flows.array() *= scales.array();
  }
}

}  // namespace ras

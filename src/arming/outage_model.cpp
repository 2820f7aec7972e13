#include "arming/outage_model.hpp"

#include <cmath>

#include "arming/parallel_for.hpp"

namespace ras {
namespace {

/// An element that takes this much of its own transfer has no parallel path.
constexpr double max_self_coupling = 1 - 1e-6;
/// A flow that is the difference of large contributions drifts faster than the load does, so the
/// margin is a fraction of the exposure where that exceeds the rating, up to this many times.
constexpr double max_margin_factor = 5;

/// Converts power flow results into the rows of a FlowVector.
class RowMapper {
 public:
  RowMapper(const GridModel& model, const std::vector<MonitoredBranch>& monitored)
      : model_(model), monitored_(monitored) {}

  void fill(const FlowSolution& solution, double scale, Eigen::Ref<FlowVector> rows) const {
    float* row = rows.data();
    for (const MonitoredBranch& monitored : monitored_) {
      *row++ = static_cast<float>(scale * solution.branch_flow_mw[monitored.branch] /
                                  monitored.limit_mw);
    }
    for (const Contingency& contingency : model_.contingencies) {
      *row++ = static_cast<float>(scale * get_element_flow_mw(contingency, solution));
    }
  }

 private:
  const GridModel& model_;
  const std::vector<MonitoredBranch>& monitored_;
};

/// For each island, the change of each generator's output when 1 MW is injected there.
std::vector<std::vector<double>> compute_slack_responses(const GridModel& model,
                                                         const PowerFlow& power_flow) {
  std::vector<double> totals(power_flow.get_island_count());
  std::vector responses(totals.size(), std::vector<double>(model.generators.size()));
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    const Generator& generator = model.generators[index];
    if (power_flow.get_topology().generators[index]) {
      const std::uint32_t island = power_flow.get_island(generator.bus);
      responses[island][index] = -generator.participation;
      totals[island] += generator.participation;
    }
  }
  for (std::size_t island = 0; island < totals.size(); ++island) {
    for (double& response : responses[island]) {
      response = totals[island] > 0 ? response / totals[island] : 0;
    }
  }
  return responses;
}

}  // namespace

OutageModel::OutageModel(const GridModel& model, const PowerFlow& power_flow,
                         std::span<const double> feeder_mw, std::vector<LoadLevel> levels,
                         const Settings& settings, std::size_t thread_count)
    : levels_(std::move(levels)) {
  for (const double gain : settings.gains) {
    gains_.push_back(gain * settings.gain_scale);
    has_unit_gains_ = has_unit_gains_ && gains_.back() == 1;
  }
  select_monitored_branches(model, power_flow.get_topology());
  compute_columns(model, power_flow, thread_count);
  apply_margins(compute_exposures(model, feeder_mw), settings.branch_margin_percent / 100);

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

RowBlock OutageModel::compute_row_block(std::span<const std::uint32_t> rows) const {
  RowBlock block = RowBlock::Zero(RowBlock::RowsAtCompileTime, std::ssize(bus_column_indices_));
  for (BusIndex bus = 0; bus < bus_column_indices_.size(); ++bus) {
    if (bus_column_indices_[bus] != UINT32_MAX) {
      for (Eigen::Index index = 0; index < std::ssize(rows); ++index) {
        block(index, bus) = bus_columns_(rows[index], bus_column_indices_[bus]);
      }
    }
  }
  return block;
}

void OutageModel::select_monitored_branches(const GridModel& model, const Topology& topology) {
  std::vector<std::optional<std::uint32_t>> branch_rows(model.branches.size());
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const double rating_mw = model.branches[branch].emergency_rating_mw;
    if (rating_mw > 0 && topology.branches[branch]) {
      branch_rows[branch] = monitored_.size();
      monitored_.push_back({branch, rating_mw});
    }
  }
  for (const Contingency& contingency : model.contingencies) {
    const bool is_line = contingency.kind == ContingencyKind::line;
    own_rows_.push_back(is_line ? branch_rows[contingency.element] : std::nullopt);
  }
}

void OutageModel::compute_columns(const GridModel& model, const PowerFlow& power_flow,
                                  std::size_t thread_count) {
  const RowMapper mapper(model, monitored_);
  const Eigen::Index row_count = std::ssize(monitored_) + std::ssize(model.contingencies);
  for (const LoadLevel& level : levels_) {
    mapper.fill(level.solution, 1, level_flows_.emplace_back(row_count));
  }

  const auto slack_responses = compute_slack_responses(model, power_flow);
  const auto solve_injection = [&](BusIndex bus) {
    return FlowSolution{power_flow.compute_ptdf_column(bus),
                        slack_responses[power_flow.get_island(bus)]};
  };
  std::vector<BusIndex> load_buses;
  bus_column_indices_.assign(model.buses.size(), UINT32_MAX);
  for (const Feeder& feeder : model.feeders) {
    if (bus_column_indices_[feeder.bus] == UINT32_MAX) {
      bus_column_indices_[feeder.bus] = load_buses.size();
      load_buses.push_back(feeder.bus);
    }
  }
  bus_columns_.resize(row_count, std::ssize(load_buses));
  constexpr std::size_t block_size = PowerFlow::block_size;
  const std::size_t block_count = (load_buses.size() + block_size - 1) / block_size;
  run_parallel_for(block_count, thread_count, [&](std::size_t block) {
    std::size_t index = block * block_size;
    const auto buses =
        std::span(load_buses).subspan(index, std::min(block_size, load_buses.size() - index));
    for (std::vector<double>& flows : power_flow.compute_ptdf_columns(buses)) {
      mapper.fill({std::move(flows), slack_responses[power_flow.get_island(load_buses[index])]}, 1,
                  bus_columns_.col(Eigen::Index(index)));
      ++index;
    }
  });

  outage_columns_.setZero(row_count, std::ssize(model.contingencies));
  splits_grid_.resize(model.contingencies.size());
  run_parallel_for(model.contingencies.size(), thread_count, [&](std::size_t index) {
    const Contingency& contingency = model.contingencies[index];
    if (!power_flow.get_topology().is_in_service(contingency)) {
      return;
    }
    const bool is_line = contingency.kind == ContingencyKind::line;
    const FlowSolution transfer =
        is_line ? FlowSolution{power_flow.compute_transfer_column(contingency.element),
                               std::vector<double>(model.generators.size())}
                : solve_injection(model.generators[contingency.element].bus);
    const double sign = is_line ? 1 : -1;
    const double self_coupling = sign * get_element_flow_mw(contingency, transfer);
    splits_grid_[index] = self_coupling > max_self_coupling ? 1 : 0;
    if (splits_grid_[index] == 0) {
      mapper.fill(transfer, sign / (1 - self_coupling), outage_columns_.col(Eigen::Index(index)));
    }
  });
}

FlowVector OutageModel::compute_exposures(const GridModel& model,
                                          std::span<const double> feeder_mw) const {
  std::vector<double> bus_mw(model.buses.size());
  for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
    bus_mw[model.feeders[feeder].bus] += feeder_mw[feeder];
  }
  Eigen::MatrixXf zone_flows = Eigen::MatrixXf::Zero(bus_columns_.rows(), std::ssize(model.zones));
  for (BusIndex bus = 0; bus < bus_mw.size(); ++bus) {
    if (bus_mw[bus] != 0) {
      zone_flows.col(model.substations[model.buses[bus].substation].zone) +=
          static_cast<float>(bus_mw[bus]) * get_bus_column(bus);
    }
  }
  return zone_flows.rowwise().norm();
}

/// Until here each monitored row is a fraction of the rating, and so is every quantity below.
void OutageModel::apply_margins(const FlowVector& exposures, double margin_fraction) {
  FlowVector scales = FlowVector::Ones(bus_columns_.rows());
  for (std::uint32_t row = 0; row < monitored_.size(); ++row) {
    double flow = 0;
    for (const FlowVector& flows : level_flows_) {
      flow = std::max<double>(flow, std::abs(flows[row]));
    }
    const double margin =
        margin_fraction * std::clamp<double>(exposures[row], 1, max_margin_factor);
    const double target = std::max(1 - margin, flow + margin_fraction / 4);
    const double limit = std::max(1 - margin / 2, target + margin_fraction / 4);
    MonitoredBranch& monitored = monitored_[row];
    if (limit > 1) {
      base_overloads_.push_back(monitored.branch);
    }
    monitored = {monitored.branch, limit * monitored.limit_mw, static_cast<float>(target / limit)};
    scales[row] = static_cast<float>(1 / limit);
  }
  bus_columns_.array().colwise() *= scales.array();
  outage_columns_.array().colwise() *= scales.array();
  for (FlowVector& flows : level_flows_) {
    flows.array() *= scales.array();
  }
}

}  // namespace ras

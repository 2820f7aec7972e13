#include "arming/network/outage_model.hpp"

#include <cmath>

#include "arming/network/network_analysis.hpp"
#include "arming/network/radial_losses.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

/// Every entry sheds for a branch that drift alone can take to its rating, if the feeders that
/// relieve it by min_base_relief of their load have base_relief_reserve times the relief that this
/// takes. Otherwise the branch is a base overload.
constexpr float min_base_relief = 0.1F;
constexpr float base_relief_reserve = 2;
/// That shed goes base_flow_clearance further, which takes the place of the gap.
constexpr float near_limit_target = 0.998F;
/// The limit of a base overload leaves contingencies this share of the spare capacity.
constexpr float base_overload_spare_share = 0.4F;
/// The gap between target and limit, as a fraction of the rating, absorbs the small flows that
/// distant contingencies add, so that most pairs need no term. It grows with the number that change
/// the flow by min_flow_change.
constexpr float min_flow_change = 0.001F;
constexpr float gap_per_contingency = 1e-4F;
constexpr float min_gap = 0.004F;
constexpr float max_gap = 0.01F;
/// They change the margin as well, so the gap is at least this share of it.
constexpr float min_gap_margin_share = 0.15F;
constexpr std::size_t gap_chunk_size = 1024;
constexpr std::array row_order_loadings = {0.85, 0.7, 0.5};

Eigen::ArrayXf list_zone_drifts(const GridModel& model, const Settings& settings,
                                std::span<const float> measured_drifts) {
  Eigen::ArrayXf drifts = Eigen::ArrayXf::Constant(
      std::ssize(model.zones), static_cast<float>(settings.branch_margin_percent / 100));
  for (ZoneId zone = 0; zone < measured_drifts.size(); ++zone) {
    drifts[zone] = std::max(drifts[zone], measured_drifts[zone]);
  }
  return drifts;
}

std::vector<BusInjection> list_sheddable_loads(const GridModel& model, const OperatingPoint& point,
                                               const Settings& settings) {
  std::vector<BusInjection> loads;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (point.feeder_mw[feeder] > 0 && model.has_node_at_feeder(feeder) &&
        !std::ranges::binary_search(settings.protected_feeders, feeder) &&
        !std::ranges::binary_search(settings.inhibited_feeders, feeder)) {
      loads.push_back({model.feeders[feeder].bus, point.feeder_mw[feeder]});
    }
  }
  return loads;
}

std::vector<MonitoredBranch> list_monitored_branches(const GridModel& model,
                                                     const Topology& topology,
                                                     const FlowSolution& solution,
                                                     std::span<const double> limits_mw) {
  // The heavily loaded rows come first, so that they spoil few blocks of a BlockScreen.
  std::array<std::vector<MonitoredBranch>, row_order_loadings.size() + 1> groups;
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const double rating_mw =
        limits_mw.empty() ? model.branches[branch].emergency_rating_mw : limits_mw[branch];
    if (rating_mw > 0 && topology.branches[branch]) {
      const double loading = std::abs(solution.branch_flow_mw[branch]) / rating_mw;
      groups
          .at(std::ranges::count_if(row_order_loadings,
                                    [&](double step) { return loading < step; }))
          .push_back({branch, rating_mw});
    }
  }
  std::vector<MonitoredBranch> monitored;
  std::ranges::for_each(groups, [&](const auto& group) { append(monitored, group); });
  return monitored;
}

ShedSensitivities make_sensitivities(const GridModel& model, const PowerFlow& power_flow,
                                     const std::vector<MonitoredBranch>& monitored,
                                     const NetworkAnalysis* network) {
  std::vector<std::uint32_t> branches;
  std::ranges::transform(monitored, std::back_inserter(branches), &MonitoredBranch::branch);
  ShedSensitivities sensitivities(model, power_flow, branches,
                                  network != nullptr ? network->get_sensitivities() : nullptr);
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

}  // namespace

OutageModel::OutageModel(const GridModel& model, const PowerFlow& power_flow,
                         const OperatingPoint& point, const FlowSolution& solution,
                         const Settings& settings, const OutageOptions& options)
    : monitored_(list_monitored_branches(model, power_flow.get_topology(), solution,
                                         options.branch_limits_mw)),
      sensitivities_(make_sensitivities(model, power_flow, monitored_, options.network)),
      exposure_(model, sensitivities_, point,
                list_zone_drifts(model, settings, options.measured_drifts), options.thread_count),
      unit_trips_(options.unit_trips),
      min_margin_(exposure_.get_min_drift()) {
  for (const double gain : settings.gains) {
    gains_.push_back(gain * settings.gain_scale);
    has_unit_gains_ = has_unit_gains_ && gains_.back() == 1;
  }
  intact_flows_ = make_flow_vector(model, monitored_, solution);
  find_own_rows(model, options.radial_lines);
  compute_columns(model, power_flow, options);
  set_limits(list_sheddable_loads(model, point, settings), options);
  capacity_effect_ = {model,
                      power_flow,
                      sensitivities_,
                      point.feeder_mw,
                      solution.generator_output_mw,
                      options.max_deficit_mw};
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    signed_losses_mw_.push_back(
        float(get_lost_supply_mw(model, options.radial_lines, solution, id)));
    losses_mw_.push_back(std::max(0.0F, signed_losses_mw_.back()));
  }
  if (unit_trips_ != nullptr) {
    unit_effects_ = {*unit_trips_,           power_flow,
                     sensitivities_,         capacity_effect_,
                     get_element_row(0),     exposure_.get_max_drift(),
                     options.max_deficit_mw, options.max_surplus_mw,
                     options.thread_count};
  }

  base_flows_ = intact_flows_.head(std::ssize(monitored_));
  targets_.resize(base_flows_.size());
  limits_.setOnes(base_flows_.size());
  for (std::uint32_t index = 0; index < base_flows_.size(); ++index) {
    targets_[index] = get_monitored({index}).target;
  }
}

std::vector<ContingencyId> OutageModel::list_own_contingencies(std::uint32_t row) const {
  std::vector<ContingencyId> contingencies;
  for (ContingencyId id = 0; id < own_rows_.size(); ++id) {
    if (std::ranges::binary_search(own_rows_[id], row)) {
      contingencies.push_back(id);
    }
  }
  return contingencies;
}

void OutageModel::find_own_rows(const GridModel& model, const RadialLines& radial_lines) {
  branch_rows_.resize(model.branches.size());
  for (std::uint32_t row = 0; row < monitored_.size(); ++row) {
    branch_rows_[monitored_[row].branch] = row;
  }
  for (const Contingency& contingency : model.contingencies) {
    const bool is_line = contingency.kind == ContingencyKind::line;
    const auto row = is_line ? branch_rows_[contingency.element] : std::nullopt;
    own_rows_.push_back(row ? std::vector{*row} : std::vector<std::uint32_t>{});
  }
  for (const ContingencyId id : radial_lines.get_lines()) {
    own_rows_[id].clear();
    for (std::uint32_t row = 0; row < monitored_.size(); ++row) {
      const Branch& branch = model.branches[monitored_[row].branch];
      if (radial_lines.is_bus_behind(branch.from_bus, id) ||
          radial_lines.is_bus_behind(branch.to_bus, id)) {
        own_rows_[id].push_back(row);
      }
    }
  }
}

void OutageModel::compute_columns(const GridModel& model, const PowerFlow& power_flow,
                                  const OutageOptions& options) {
  outage_columns_.resize(sensitivities_.get_row_count(), std::ssize(model.contingencies));
  splits_grid_.resize(model.contingencies.size());
  run_parallel_for(model.contingencies.size(), options.thread_count, [&](ContingencyId id) {
    if (options.network != nullptr && options.network->get_sensitivities() != nullptr) {
      const OutageColumn& column = options.network->get_outage_column(id);
      splits_grid_[id] = column.splits_grid ? 1 : 0;
      outage_columns_.col(id).setZero();
      sensitivities_.add_source_vector(column.effects.data(), outage_columns_.col(id).data());
    } else {
      const OutageColumn column = compute_outage_column(model, power_flow.get_topology(),
                                                        options.radial_lines, sensitivities_, id);
      splits_grid_[id] = column.splits_grid ? 1 : 0;
      outage_columns_.col(id) = column.effects;
    }
  });
}

Eigen::ArrayXf OutageModel::compute_gaps(std::size_t thread_count) const {
  Eigen::ArrayXf counts = Eigen::ArrayXf::Zero(std::ssize(monitored_));
  run_parallel_chunks(
      monitored_.size(), gap_chunk_size, thread_count, [&](std::size_t begin, std::size_t size) {
        for (ContingencyId id = 0; id < outage_columns_.cols(); ++id) {
          run_vectorized([size, power_mw = intact_flows_[get_element_row(id)],
                          column = outage_columns_.col(id).data() + begin,
                          count = counts.data() + begin] {
#pragma omp simd
            for (std::size_t row = 0; row < size; ++row) {
              count[row] += std::abs(power_mw * column[row]) > min_flow_change ? 1.0F : 0.0F;
            }
          });
        }
      });
  return (gap_per_contingency * counts)
      .max(min_gap)
      .min(max_gap)
      .max(min_gap_margin_share * exposure_.get_intact_margins().head(counts.size()).array());
}

/// The flow that the feeders with a sensitivity of at least min_base_relief can take off a row.
float OutageModel::compute_max_relief(std::uint32_t row,
                                      std::span<const BusInjection> sheddable_loads) const {
  const Eigen::ArrayXf& effects = sensitivities_.get_row(row);
  const float direction = std::copysign(1.0F, intact_flows_[row]);
  double relief = 0;
  for (const auto [bus, load_mw] : sheddable_loads) {
    if (-direction * effects[bus] * monitored_[row].limit_mw >= min_base_relief) {
      relief -= direction * effects[bus] * load_mw;
    }
  }
  return static_cast<float>(relief);
}

/// Until here each monitored row is a fraction of the rating.
void OutageModel::set_limits(std::span<const BusInjection> sheddable_loads,
                             const OutageOptions& options) {
  const Eigen::ArrayXf gaps = compute_gaps(options.thread_count);
  for (std::uint32_t row = 0; row < monitored_.size(); ++row) {
    const float flow = std::abs(intact_flows_[row]);
    const float worst = flow + get_base_margin(row);
    float& target = monitored_[row].target;
    target = 1 - gaps[row];
    if (worst + 2 * base_flow_clearance <= 1) {
      target = std::max(target, worst + base_flow_clearance);
    } else if (flow + 2 * base_flow_clearance > 1 ||
               std::ranges::binary_search(options.unrelieved_branches, monitored_[row].branch) ||
               compute_max_relief(row, sheddable_loads) < base_relief_reserve * (worst - target)) {
      // A branch that is within its rating gives up its margin, and as little else as it can.
      const float room = 2 * base_flow_clearance + (flow > 1 ? min_margin_ : 0);
      const float limit = std::max(
          {1 + min_margin_, worst * (1 + room), worst + base_overload_spare_share * (1 - flow)});
      raise_limit(row, limit);
      target = std::max(target, flow / limit + get_base_margin(row) + base_flow_clearance);
    } else {
      target = near_limit_target;
      near_limit_rows_.push_back(row);
    }
  }
}

void OutageModel::raise_limit(std::uint32_t row, float limit) {
  base_overloads_.push_back(row);
  monitored_[row].limit_mw *= limit;
  sensitivities_.scale_row(row, 1 / limit);
  exposure_.scale_row(row, 1 / limit);
  outage_columns_.row(row) /= limit;
  intact_flows_[row] /= limit;
}

}  // namespace ras

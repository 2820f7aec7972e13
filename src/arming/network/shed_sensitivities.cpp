#include "arming/network/shed_sensitivities.hpp"

#include "base/vectorized.hpp"

namespace ras {
namespace {

/// Adding this many columns takes about as long as one solve.
constexpr std::size_t max_column_count = 16;

}  // namespace

void add_scaled_vectors(std::span<const ScaledVector> vectors, FlowVector& sum) {
  for (std::size_t index = 0; index < vectors.size(); index += 3) {
    const auto get_vector = [&](std::size_t offset) {
      return index + offset < vectors.size() ? vectors[index + offset]
                                             : ScaledVector{0, vectors[index].values};
    };
    run_vectorized([first = get_vector(0), second = get_vector(1), third = get_vector(2),
                    values = sum.data(), count = sum.size()] {
#pragma omp simd
      for (Eigen::Index row = 0; row < count; ++row) {
        values[row] += first.weight * first.values[row] + second.weight * second.values[row] +
                       third.weight * third.values[row];
      }
    });
  }
}

ShedSensitivities::ShedSensitivities(const GridModel& model, const PowerFlow& power_flow,
                                     std::span<const std::uint32_t> branches,
                                     const ShedSensitivities* source)
    : power_flow_(power_flow),
      bus_count_(model.buses.size()),
      source_(source),
      source_rows_(branches.begin(), branches.end()),
      scales_(branches.size() + model.contingencies.size(), 1),
      cached_rows_(branches.size() + model.contingencies.size()),
      cached_columns_(bus_count_) {
  const NetworkFactors& factors = power_flow.get_factors();
  std::vector<double> response_angles(bus_count_);
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    response_angles[model.generators[index].bus] -= power_flow.get_slack_share(index);
  }
  factors.solve_angles(response_angles);

  const auto add_branch = [&](std::uint32_t index) {
    const BusIndex from_bus = model.branches[index].from_bus;
    const BusIndex to_bus = model.branches[index].to_bus;
    const double weight = power_flow.is_energized(from_bus) ? factors.get_susceptance(index) : 0;
    rows_.push_back({from_bus, to_bus, power_flow.get_island(from_bus), weight,
                     weight * (response_angles[from_bus] - response_angles[to_bus])});
  };
  std::ranges::for_each(branches, add_branch);
  for (const Contingency& contingency : model.contingencies) {
    source_rows_.push_back(model.branches.size() + rows_.size() - branches.size());
    if (contingency.kind == ContingencyKind::line) {
      add_branch(contingency.element);
    } else {
      const BusIndex bus = model.generators[contingency.element].bus;
      rows_.push_back({bus, bus, power_flow.get_island(bus), 0,
                       -power_flow.get_slack_share(contingency.element)});
    }
  }
}

void ShedSensitivities::scale_row(std::uint32_t row, double factor) {
  rows_[row].weight *= factor;
  rows_[row].response *= factor;
  scales_[row] = float(scales_[row] * factor);
}

void ShedSensitivities::add_source_vector(const float* source_values, float* values) const {
  run_vectorized([=, rows = source_rows_.data(), scales = scales_.data(), count = scales_.size()] {
#pragma omp simd
    for (std::size_t row = 0; row < count; ++row) {
      values[row] += scales[row] * source_values[rows[row]];
    }
  });
}

template <typename Scalar>
void ShedSensitivities::add_solved_effect(std::span<const BusInjection> injections,
                                          Scalar* effect) const {
  std::vector<double> angles(bus_count_);
  std::vector<double> island_mw(power_flow_.get_island_count());
  for (const auto [bus, power_mw] : injections) {
    angles[bus] += power_mw;
    island_mw[power_flow_.get_island(bus)] += power_mw;
  }
  power_flow_.get_factors().solve_angles(angles);
  for (const Row& row : rows_) {
    *effect++ += static_cast<Scalar>(row.weight * (angles[row.from_bus] - angles[row.to_bus]) +
                                     row.response * island_mw[row.island]);
  }
}

void ShedSensitivities::add_effect(std::span<const BusInjection> injections,
                                   FlowVector& effect) const {
  if (injections.empty()) {
    return;
  }
  const auto columns = source_ != nullptr ? source_->list_columns(injections) : std::nullopt;
  if (!columns) {
    return add_solved_effect(injections, effect.data());
  }
  thread_local FlowVector source_effect;
  source_effect.setZero(source_->get_row_count());
  add_scaled_vectors(*columns, source_effect);
  add_source_vector(source_effect.data(), effect.data());
}

Eigen::VectorXd ShedSensitivities::solve_effect(std::span<const BusInjection> injections) const {
  Eigen::VectorXd effect = Eigen::VectorXd::Zero(get_row_count());
  add_solved_effect(injections, effect.data());
  return effect;
}

const Eigen::ArrayXf& ShedSensitivities::get_column(BusIndex bus) const {
  return cached_columns_[bus].get_or_compute([&] {
    Eigen::ArrayXf column = Eigen::ArrayXf::Zero(get_row_count());
    if (source_ != nullptr) {
      add_source_vector(source_->get_column(bus).data(), column.data());
    } else {
      add_solved_effect(std::array{BusInjection{bus, 1}}, column.data());
    }
    return column;
  });
}

/// The choice does not depend on what is cached, so neither does the rounding.
std::optional<std::vector<ScaledVector>> ShedSensitivities::list_columns(
    std::span<const BusInjection> injections) const {
  std::vector<BusInjection> merged;
  for (const BusInjection& injection : injections) {
    if (!merged.empty() && merged.back().bus == injection.bus) {
      merged.back().power_mw += injection.power_mw;
    } else if (merged.size() < max_column_count) {
      merged.push_back(injection);
    } else {
      return std::nullopt;
    }
  }
  std::vector<ScaledVector> columns;
  columns.reserve(merged.size());
  for (const auto [bus, power_mw] : merged) {
    columns.push_back({static_cast<float>(power_mw), get_column(bus).data()});
  }
  return columns;
}

void ShedSensitivities::add_recurring_effect(std::span<const BusInjection> injections,
                                             FlowVector& effect) const {
  if (const auto columns = list_columns(injections)) {
    add_scaled_vectors(*columns, effect);
  } else {
    add_solved_effect(injections, effect.data());
  }
}

/// An injection at the grounded bus raises every angle of its island by the same amount.
std::vector<BusInjection> ShedSensitivities::list_adjoint_injections(std::uint32_t row,
                                                                     double factor) const {
  const auto& [from_bus, to_bus, island, weight, response] = rows_[row];
  return {{from_bus, factor * weight},
          {to_bus, -factor * weight},
          {power_flow_.get_factors().get_islands().first_buses[island], factor * response}};
}

const Eigen::ArrayXf& ShedSensitivities::get_row(std::uint32_t row) const {
  return cached_rows_[row].get_or_compute([&]() -> Eigen::ArrayXf {
    if (source_ != nullptr) {
      return scales_[row] * source_->get_row(source_rows_[row]);
    }
    std::vector<double> angles(bus_count_);
    for (const auto [bus, power_mw] : list_adjoint_injections(row, 1)) {
      angles[bus] += power_mw;
    }
    power_flow_.get_factors().solve_angles(angles);
    return Eigen::ArrayXd::Map(angles.data(), std::ssize(angles)).cast<float>();
  });
}

void ShedSensitivities::compute_block(std::span<const std::uint32_t> rows, double factor,
                                      RowBlock& block) const {
  std::vector<std::vector<BusInjection>> cases;
  cases.reserve(rows.size());
  for (const std::uint32_t row : rows) {
    cases.push_back(list_adjoint_injections(row, factor));
  }
  power_flow_.get_factors().solve_block(cases, block);
}

}  // namespace ras

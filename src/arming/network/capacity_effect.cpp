#include "arming/network/capacity_effect.hpp"

namespace ras {

CapacityEffect::CapacityEffect(const GridModel& model, const PowerFlow& power_flow,
                               const ShedSensitivities& sensitivities,
                               std::span<const double> feeder_mw,
                               std::span<const double> generator_mw, double max_deficit_mw) {
  constexpr double min_move_mw = 1e-6;
  const Eigen::Index first_element_row =
      sensitivities.get_row_count() - std::ssize(model.contingencies);
  effects_.setZero(Eigen::NoChange, sensitivities.get_row_count());
  moves_mw_.setZero(Eigen::NoChange, std::ssize(generator_mw));
  for (int node = 1; node <= segment_count; ++node) {
    std::vector<double> shared_mw(generator_mw.begin(), generator_mw.end());
    for (std::size_t unit = 0; unit < shared_mw.size(); ++unit) {
      if (power_flow.get_island(model.generators[unit].bus) == 0) {
        shared_mw[unit] += power_flow.get_slack_share(unit) * max_deficit_mw * node / segment_count;
      }
    }
    std::vector<double> limited_mw = shared_mw;
    std::vector<double> load_mw(feeder_mw.begin(), feeder_mw.end());
    power_flow.limit_governors(generator_mw, limited_mw, load_mw);

    std::vector<BusInjection> moves;
    moves.reserve(shared_mw.size() + load_mw.size());
    for (std::size_t unit = 0; unit < shared_mw.size(); ++unit) {
      moves.push_back({model.generators[unit].bus, limited_mw[unit] - shared_mw[unit]});
      moves_mw_(node, Eigen::Index(unit)) = static_cast<float>(moves.back().power_mw);
    }
    for (FeederId feeder = 0; feeder < load_mw.size(); ++feeder) {
      moves.push_back({model.feeders[feeder].bus, feeder_mw[feeder] - load_mw[feeder]});
    }
    std::erase_if(moves,
                  [](const BusInjection& move) { return std::abs(move.power_mw) < min_move_mw; });
    if (moves.empty()) {
      continue;
    }
    max_deficit_mw_ = static_cast<float>(max_deficit_mw);
    Eigen::VectorXd effect = sensitivities.solve_effect(moves);
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      if (const Contingency& lost = model.contingencies[id]; lost.kind != ContingencyKind::line) {
        effect[first_element_row + id] += limited_mw[lost.element] - shared_mw[lost.element];
      }
    }
    effects_.row(node) = effect.cast<float>().transpose();
  }
  if (max_deficit_mw_ > 0) {
    const Eigen::ArrayXXf slopes =
        (effects_.bottomRows(segment_count) - effects_.topRows(segment_count)) *
        (segment_count / max_deficit_mw_);
    min_slopes_ = slopes.colwise().minCoeff().min(0.0F).transpose();
    max_slopes_ = slopes.colwise().maxCoeff().max(0.0F).transpose();
    slope_magnitudes_ = max_slopes_.cwiseMax(-min_slopes_);
  }
}

float CapacityEffect::compute_effect(const RowSum& sum, float deficit_mw) const {
  if (deficit_mw <= 0 || max_deficit_mw_ == 0) {
    return 0;
  }
  float effect = 0;
  for (std::size_t index = 0; index < RowSum::max_size; ++index) {
    effect += sum.weights[index] * interpolate_column(effects_, sum.rows[index], deficit_mw);
  }
  return effect;
}

float CapacityEffect::compute_move_mw(std::uint32_t generator, float deficit_mw) const {
  return deficit_mw <= 0 || max_deficit_mw_ == 0
             ? 0
             : interpolate_column(moves_mw_, generator, deficit_mw);
}

float CapacityEffect::compute_max_move_slope(std::uint32_t generator) const {
  if (max_deficit_mw_ == 0) {
    return 0;
  }
  const auto moves_mw = moves_mw_.col(generator);
  return (moves_mw.tail<segment_count>() - moves_mw.head<segment_count>()).abs().maxCoeff() *
         (segment_count / max_deficit_mw_);
}

}  // namespace ras

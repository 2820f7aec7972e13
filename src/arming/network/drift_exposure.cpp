#include "arming/network/drift_exposure.hpp"

#include <cmath>
#include <numeric>

#include "arming/estimation/drift_meter.hpp"
#include "base/parallel_for.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

/// A feeder's own drift, relative to its zone's.
constexpr float feeder_drift_ratio = 2.0F / 3;

/// The change of each row for each MW of total load, apart from the load's own effect: the units
/// other than interconnectors scale with the load, and the rest is shared by participation.
Eigen::ArrayXf compute_dispatch_effects(const GridModel& model,
                                        const ShedSensitivities& sensitivities,
                                        const OperatingPoint& point) {
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  const auto get_share = [&](std::size_t unit) {
    const bool follows_load =
        point.topology.generators[unit] && !model.generators[unit].is_interconnector;
    return follows_load && load_mw > 0 ? point.generator_mw[unit] / load_mw : 0;
  };
  std::vector<BusInjection> injections;
  injections.reserve(model.generators.size());
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    injections.push_back({model.generators[unit].bus, get_share(unit)});
  }
  Eigen::VectorXd effects = sensitivities.solve_effect(injections);
  auto element_effects = effects.tail(std::ssize(model.contingencies));
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (model.contingencies[id].kind != ContingencyKind::line) {
      element_effects[id] += get_share(model.contingencies[id].element);
    }
  }
  return effects.cast<float>();
}

}  // namespace

// The worst changes are proportional to their effects, up to 1. Each round fixes the zones that
// would exceed 1, and shares what is left of the norm among the others.
float compute_max_change(const Eigen::ArrayXf& zone_changes, float feeder_norm) {
  const Eigen::Index zone_count = zone_changes.size();
  float threshold = std::numeric_limits<float>::infinity();
  for (float previous_count = -1;;) {
    float count = 0;
    float sum = 0;
    float squares = feeder_norm * feeder_norm;
#pragma omp simd reduction(+ : count, sum, squares)
    for (Eigen::Index zone = 0; zone < zone_count; ++zone) {
      const float change = std::abs(zone_changes[zone]);
      // A factor and not a condition, so that the loop is vectorized.
      const float extreme_factor = change > threshold ? 1.0F : 0.0F;
      count += extreme_factor;
      sum += extreme_factor * change;
      squares += (1 - extreme_factor) * change * change;
    }
    const float rest = max_change_norm * max_change_norm - count;
    if (count <= previous_count || rest <= 0) {
      return sum + std::sqrt(std::max(rest, 0.0F) * squares);
    }
    previous_count = count;
    threshold = std::sqrt(squares / rest);
  }
}

/// The sums over a bus's feeders, when each rises by its zone's drift.
struct DriftExposure::BusDrift {
  ZoneId zone = 0;
  float change_mw = 0;
  float magnitude_mw = 0;
  float squares = 0;
};

DriftExposure::DriftExposure(const GridModel& model, const ShedSensitivities& sensitivities,
                             const OperatingPoint& point, Eigen::ArrayXf zone_drifts,
                             std::size_t thread_count)
    : sensitivities_(sensitivities),
      zone_drifts_(std::move(zone_drifts)),
      feeder_norms_(sensitivities.get_row_count()),
      intact_margins_(feeder_norms_.size()),
      max_margins_(feeder_norms_.size()) {
  std::vector<BusDrift> buses(model.buses.size());
  Eigen::VectorXf zone_changes_mw = Eigen::VectorXf::Zero(zone_drifts_.size());
  for (FeederId feeder = 0; feeder < point.feeder_mw.size(); ++feeder) {
    const ZoneId zone = model.get_feeder_zone(feeder);
    const float change_mw = zone_drifts_[zone] * float(point.feeder_mw[feeder]);
    BusDrift& bus = buses[model.feeders[feeder].bus];
    bus = {zone, bus.change_mw + change_mw, bus.magnitude_mw + std::abs(change_mw),
           bus.squares + change_mw * change_mw};
    zone_changes_mw[zone] += change_mw;
  }
  const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  dispatch_drifts_ = zone_changes_mw * (load_mw > 0 ? float(1 / load_mw) : 0);
  zone_changes_ =
      zone_changes_mw * compute_dispatch_effects(model, sensitivities, point).matrix().transpose();
  std::vector<std::uint32_t> rows(feeder_norms_.size());
  std::iota(rows.begin(), rows.end(), 0);
  run_parallel_chunks(rows.size(), row_block_size, thread_count,
                      [&, block = RowBlock()](std::size_t begin, std::size_t size) mutable {
                        add_rows({&rows[begin], size}, buses, block);
                      });
}

void DriftExposure::add_rows(std::span<const std::uint32_t> rows,
                             const std::vector<BusDrift>& buses, RowBlock& block) {
  sensitivities_.compute_block(rows, 1, block);
  RowBlock changes = RowBlock::Zero(row_block_size, zone_drifts_.size());
  RowBlock magnitudes = changes;
  BlockColumn squares = BlockColumn::Zero();
  for (BusIndex bus = 0; bus < buses.size(); ++bus) {
    changes.col(buses[bus].zone) -= buses[bus].change_mw * block.col(bus);
    magnitudes.col(buses[bus].zone) += buses[bus].magnitude_mw * block.col(bus).abs();
    squares += buses[bus].squares * block.col(bus).square();
  }
  for (Eigen::Index index = 0; index < std::ssize(rows); ++index) {
    const std::uint32_t row = rows[index];
    const auto change = changes.row(index).transpose();
    feeder_norms_[row] = feeder_drift_ratio * std::sqrt(squares[index]);
    // A shed can remove all of a zone's effects of one sign.
    max_margins_[row] = compute_max_change(
        (zone_changes_.col(row) + change / 2).abs() + magnitudes.row(index).transpose() / 2,
        feeder_norms_[row]);
    zone_changes_.col(row) += change;
    intact_margins_[row] = compute_max_change(zone_changes_.col(row), feeder_norms_[row]);
  }
}

float DriftExposure::compute_margin(const RowSum& sum, std::span<const ShedLoad> shed,
                                    float unit_effect) const {
  thread_local Eigen::ArrayXf scratch;
  Eigen::ArrayXf& changes = scratch;
  changes.resize(dispatch_drifts_.size());
  run_vectorized([=, weights = sum.weights, values = changes.data(), count = changes.size(),
                  dispatch = dispatch_drifts_.data(), first = &zone_changes_(0, sum.rows[0]),
                  second = &zone_changes_(0, sum.rows[1]), third = &zone_changes_(0, sum.rows[2]),
                  fourth = &zone_changes_(0, sum.rows[3])] {
#pragma omp simd
    for (Eigen::Index zone = 0; zone < count; ++zone) {
      values[zone] = unit_effect * dispatch[zone] + weights[0] * first[zone] +
                     weights[1] * second[zone] + weights[2] * third[zone] +
                     weights[3] * fourth[zone];
    }
  });
  if (!shed.empty()) {
    std::array<const float*, RowSum::max_size> effects{};
    std::ranges::transform(sum.rows, effects.begin(),
                           [&](std::uint32_t row) { return sensitivities_.get_row(row).data(); });
    for (auto load = shed.begin(); load != shed.end();) {
      const ZoneId zone = load->zone;
      float effect = 0;
      for (; load != shed.end() && load->zone == zone; ++load) {
        effect += load->load_mw *
                  (sum.weights[0] * effects[0][load->bus] + sum.weights[1] * effects[1][load->bus] +
                   sum.weights[2] * effects[2][load->bus] + sum.weights[3] * effects[3][load->bus]);
      }
      changes[zone] += zone_drifts_[zone] * effect;
    }
  }
  float feeder_norm = 0;
  for (std::size_t index = 0; index < RowSum::max_size; ++index) {
    feeder_norm += std::abs(sum.weights[index]) * feeder_norms_[sum.rows[index]];
  }
  return compute_max_change(changes, feeder_norm);
}

void DriftExposure::scale_row(std::uint32_t row, float factor) {
  zone_changes_.col(row) *= factor;
  for (FlowVector* const values : {&feeder_norms_, &intact_margins_, &max_margins_}) {
    (*values)[row] *= factor;
  }
}

}  // namespace ras

#include "benchmarks/arming/live_grid.hpp"

#include "grid/measurement_points.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

constexpr Duration sample_period = 100ms;
/// Half-widths of uniform noise, as in sim/equipment/measurement_block.cpp.
constexpr float relative_power_noise = 0.001F;
constexpr float absolute_noise = 0.001F;

}  // namespace

LiveGrid::LiveGrid(const GridModel& model, std::uint32_t seed, double untrusted_percent,
                   TimePoint start)
    : model_(model),
      grid_(model, {.seed = seed}, start),
      telemetry_(model),
      drift_meter_(model),
      substation_points_(list_substation_points(model)),
      random_(seed),
      untrusted_percent_(untrusted_percent) {}

void LiveGrid::advance_to(TimePoint time) {
  while (grid_.get_time() < time) {
    grid_.advance_to(std::min(time, grid_.get_time() + sample_period));
    publish_samples();
  }
}

void LiveGrid::publish_samples() {
  const TimePoint now = grid_.get_time();
  std::uniform_real_distribution<float> distribution(-1, 1);
  for (SubstationId substation = 0; substation < substation_points_.size(); ++substation) {
    telemetry_.set_health(substation, SubstationHealth::healthy);
    for (const PointId point : substation_points_[substation]) {
      PointSample sample = grid_.measure_point(point);
      const float power_mw = point.kind == PointKind::frequency ? 0 : std::abs(sample.value);
      if (sample.is_closed) {
        sample.value += distribution(random_) * (absolute_noise + relative_power_noise * power_mw);
      }
      telemetry_.add_sample(sample, now);
    }
  }
  drift_meter_.sample_telemetry(telemetry_, now);
}

void LiveGrid::trip_elements(const std::vector<ContingencyId>& ids, const ArmingTable& table) {
  losses_.clear();
  tripped_at_ = grid_.get_time();
  for (const ContingencyId id : ids) {
    grid_.trip_element(id);
    losses_.push_back({.contingency = id});
  }
  losses_.back().targets = get_entry(table, ids);
  losses_.back().units = get_unit_entry(table.common, ids);
  for (const FeederId feeder : losses_.back().targets) {
    grid_.set_feeder_closed(feeder, false);
  }
  for (const UnitId unit : losses_.back().units) {
    grid_.trip_unit(unit);
  }
}

void LiveGrid::restore_elements() {
  for (const UnitId unit : std::set(grid_.get_tripped_units())) {
    grid_.restore_unit(unit);
  }
  for (ContingencyId id = 0; id < model_.contingencies.size(); ++id) {
    grid_.restore_element(id);
  }
}

void LiveGrid::close_feeders() {
  for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
    grid_.set_feeder_closed(feeder, true);
  }
}

GridSnapshot LiveGrid::take_snapshot(std::span<const float> earlier_drifts) {
  GridSnapshot snapshot = telemetry_.take_snapshot(grid_.get_time());
  snapshot.zone_drifts = drift_meter_.compute_zone_drifts(earlier_drifts);
  for (PointState& feeder : snapshot.feeders) {
    feeder.is_trusted &= !std::bernoulli_distribution(untrusted_percent_ / 100)(random_);
  }
  if (snapshot.time - tripped_at_ < timing::settling_time) {
    for (const UnsettledLoss& loss : losses_) {
      apply_loss(model_, loss, snapshot);
    }
  }
  for (ContingencyId id = 0; id < model_.contingencies.size(); ++id) {
    if (!grid_.is_element_in_service(id)) {
      snapshot.returning_contingencies.push_back(id);
    }
  }
  return snapshot;
}

}  // namespace ras

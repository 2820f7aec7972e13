#include "arming/estimation/reclose_estimator.hpp"

#include <algorithm>

#include "arming/estimation/screening_parameters.hpp"

namespace ras {
namespace {

bool is_measured(const PointState& feeder) {
  return feeder.is_closed && feeder.is_trusted && feeder.mw != 0;
}

/// Moves the supplies that are below their earlier output towards it, by at most max_mw in all.
/// Returns that total.
double raise_lowered_supplies(std::span<const PointState> earlier, double max_mw,
                              std::span<PointState> present) {
  const auto get_gap_mw = [&](std::size_t index) {
    return present[index].is_closed ? std::max(0.0F, earlier[index].mw - present[index].mw) : 0;
  };
  double total_gap_mw = 0;
  for (std::size_t index = 0; index < earlier.size(); ++index) {
    total_gap_mw += get_gap_mw(index);
  }
  const double raised_mw = std::clamp(max_mw, 0.0, total_gap_mw);
  for (std::size_t index = 0; index < earlier.size() && raised_mw > 0; ++index) {
    present[index].mw += static_cast<float>(get_gap_mw(index) * raised_mw / total_gap_mw);
  }
  return raised_mw;
}

}  // namespace

void dispatch_load(const GridModel& model, double load_mw, GridSnapshot& snapshot) {
  std::vector<PointState>& generators = snapshot.generators;
  double total_participation = 0;
  for (std::size_t index = 0; index < generators.size(); ++index) {
    total_participation += generators[index].is_closed ? model.generators[index].participation : 0;
  }
  for (std::size_t index = 0; index < generators.size() && total_participation > 0; ++index) {
    if (generators[index].is_closed) {
      generators[index].mw +=
          static_cast<float>(load_mw * model.generators[index].participation / total_participation);
    }
  }
  for (PointState& branch : snapshot.branches) {
    branch.is_trusted = false;
  }
}

RecloseEstimator::RecloseEstimator(const GridModel& model) {
  adopt_model(model);
}

void RecloseEstimator::adopt_model(const GridModel& successor) {
  model_ = &successor;
  reference_mw_.resize(successor.feeders.size());
  is_reference_measured_.resize(reference_mw_.size());
  for (FeederId feeder = 0; feeder < reference_mw_.size(); ++feeder) {
    if (reference_mw_[feeder] == 0) {
      reference_mw_[feeder] = successor.feeders[feeder].load_mw;
    }
  }
}

double RecloseEstimator::compute_load_level(const GridSnapshot& snapshot) const {
  double measured_mw = 0;
  double reference_mw = 0;
  for (FeederId feeder = 0; feeder < reference_mw_.size(); ++feeder) {
    if (is_measured(snapshot.feeders[feeder]) && reference_mw_[feeder] > 0) {
      measured_mw += snapshot.feeders[feeder].mw;
      reference_mw += reference_mw_[feeder];
    }
  }
  return measured_mw > 0 ? measured_mw / reference_mw : 1;
}

void RecloseEstimator::record_loads(const GridSnapshot& snapshot) {
  const double level = compute_load_level(snapshot);
  const auto closed_count = std::ranges::count(snapshot.feeders, true, &PointState::is_closed) +
                            std::ranges::count(snapshot.generators, true, &PointState::is_closed);
  // A controller that starts after a loss knows only the model's dispatch.
  if (intact_.generators.empty()) {
    intact_ = {snapshot.time,
               std::ranges::count(model_->feeders, false, &Feeder::is_retired) +
                   std::ranges::count(model_->generators, true, &Generator::is_in_service),
               make_nominal_snapshot(*model_, level).generators};
  }
  if (closed_count >= intact_.closed_count ||
      std::chrono::abs(snapshot.time - intact_.time) > ScreeningParameters::max_dispatch_age) {
    intact_ = {snapshot.time, closed_count, snapshot.generators};
  }
  for (FeederId feeder = 0; feeder < reference_mw_.size(); ++feeder) {
    const PointState& state = snapshot.feeders[feeder];
    if (is_measured(state) ||
        (!state.is_closed && state.max_mw > 0 && !is_reference_measured_[feeder])) {
      reference_mw_[feeder] = (state.is_closed ? state.mw : state.max_mw) / level;
      is_reference_measured_[feeder] = true;
    }
  }
}

std::vector<double> RecloseEstimator::estimate_loads_mw(const GridSnapshot& snapshot) const {
  const double level = compute_load_level(snapshot);
  std::vector<double> loads_mw = reference_mw_;
  for (double& load_mw : loads_mw) {
    load_mw *= level;
  }
  return loads_mw;
}

void RecloseEstimator::apply_reclose(std::span<const FeederId> feeders,
                                     GridSnapshot& snapshot) const {
  if (feeders.empty()) {
    return;
  }
  const std::vector<double> loads_mw = estimate_loads_mw(snapshot);
  double added_mw = 0;
  for (const FeederId feeder : feeders) {
    if (PointState& state = snapshot.feeders[feeder]; !state.is_closed) {
      state = {static_cast<float>(loads_mw[feeder])};
      added_mw += state.mw;
    }
  }
  added_mw -= raise_lowered_supplies(intact_.generators, added_mw, snapshot.generators);
  dispatch_load(*model_, added_mw, snapshot);
}

}  // namespace ras

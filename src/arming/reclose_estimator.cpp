#include "arming/reclose_estimator.hpp"

namespace ras {
namespace {

bool is_measured(const PointState& feeder) {
  return feeder.is_closed && feeder.is_trusted && feeder.mw != 0;
}

void dispatch_load(const GridModel& model, double load_mw, std::vector<PointState>& generators) {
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
}

}  // namespace

RecloseEstimator::RecloseEstimator(const GridModel& model) : model_(model) {
  for (const Feeder& feeder : model.feeders) {
    reference_mw_.push_back(feeder.load_mw);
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
  for (FeederId feeder = 0; feeder < reference_mw_.size(); ++feeder) {
    if (is_measured(snapshot.feeders[feeder])) {
      reference_mw_[feeder] = snapshot.feeders[feeder].mw / level;
    }
  }
}

void RecloseEstimator::apply_reclose(std::span<const FeederId> feeders,
                                     GridSnapshot& snapshot) const {
  if (feeders.empty()) {
    return;
  }
  const double level = compute_load_level(snapshot);
  double added_mw = 0;
  for (const FeederId feeder : feeders) {
    if (PointState& state = snapshot.feeders[feeder]; !state.is_closed) {
      state = {static_cast<float>(level * reference_mw_[feeder])};
      added_mw += state.mw;
    }
  }
  dispatch_load(model_, added_mw, snapshot.generators);
  // The measured flows belong to the state before the reclose.
  for (PointState& branch : snapshot.branches) {
    branch.is_trusted = false;
  }
}

}  // namespace ras

#include "sim/equipment/loss_recorder.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/time_units.hpp"
#include "sim/equipment/outcome_recorder.hpp"

namespace ras::sim {
namespace {

/// The line is written once the detectors, one of which shares this core, have sent the event.
constexpr Duration record_delay = 15ms;

/// Stores the time, unless another site has stored one for the same trip.
void store_first_time(std::atomic<TimePoint>& shared, TimePoint tripped_at, TimePoint now) {
  if (TimePoint stored = shared; stored < tripped_at) {
    shared.compare_exchange_strong(stored, now);
  }
}

}  // namespace

TimePoint LossRecorder::observe_panel(const RelayPanel& panel, const ElementCondition& condition,
                                      TimePoint now) {
  if (now >= condition.trips_at &&
      std::exchange(tripped_at_, condition.trips_at) != condition.trips_at) {
    if (const auto power_mw = panel.find_lost_power_mw(tripped_at_)) {
      loss_ = Loss{{panel.get_contingency(), element_->trip_count},
                   *power_mw,
                   list_seeing_sites(element_->terminals, condition.mode),
                   now + record_delay,
                   condition.run_down_time};
    }
  }
  if (!loss_) {
    return no_deadline;
  }
  const RelayPanel::Progress progress = panel.get_progress();
  if (progress != RelayPanel::Progress::none) {
    store_first_time(element_->detected_at, tripped_at_, now);
  }
  if (progress == RelayPanel::Progress::voted) {
    store_first_time(element_->voted_at, tripped_at_, now);
  }
  return loss_->due_at;
}

void LossRecorder::record_loss(RecordFile& detections, TimePoint now) {
  if (!loss_ || now < loss_->due_at) {
    return;
  }
  if ((loss_->sites.empty() || std::ranges::count(loss_->sites, site_) > 0) &&
      element_->recorded_trip_at.exchange(tripped_at_) != tripped_at_) {
    const TimePoint detected_at = std::max(tripped_at_, element_->detected_at.load());
    nlohmann::json record = {
        {"time_us", to_microseconds(detected_at)},
        {"event_id", to_string(loss_->id)},
        {"contingency", loss_->id.contingency},
        {"power_mw", loss_->power_mw},
        {"vote_time_us", to_microseconds(std::max(detected_at, element_->voted_at.load()))},
        {"detector_sites", loss_->sites}};
    if (loss_->run_down_time > 0s) {
      record["run_down"] = describe_run_down(tripped_at_, loss_->run_down_time, loss_->power_mw);
    }
    detections.add_record(record);
  }
  loss_.reset();
}

}  // namespace ras::sim

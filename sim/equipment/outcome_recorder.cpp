#include "sim/equipment/outcome_recorder.hpp"

#include <nlohmann/json.hpp>

#include "base/time_units.hpp"

namespace ras::sim {
namespace {

/// Every breaker that was commanded on time has moved by this long after the loss.
constexpr Duration shed_time = 200ms;
/// An episode ends when no loss has come for this long, which leaves time for a make-up.
constexpr Duration quiet_time = 3s;

}  // namespace

void OutcomeRecorder::add_loss(const std::string& event_id, TimePoint time,
                               Duration run_down_time) {
  if (!episode_) {
    episode_ = Episode{.started_at = time};
    grid_.reset_min_frequency();
  }
  episode_->event_ids.push_back(event_id);
  episode_->last_loss_at = time;
  if (run_down_time > 0s) {
    episode_->run_down_ids.push_back(event_id);
  }
  episode_->ends_at = std::max(episode_->ends_at, time + run_down_time + quiet_time);
  episode_->is_interrupted = false;
}

void OutcomeRecorder::add_return(TimePoint time, Duration ramp_time) {
  if (episode_ && !episode_->is_interrupted) {
    episode_->ends_at = std::max(episode_->ends_at, time + ramp_time + quiet_time);
  }
}

void OutcomeRecorder::add_feeder_opening(FeederId feeder) {
  if (episode_) {
    episode_->shed_mw += grid_.get_feeder_load_mw(feeder);
  }
}

void OutcomeRecorder::interrupt_episode(TimePoint time) {
  // The nadir that is predicted for a partial shed would be one that never occurs.
  if (episode_) {
    episode_->ends_at = episode_->last_loss_at + shed_time;
    episode_->is_interrupted = true;
    close_episode(time);
  }
}

bool OutcomeRecorder::is_overfrequency_pending() const {
  const double limit_hz = model_.frequency.nominal_hz + get_max_rise_hz(model_.frequency);
  return episode_ && grid_.get_max_frequency_hz() <= limit_hz &&
         grid_.predict_max_frequency_hz() > limit_hz;
}

nlohmann::json OutcomeRecorder::list_overloads() const {
  nlohmann::json overloads = nlohmann::json::array();
  for (std::size_t branch = 0; branch < model_.branches.size(); ++branch) {
    const double rating_mw = model_.branches[branch].emergency_rating_mw;
    if (const double flow_mw = std::abs(grid_.get_flows().branch_flow_mw[branch]);
        rating_mw > 0 && flow_mw > rating_mw) {
      overloads.push_back({{"branch", branch}, {"flow_mw", flow_mw}});
    }
  }
  return overloads;
}

void OutcomeRecorder::close_episode(TimePoint time) {
  if (!episode_ || time < episode_->ends_at ||
      (time != TimePoint::max() && !episode_->is_interrupted && is_overfrequency_pending())) {
    return;
  }
  nlohmann::json record = {
      {"event_ids", episode_->event_ids},
      {"run_down_event_ids", episode_->run_down_ids},
      {"start_time_us", to_microseconds(episode_->started_at)},
      {"end_time_us", to_microseconds(episode_->ends_at)},
      {"min_frequency_hz",
       std::min(grid_.get_min_frequency_hz(), grid_.predict_min_frequency_hz())},
      {"max_frequency_hz",
       std::max(grid_.get_max_frequency_hz(), grid_.predict_max_frequency_hz())},
      {"max_loading_percent", grid_.get_max_loading_percent()},
      {"max_loading_without_shed_percent", grid_.compute_max_loading_without_shed_percent()},
      {"overloads", list_overloads()},
      {"shed_mw", episode_->shed_mw}};
  for (const OtherIsland& island : grid_.list_other_islands(/*includes_prediction=*/true)) {
    if (!island.was_down) {
      record["islands"].push_back({{"first_bus", island.first_bus},
                                   {"is_new", island.is_new},
                                   {"is_energized", island.is_energized},
                                   {"min_frequency_hz", island.min_frequency_hz},
                                   {"max_frequency_hz", island.max_frequency_hz}});
    }
  }
  write_episode_(record);
  episode_.reset();
}

nlohmann::json OutcomeRecorder::make_sample(TimePoint time) const {
  nlohmann::json sample = {{"time_us", to_microseconds(time)},
                           {"frequency_hz", grid_.get_frequency_hz()},
                           {"max_loading_percent", grid_.get_max_loading_percent()}};
  for (const OtherIsland& island : grid_.list_other_islands()) {
    if (island.is_energized) {
      sample["islands"].push_back(
          {{"substations", island.substations}, {"frequency_hz", island.frequency_hz}});
    }
  }
  return sample;
}

nlohmann::json describe_run_down(TimePoint started_at, Duration duration, double power_mw) {
  return {{"start_us", to_microseconds(started_at)},
          {"duration_us", duration.count()},
          {"power_mw", power_mw}};
}

nlohmann::json describe_command(const BreakerCommand& command, TimePoint received_at) {
  const bool is_trip = command.action == BreakerAction::trip;
  nlohmann::json record = {
      {"time_us", to_microseconds(received_at)},
      {command.actuator.is_feeder() ? "feeder" : "actuator", command.actuator.index},
      {"command", is_trip ? "trip" : "close"}};
  if (is_trip) {
    record["event_id"] = command.event ? nlohmann::json(to_string(*command.event)) : nullptr;
    record["version"] = command.version;
    record["cause"] = to_string(command.cause);
  }
  return record;
}

}  // namespace ras::sim

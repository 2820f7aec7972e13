#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "sim/physics/grid_simulation.hpp"

namespace ras::sim {

/// Groups the losses of a simulated grid into episodes, and makes the lines of physics.jsonl and
/// frequency.jsonl. Tell it of each change just before the grid.
class OutcomeRecorder {
 public:
  OutcomeRecorder(const GridModel& model, GridSimulation& grid,
                  std::function<void(const nlohmann::json&)> write_episode)
      : model_(model), grid_(grid), write_episode_(std::move(write_episode)) {}

  /// time is the start of a run-down.
  void add_loss(const std::string& event_id, TimePoint time, Duration run_down_time = {});
  /// For GridSimulation::return_supply. It prolongs an episode that is open.
  void add_return(TimePoint time, Duration ramp_time);
  void add_feeder_opening(FeederId feeder);
  /// For a change that is not the episode's own: a load step, or the return of an element.
  void interrupt_episode(TimePoint time);
  /// Whether the frequency is predicted to exceed its limit, and has not yet. A reclose can prevent
  /// that, so the episode then stays open unless it is interrupted.
  bool is_overfrequency_pending() const;
  /// Writes the episode if it has ended by the time.
  void close_episode(TimePoint time = TimePoint::max());
  nlohmann::json make_sample(TimePoint time) const;

 private:
  struct Episode {
    std::vector<std::string> event_ids;
    std::vector<std::string> run_down_ids;
    double shed_mw = 0;
    TimePoint started_at{};
    TimePoint last_loss_at{};
    TimePoint ends_at{};
    bool is_interrupted = false;
  };

  nlohmann::json list_overloads() const;

  const GridModel& model_;
  GridSimulation& grid_;
  std::function<void(const nlohmann::json&)> write_episode_;
  std::optional<Episode> episode_;
};

/// The members of a line of breakers.jsonl that are copied from the command.
nlohmann::json describe_command(const BreakerCommand& command, TimePoint received_at);

/// The member run_down of a line of detections.jsonl.
nlohmann::json describe_run_down(TimePoint started_at, Duration duration, double power_mw);

}  // namespace ras::sim

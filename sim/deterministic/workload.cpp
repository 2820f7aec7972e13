#include "sim/deterministic/workload.hpp"

#include "protocol/timing.hpp"
#include "sim/deterministic/controller_process.hpp"
#include "sim/deterministic/fault_injector.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr std::size_t burst_count = 16;
constexpr Duration restoration_timeout = 6s;
/// The final power loss must not interrupt the last burst's make-up.
constexpr Duration final_makeup_time = 2s;
constexpr Duration final_recovery_timeout = 20s;
/// For the field nodes' repeats of their confirmations, which are 2 s apart and can be lost.
constexpr Duration final_confirmation_time = 7s;

class Workload {
 public:
  Workload(World& world, FaultMix mix)
      : world_(world), random_(world.random), faults_(world, mix) {}

  void run() {
    run_for(2500ms);
    faults_.start();
    for (std::size_t burst = 0; burst < burst_count; ++burst) {
      run_burst();
      if (random_.draw_chance(0.9)) {
        restore_grid();
      }
    }
    run_for(final_makeup_time);
    faults_.stop();
    record_final_histories();
  }

 private:
  void run_for(Duration duration) { world_.scheduler.run_until(world_.get_time() + duration); }

  ControllerProcess& select_controller() {
    return get_controller_process(world_, random_.draw_index(world_.layout.controller_count));
  }

  /// Makes consecutive versions share few feeders, so that a mixed episode sheds far too much.
  void reverse_priorities() {
    ControllerProcess& process = select_controller();
    if (process.is_active()) {
      const SettingsRevision& current =
          *process.get_controller()->get_state().get_history().settings.back();
      Settings settings = current.settings;
      std::ranges::reverse(settings.zone_priorities);
      world_.log("the operator reverses the priorities");
      process.submit_command(ChangeSettings{current.revision, std::move(settings)});
    }
  }

  TimePoint draw_burst_start() {
    const TimePoint earliest = world_.get_time() + 200ms;
    const TimePoint switch_at =
        earliest - earliest.time_since_epoch() % timing::table_period + timing::table_period;
    switch (random_.draw_index(5)) {
      case 0:
        return switch_at + random_.draw_duration(-40ms, 5ms);
      case 1:
        return switch_at + random_.draw_duration(-200ms, 200ms);
      case 2:  // The next snapshot, commit and push.
        return switch_at + timing::table_period - timing::snapshot_lead +
               random_.draw_duration(-50ms, 500ms);
      case 3:
        return switch_at + random_.draw_duration(0ms, 500ms);
      default:
        return earliest + random_.draw_duration(0ms, 3s);
    }
  }

  std::vector<PlannedEvent> draw_burst() {
    std::vector<PlannedEvent> burst(random_.draw_one_of<std::size_t>({1, 1, 2, 2, 3, 3, 5}));
    const auto max_gap = random_.draw_one_of<Duration>({10ms, 40ms, 40ms, 100ms, 100ms, 2500ms});
    TimePoint time = draw_burst_start();
    for (PlannedEvent& event : burst) {
      event = {time, random_.draw_index(world_.model.contingencies.size())};
      time += random_.draw_duration(0ms, max_gap);
    }
    return burst;
  }

  void run_burst() {
    run_for(faults_.get_idle_time());
    if (random_.draw_chance(0.2)) {
      reverse_priorities();
      run_for(random_.draw_one_of({0s, 2s}));
    }
    if (random_.draw_chance(0.1)) {
      run_for(random_.draw_duration(0s, 2s));
      world_.plant.step_load();
    }
    const std::vector<PlannedEvent> burst = draw_burst();
    faults_.inject_around(burst);
    for (const PlannedEvent& event : burst) {
      world_.scheduler.run_until(event.time);
      world_.plant.trip_element(event.contingency);
    }
    run_for(200ms);
  }

  void restore_grid() {
    run_for(random_.draw_chance(0.8) ? 0s : random_.draw_duration(0s, 3s));
    world_.plant.restore_elements();
    const TimePoint timeout_at = world_.get_time() + restoration_timeout;
    // The first requests come while the episode is open, and must be refused.
    for (int poll = 0;
         world_.plant.get_state().open_feeders.any() && world_.get_time() < timeout_at; ++poll) {
      if (poll % 3 == 0) {
        select_controller().submit_command(RestoreFeeders{});
      }
      run_for(100ms);
    }
  }

  void record_final_histories() {
    for (std::uint32_t index = 0; index < world_.layout.controller_count; ++index) {
      get_controller_process(world_, index).kill();
      get_controller_process(world_, index).start();
    }
    // Items that are acknowledged from now on may still be on their way to a follower.
    const std::set<HistoryItem> acknowledged_items = world_.trace.acknowledged_items;
    const TimePoint timeout_at = world_.get_time() + final_recovery_timeout;
    for (std::uint32_t index = 0; index < world_.layout.controller_count; ++index) {
      const Controller& controller = *get_controller_process(world_, index).get_controller();
      while (!controller.get_consensus_status().is_caught_up && world_.get_time() < timeout_at) {
        run_for(100ms);
      }
      world_.trace.final_histories.push_back(list_history_items(controller));
    }
    run_for(final_confirmation_time);
    world_.trace.settled_history =
        list_history_items(*get_controller_process(world_, 0).get_controller());
    world_.trace.acknowledged_items = acknowledged_items;
  }

  static std::optional<std::set<HistoryItem>> list_history_items(const Controller& controller) {
    if (!controller.get_consensus_status().is_caught_up) {
      return std::nullopt;
    }
    std::set<HistoryItem> items;
    for (const EventPointer& event : controller.get_state().get_history().events) {
      items.emplace(event->record.id, std::nullopt);
      for (const StoredTrip& stored : event->trips) {
        if (stored.trip.outcome == TripOutcome::tripped) {
          items.emplace(event->record.id, stored.trip.feeder);
        }
      }
    }
    return items;
  }

  World& world_;
  Random& random_;
  FaultInjector faults_;
};

}  // namespace

void run_workload(World& world, FaultMix mix) {
  Workload(world, mix).run();
}

}  // namespace ras::sim::deterministic

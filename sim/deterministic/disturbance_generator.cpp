#include "sim/deterministic/disturbance_generator.hpp"

#include "base/time_units.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr int disturbance_count = 10;
/// After a group's last change, for the frequency to reach its extreme.
constexpr Duration response_time = 8s;
/// After the grid is restored, for a table to be computed for it.
constexpr Duration table_update_time = 5s;

class DisturbanceGenerator {
 public:
  DisturbanceGenerator(Random& random, const GridModel& grid, StepList& steps)
      : random_(random), grid_(grid), steps_(steps) {
    for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
      if (grid.contingencies[id].kind != ContingencyKind::line) {
        supplies_.push_back(id);
      }
    }
  }

  Duration add_groups() {
    add_meter_settings();
    using Self = DisturbanceGenerator;
    for (int group = 0; group < disturbance_count; ++group) {
      now_ += table_update_time + random_.draw_duration(0s, 2s);
      (this->*random_.draw_one_of({&Self::add_run_down, &Self::add_run_down,
                                   &Self::add_brief_outage, &Self::add_brief_outage,
                                   &Self::add_oscillation, &Self::add_phase_jump, &Self::add_fault,
                                   &Self::add_loss}))();
      now_ += response_time;
      steps_.add_step(now_, "close_by_hand");
    }
    return now_;
  }

 private:
  // Each draw is a statement of its own, since the order of a call's arguments is unspecified.

  void add_meter_settings() {
    std::string keys =
        fmt::format("frequency_filter_ms = {}", random_.draw_one_of({0, 50, 100, 200, 500}));
    keys += fmt::format(", power_filter_ms = {}", random_.draw_one_of({0, 0, 100, 300, 1000}));
    keys += fmt::format(", frequency_noise_hz = {}", random_.draw_one_of({0.0, 0.002, 0.01, 0.03}));
    keys += fmt::format(", power_noise_percent = {}", random_.draw_one_of({0.0, 0.2, 1.0}));
    steps_.add_step(0s, "set_meters", keys);
  }

  /// A generated grid lists its largest supplies first.
  std::string draw_supply() {
    const std::size_t choice_count = random_.draw_chance(0.6) ? 2 : supplies_.size();
    return fmt::format("contingencies = [{}]",
                       supplies_[random_.draw_index(std::min(choice_count, supplies_.size()))]);
  }

  void add_return(const std::string& supply) {
    steps_.add_step(now_, "return_supply",
                    fmt::format("{}, ramp_s = {}", supply, random_.draw_one_of({0.0, 0.2, 2.0})));
  }

  void add_run_down() {
    const std::string supply = draw_supply();
    const Duration duration = random_.draw_log_duration(500ms, 60s);
    steps_.add_step(now_, "run_down",
                    fmt::format("{}, duration_s = {}", supply, to_seconds(duration)));
    const bool is_reversed = random_.draw_chance(0.2);
    now_ += is_reversed ? random_.draw_duration(100ms, duration) : duration;
    if (is_reversed) {
      add_return(supply);
    }
  }

  /// A converter that blocks, restarts, and may block again.
  void add_brief_outage() {
    const std::string supply = draw_supply();
    const std::string trip_keys = supply + R"(, mode = "blocked")";
    steps_.add_step(now_, "trip", trip_keys);
    now_ += random_.draw_log_duration(300ms, 6s);
    add_return(supply);
    if (random_.draw_chance(0.4)) {
      now_ += random_.draw_duration(500ms, 3s);
      steps_.add_step(now_, "trip", trip_keys);
    }
  }

  void add_oscillation() {
    std::string keys = fmt::format("amplitude_hz = {}", random_.draw_one_of({0.05, 0.1, 0.2, 0.5}));
    keys += fmt::format(", period_s = {}", to_seconds(random_.draw_log_duration(500ms, 5s)));
    keys += fmt::format(", power_percent = {}", random_.draw_one_of({2, 10, 20}));
    steps_.add_step(now_, "oscillate",
                    fmt::format("{}, duration_s = {}", keys, to_seconds(response_time)));
  }

  void add_phase_jump() {
    std::string keys =
        fmt::format("degrees = {}", random_.draw_one_of({-60, -30, -20, -10, 10, 30}));
    keys += fmt::format(", window_ms = {}", random_.draw_one_of({40, 100, 200}));
    if (random_.draw_chance(0.5)) {
      keys += fmt::format(", zone = {}", random_.draw_index(grid_.zones.size()));
    }
    steps_.add_step(now_, "phase_jump", keys);
  }

  void add_loss() {
    steps_.add_step(
        now_, "trip",
        random_.draw_chance(0.5)
            ? draw_supply()
            : fmt::format("contingencies = [{}]", random_.draw_index(grid_.contingencies.size())));
  }

  /// A short circuit shifts the angles, and its clearing starts a swing.
  void add_fault() {
    add_phase_jump();
    add_loss();
    add_oscillation();
  }

  Random& random_;
  const GridModel& grid_;
  StepList& steps_;
  std::vector<ContingencyId> supplies_;
  Duration now_{};
};

}  // namespace

Duration add_disturbances(Random& random, const GridModel& grid, StepList& steps) {
  return DisturbanceGenerator(random, grid, steps).add_groups();
}

}  // namespace ras::sim::deterministic

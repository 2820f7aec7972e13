#include "sim/deterministic/scenario_generator.hpp"

#include <numeric>

#include "base/time_units.hpp"
#include "grid/power_flow.hpp"
#include "grid/trippable_units.hpp"
#include "sim/deterministic/disturbance_generator.hpp"
#include "sim/deterministic/fault_generator.hpp"
#include "sim/deterministic/split_generator.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/relays/element_condition.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr int group_count = 16;
/// Of the overload mix. Its 100 losses need a grid of this size, on which a run has fewer groups.
constexpr GridSize storm_grid_size{120, 6, 600, 120};
constexpr std::size_t max_storm_size = 100;
constexpr int storm_group_count = 3;
/// In virtual time, the default table switches are at the multiples of this scenario time.
constexpr Duration switch_period = 2s;
/// A relay sees a new loss only once its element has carried power again.
constexpr Duration min_time_in_service = 1200ms;

/// One of each kind.
constexpr std::uint32_t export_plant_count = 3;
constexpr std::size_t plant_contingency_count = 12;

class LossGenerator {
 public:
  LossGenerator(Random& random, const GridModel& grid, FaultGenerator& faults, StepList& steps)
      : random_(random), grid_(grid), faults_(faults), steps_(steps) {
    return_elements();
  }

  /// Returns the time at which the last group has ended.
  Duration add_groups(bool has_large_storms) {
    for (int group = 0; group < (has_large_storms ? storm_group_count : group_count); ++group) {
      add_change();
      const std::vector<PlannedLoss> losses = has_large_storms ? draw_large_storm() : draw_losses();
      for (const PlannedLoss& loss : losses) {
        add_loss(loss);
      }
      faults_.add_faults_around(losses);
      add_restoration();
    }
    return now_;
  }

 private:
  void return_elements() {
    in_service_.resize(grid_.contingencies.size());
    std::iota(in_service_.begin(), in_service_.end(), 0);
  }

  /// Only one relay of an element ever fails, so it needs no heal.
  void add_loss(const PlannedLoss& loss) {
    const std::string element = fmt::format("contingencies = [{}]", loss.contingency);
    if (random_.draw_chance(0.5)) {
      const Duration lead = random_.draw_duration(0s, random_.draw_one_of<Duration>({5ms, 1s, 6s}));
      steps_.add_step(std::max(loss.time - lead, Duration{}), "fail_relay",
                      fmt::format(R"({}, relay = {}, kind = "{}")", element,
                                  (failing_relay_offset_ + loss.contingency) % relays_per_element,
                                  random_.draw_one_of({"false_trip", "stuck", "silent",
                                                       "counter_reset", "wrong_clock"})));
    }
    steps_.add_step(loss.time, "trip",
                    fmt::format(R"({}, mode = "{}")", element,
                                random_.draw_one_of({"both_ends", "from_end", "to_end", "blocked",
                                                     "failed_reclose"})));
    if (random_.draw_chance(0.2)) {
      steps_.add_step(loss.time + random_.draw_duration(600ms, 1800ms), "test_breaker", element);
    }
  }

  void add_change() {
    // Consecutive versions then share few feeders, so that a mixed episode sheds far too much.
    if (random_.draw_chance(0.2)) {
      steps_.add_step(now_, "set_settings", R"(zone_priorities = "reverse")");
      now_ += random_.draw_one_of({0s, 2s});
    }
    if (random_.draw_chance(0.1)) {
      now_ += random_.draw_duration(0s, 2s);
      is_load_light_ = !is_load_light_;
      steps_.add_step(now_, "step_load", is_load_light_ ? "percent = -8" : "percent = 8.69");
    }
  }

  Duration draw_start_time() {
    const Duration switch_at = now_ + 200ms - (now_ + 200ms) % switch_period + switch_period;
    switch (random_.draw_index(5)) {
      case 0:
        return switch_at + random_.draw_duration(-40ms, 5ms);
      case 1:
        return switch_at + random_.draw_duration(-200ms, 200ms);
      case 2:  // The next snapshot, commit and push.
        return switch_at + random_.draw_duration(400ms, 1100ms);
      default:
        return now_ + random_.draw_duration(0ms, 2s);
    }
  }

  std::vector<PlannedLoss> draw_losses() {
    constexpr std::size_t storm_size = 12;
    const auto count =
        random_.draw_one_of<std::size_t>({1, 1, 1, 1, 2, 2, 2, 3, 3, 3, 6, storm_size});
    const auto max_gap = count <= 3
                             ? random_.draw_one_of<Duration>({10ms, 40ms, 100ms, 100ms, 2500ms})
                             : random_.draw_one_of<Duration>({40ms, 200ms, 900ms, 900ms, 4s});
    std::vector<PlannedLoss> losses(std::min(count, (in_service_.size() + 1) / 2));
    Duration time = draw_start_time();
    for (PlannedLoss& loss : losses) {
      // A generated grid lists its largest supplies first.
      const std::size_t choice_count = random_.draw_chance(0.15) ? 3 : in_service_.size();
      // It lists the export plants last.
      const bool prefers_plant = !grid_.trippable_units.empty() && random_.draw_chance(0.4);
      const auto element =
          prefers_plant
              ? in_service_.end() - 1 -
                    random_.draw_index(std::min(plant_contingency_count, in_service_.size()))
              : in_service_.begin() +
                    random_.draw_index(std::min(choice_count, in_service_.size()));
      loss = {time, *element};
      in_service_.erase(element);
      time += random_.draw_duration(0ms, max_gap);
    }
    now_ = losses.back().time;
    return losses;
  }

  /// Half of these storms take only lines.
  std::vector<PlannedLoss> draw_large_storm() {
    std::vector<ContingencyId> candidates = in_service_;
    if (random_.draw_chance(0.5)) {
      std::erase_if(candidates, [&](ContingencyId id) {
        return grid_.contingencies[id].kind != ContingencyKind::line;
      });
    }
    const auto count = random_.draw_one_of<std::size_t>({3, 15, 30, 60, max_storm_size});
    const auto max_gap = random_.draw_one_of<Duration>({2ms, 40ms, 40ms, 200ms});
    std::vector<PlannedLoss> losses(std::min(count, candidates.size()));
    now_ = draw_start_time();
    for (PlannedLoss& loss : losses) {
      now_ += random_.draw_duration(0ms, max_gap);
      loss = {now_, candidates[random_.draw_index(candidates.size())]};
      std::erase(candidates, loss.contingency);
      std::erase(in_service_, loss.contingency);
    }
    return losses;
  }

  void add_restoration() {
    now_ += random_.draw_chance(0.3) ? random_.draw_duration(700ms, 3s) : 3100ms;
    if (in_service_.size() + 3 >= grid_.contingencies.size() && random_.draw_chance(0.1)) {
      return;
    }
    const bool is_by_hand = random_.draw_chance(0.5);
    steps_.add_step(now_, is_by_hand ? "close_by_hand" : "restore");
    return_elements();
    // Most losses come when the scheme has had time to arm for the restored grid.
    const Duration rearming_time = is_by_hand ? 4s : 7s;
    now_ += random_.draw_chance(0.3) ? random_.draw_duration(min_time_in_service, rearming_time)
                                     : rearming_time;
  }

  Random& random_;
  const GridModel& grid_;
  FaultGenerator& faults_;
  StepList& steps_;
  Duration now_ = 1s;
  std::vector<ContingencyId> in_service_;
  bool is_load_light_ = false;
  std::uint32_t failing_relay_offset_ = random_.draw_index(relays_per_element);
};

}  // namespace

std::string generate_scenario(std::uint64_t seed, FaultMix mix, bool is_rated) {
  Random random(~seed);
  // With two zones, a split always halves the grid.
  const GridSize small_size = random.draw_chance(mix == FaultMix::split ? 0.5 : 0.95)
                                  ? GridSize{20, 2, 100, 10}
                                  : GridSize{60, 6, 300, 24};
  const bool has_large_storms = mix == FaultMix::overload && random.draw_chance(0.25);
  GridSize size = is_rated ? GridSize{} : has_large_storms ? storm_grid_size : small_size;
  size.export_plant_count = mix == FaultMix::units ? export_plant_count : 0;
  GridModel grid = generate_grid(size, seed);
  std::string unit_keys;
  if (mix == FaultMix::units) {
    // The three plants' lines trip 8.5% of the load in all.
    const double cap_share = random.draw_one_of({1.0, 1.0, 0.075, 0.06});
    const std::vector<double> loads_mw =
        get_nominal_loads(generate_grid(is_rated ? GridSize{} : small_size, seed));
    const double cap_mw = std::round(cap_share * std::reduce(loads_mw.begin(), loads_mw.end()));
    register_units({true, cap_mw}, grid);
    unit_keys =
        fmt::format("export_plants = {}\ntrippable_units = \"all\"\nmax_generation_trip_mw = {}\n",
                    export_plant_count, cap_mw);
    mix = random.draw_one_of({FaultMix::broad, FaultMix::focused});
  }
  const std::uint32_t controller_count = is_rated || random.draw_chance(0.5) ? 5 : 3;
  const int loss_percent = is_rated ? 1 : random.draw_one_of({0, 1, 1, 1, 5, 20});
  std::string tables = fmt::format(
      "[grid]\nsubstations = {}\nzones = {}\nfeeders = {}\ncontingencies = {}\n{}\n"
      "[system]\ncontrollers = {}\ntelemetry_per_s = {}\n\n[network]\nloss_percent = {}\n",
      size.substation_count, size.zone_count, size.feeder_count, size.contingency_count, unit_keys,
      controller_count, 10 * size.feeder_count, loss_percent);
  tables += fmt::format("loss_burst_ms = {}\n", random.draw_one_of({0, 0, 10, 100}));
  tables += fmt::format("duplicate_percent = {}\n", random.draw_one_of({0, 5}));
  // Extreme delays separate the arrivals of two events the most.
  tables +=
      is_rated
          ? ""
          : random.draw_one_of({"", "", "", "delay_ms = [80, 80]\n",
                                "extreme_delay_percent = 100\n", "extreme_delay_percent = 100\n"});

  StepList steps;
  Duration end{};
  if (mix == FaultMix::disturbed) {
    end = add_disturbances(random, grid, steps);
  } else if (mix == FaultMix::split) {
    end = add_split(random, {grid, controller_count, loss_percent}, steps);
  } else {
    FaultGenerator faults(random, {grid, controller_count, loss_percent}, mix, steps);
    end = LossGenerator(random, grid, faults, steps).add_groups(has_large_storms);
    faults.finish_faults(end);
  }
  return fmt::format("duration_s = {}\nseed = {}\nstep = [\n{}]\n\n{}", to_seconds(end), seed,
                     steps.format_steps(end), tables);
}

}  // namespace ras::sim::deterministic

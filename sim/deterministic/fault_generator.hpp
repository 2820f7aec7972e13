#pragma once

// Swarm testing: each scenario draws its own small subset of the possible faults, so that a rare
// combination is not always masked by the others.

#include <fmt/format.h>

#include <span>

#include "grid/grid_model.hpp"
#include "sim/deterministic/random.hpp"
#include "sim/deterministic/scenario_generator.hpp"

namespace ras::sim::deterministic {

/// Steps as TOML inline tables.
class StepList {
 public:
  /// keys are separated by commas. Steps of the same time keep the order of the calls.
  void add_step(Duration time, std::string_view action, std::string_view keys = "");
  /// Those up to the end, one on a line.
  std::string format_steps(Duration end) const;

 private:
  std::multimap<Duration, std::string> steps_;
};

struct PlannedLoss {
  Duration time{};
  ContingencyId contingency = 0;
};

/// Adds faults that end by themselves. Only a minority of the controllers ever lose a disk, since
/// no promise can hold otherwise.
class FaultGenerator {
 public:
  struct System {
    const GridModel& grid;
    std::uint32_t controller_count = 0;
    int loss_percent = 0;
  };

  FaultGenerator(Random& random, const System& system, FaultMix mix, StepList& steps);

  /// Adds the faults that are timed by a group of losses. Call it for the groups in time order.
  void add_faults_around(std::span<const PlannedLoss> losses);
  /// Adds the faults at random times until the end, and the steps that heal.
  void finish_faults(Duration end);

 private:
  enum class Kind : std::uint8_t;
  enum class Scope : std::uint8_t;
  enum class Timing : std::uint8_t;

  struct Pattern {
    Kind kind;
    Scope scope;
    Timing timing;
    /// Bounds the distance from the loss.
    Duration max_offset{};
    Duration max_duration{};
    /// For each group of losses.
    double probability = 0;
  };
  /// A fault that only `heal` ends. Since that ends all of them, the others are applied again.
  struct HealedFault {
    Duration from{};
    Duration to{};
    std::string action;
    std::string keys;
  };

  Pattern draw_pattern();
  Pattern draw_overload_pattern();
  std::string draw_nodes(Scope scope, ContingencyId contingency);
  std::string draw_controllers(std::uint32_t candidate_count);
  std::string draw_substations();
  void add_pattern(const Pattern& pattern, const PlannedLoss& loss);
  void add_random_fault(Duration time);
  void add_fault(Kind kind, Scope scope, ContingencyId contingency, Duration from, Duration to);
  void add_clock_error(const std::string& nodes, Duration error, bool restarts, Duration from,
                       Duration to);
  void add_replay_at_past_time(Duration from, Duration to);

  Random& random_;
  const System system_;
  StepList& steps_;
  /// The kinds of the faults that follow no pattern.
  std::vector<Kind> kinds_;
  std::vector<Pattern> patterns_;
  std::vector<Duration> loss_times_;
  std::vector<HealedFault> healed_faults_;
};

}  // namespace ras::sim::deterministic

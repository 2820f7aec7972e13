#include "sim/deterministic/fault_generator.hpp"

#include <algorithm>

#include "base/time_units.hpp"

namespace ras::sim::deterministic {

enum class FaultGenerator::Kind : std::uint8_t {
  kill,
  pause,
  power_loss,
  lost_disk,
  slow_disk,
  full_disk,
  partition,
  loss_storm,
  clock_step,
  wrong_clock_start,
  replay,
  replay_at_past_time,
  jammed_breakers,
  false_signal,
  count,
  /// Only in the overload mix.
  starvation,
};

enum class FaultGenerator::Scope : std::uint8_t {
  leader,
  controllers,
  substations,
  /// These refer to the detector site of the loss that the fault is timed by.
  zone,
  site_detector,
  site_detectors,
  site_and_substations,
  count,
  /// Only in the overload mix.
  all_controllers,
  all_detectors,
  all_substations,
  all_nodes,
};

/// When a fault starts and ends, relative to a loss.
enum class FaultGenerator::Timing : std::uint8_t {
  starts_before,
  starts_after,
  ends_before,
  count
};

namespace {

constexpr Duration min_fault_duration = 20ms;

template <typename Enum>
Enum draw_enumerator(Random& random) {
  return static_cast<Enum>(random.draw_index(static_cast<std::size_t>(Enum::count)));
}

Duration draw_clock_error(Random& random) {
  const Duration small_error = random.draw_log_duration(2ms, 80ms);
  const auto error = random.draw_one_of<Duration>({small_error, small_error, 1s, 37s});
  return random.draw_chance(0.5) ? error : -error;
}

std::string draw_partition_keys(Random& random, const std::string& nodes) {
  const std::string others = random.draw_chance(0.3) ? R"("controllers")" : R"("all")";
  const bool is_reversed = random.draw_chance(0.5);
  const bool is_one_way = random.draw_chance(0.5);
  return fmt::format(
      "nodes = [{}], from = [{}], one_way = {}{}", is_reversed ? others : nodes,
      is_reversed ? nodes : others, is_one_way,
      random.draw_one_of({R"(, planes = ["A"])", R"(, planes = ["B"])", "", "", ""}));
}

std::string draw_jam_keys(Random& random, const GridModel& grid) {
  const std::string feeders = random.draw_one_of({"percent = 5", "percent = 20"});
  std::vector<std::uint32_t> generators;
  for (const TrippableUnit& unit : grid.trippable_units) {
    if (random.draw_chance(0.3)) {
      generators.push_back(get_generator_index(unit.generator));
    }
  }
  return generators.empty() ? feeders
                            : fmt::format("{}, units = [{}]", feeders, fmt::join(generators, ", "));
}

}  // namespace

void StepList::add_step(Duration time, std::string_view action, std::string_view keys) {
  steps_.emplace(std::max(time, 0us),
                 fmt::format(R"(action = "{}"{}{})", action, keys.empty() ? "" : ", ", keys));
}

std::string StepList::format_steps(Duration end) const {
  std::string text;
  for (auto step = steps_.begin(); step != steps_.upper_bound(end); ++step) {
    text += fmt::format("  {{ at_s = {:.6f}, {} }},\n", to_seconds(step->first), step->second);
  }
  return text;
}

FaultGenerator::FaultGenerator(Random& random, const System& system, FaultMix mix, StepList& steps)
    : random_(random), system_(system), steps_(steps) {
  steps.add_step(0s, "snapshot_disk", R"(nodes = "all")");
  if (mix == FaultMix::overload) {
    patterns_.resize(random.draw_one_of({1, 1, 2, 3, 4}));
    std::ranges::generate(patterns_, [&] { return draw_overload_pattern(); });
    return;
  }
  const bool is_focused = mix == FaultMix::focused;
  const double share =
      is_focused ? random.draw_one_of({0.0, 0.1}) : random.draw_one_of({0.1, 0.3, 0.3, 1.0});
  for (std::uint8_t kind = 0; kind < static_cast<std::uint8_t>(Kind::count); ++kind) {
    if (random.draw_chance(share)) {
      kinds_.push_back(static_cast<Kind>(kind));
    }
  }
  for (int count = is_focused ? random.draw_one_of({1, 2, 3, 4, 6}) : 0; count > 0; --count) {
    patterns_.push_back(draw_pattern());
  }
}

FaultGenerator::Pattern FaultGenerator::draw_pattern() {
  // Half of the patterns use the kinds that leave nodes with different tables and events.
  return {random_.draw_chance(0.5)
              ? random_.draw_one_of({Kind::kill, Kind::pause, Kind::partition, Kind::partition})
              : draw_enumerator<Kind>(random_),
          draw_enumerator<Scope>(random_),
          draw_enumerator<Timing>(random_),
          random_.draw_one_of<Duration>({3ms, 100ms, 100ms, 700ms, 2500ms, 14s}),
          random_.draw_one_of<Duration>({100ms, 1s, 4s, 16s}),
          random_.draw_one_of({0.3, 0.5, 0.8})};
}

FaultGenerator::Pattern FaultGenerator::draw_overload_pattern() {
  using enum Scope;
  const Kind kind = random_.draw_one_of(
      {Kind::starvation, Kind::starvation, Kind::starvation, Kind::pause, Kind::pause, Kind::kill});
  const Scope scope = random_.draw_chance(0.5)
                          ? draw_enumerator<Scope>(random_)
                          : random_.draw_one_of({all_controllers, all_controllers, all_detectors,
                                                 all_substations, all_nodes});
  const Duration max_duration = kind == Kind::pause
                                    ? random_.draw_one_of<Duration>({60ms, 200ms, 600ms})
                                    : random_.draw_one_of<Duration>({1s, 4s, 20s});
  return {kind,
          kind == Kind::kill ? leader : scope,
          draw_enumerator<Timing>(random_),
          random_.draw_one_of<Duration>({3ms, 100ms, max_duration / 2, max_duration}),
          max_duration,
          random_.draw_one_of({0.3, 0.5, 0.8})};
}

std::string FaultGenerator::draw_controllers(std::uint32_t candidate_count) {
  std::vector<std::string> nodes(random_.draw_one_of({1, 1, 2, 3, 8}));
  std::ranges::generate(nodes, [&] {
    return fmt::format(R"("controller:{}")", random_.draw_index(candidate_count));
  });
  return fmt::format("{}", fmt::join(nodes, ", "));
}

std::string FaultGenerator::draw_substations() {
  if (random_.draw_chance(0.25)) {
    return fmt::format(R"("substations:{}%")", random_.draw_one_of({10, 30}));
  }
  std::vector<std::string> nodes(random_.draw_one_of({1, 1, 2, 4}));
  std::ranges::generate(nodes, [&] {
    return fmt::format(R"("substation:{}")", random_.draw_index(system_.grid.substations.size()));
  });
  return fmt::format("{}", fmt::join(nodes, ", "));
}

std::string FaultGenerator::draw_nodes(Scope scope, ContingencyId contingency) {
  const GridModel& grid = system_.grid;
  const std::uint32_t site = grid.contingencies[contingency].detector_site;
  std::string detectors = fmt::format(R"("detector:{}", "detector:{}")", 2 * site, 2 * site + 1);
  switch (scope) {
    case Scope::leader:
      return R"("leader")";
    case Scope::controllers:
      return draw_controllers(system_.controller_count);
    case Scope::substations:
      return draw_substations();
    case Scope::zone:
      return fmt::format(R"("zone:{}")", grid.substations[grid.detector_sites[site]].zone);
    case Scope::site_detector:
      return fmt::format(R"("detector:{}")", 2 * site + random_.draw_index(2));
    case Scope::site_detectors:
      return detectors;
    case Scope::all_controllers:
      return R"("controllers")";
    case Scope::all_detectors:
      return R"("detectors")";
    case Scope::all_substations:
      return R"("substations")";
    case Scope::all_nodes:
      return R"("all")";
    default:
      return detectors + ", " + draw_substations();
  }
}

void FaultGenerator::add_faults_around(std::span<const PlannedLoss> losses) {
  loss_times_.push_back(losses.front().time);
  while (random_.draw_chance(0.35)) {
    const Duration offset = random_.draw_log_duration(1ms, 1500ms);
    add_random_fault(losses.front().time + (random_.draw_chance(0.5) ? offset : -offset));
  }
  for (const Pattern& pattern : patterns_) {
    if (random_.draw_chance(pattern.probability)) {
      add_pattern(pattern,
                  losses[random_.draw_chance(0.5) ? 0 : random_.draw_index(losses.size())]);
    }
  }
}

void FaultGenerator::add_pattern(const Pattern& pattern, const PlannedLoss& loss) {
  const Duration offset = random_.draw_duration(0ms, pattern.max_offset);
  const Duration duration = random_.draw_duration(min_fault_duration, pattern.max_duration);
  const Duration from = loss.time + (pattern.timing == Timing::starts_after ? offset : -offset) -
                        (pattern.timing == Timing::ends_before ? duration : 0s);
  add_fault(pattern.kind, pattern.scope, loss.contingency, from, from + duration);
}

void FaultGenerator::add_random_fault(Duration time) {
  if (kinds_.empty()) {
    return;
  }
  const double draw = random_.draw_fraction();
  const Duration duration = draw < 0.005  ? random_.draw_duration(1min, 3min)
                            : draw < 0.15 ? random_.draw_duration(8s, 16s)
                                          : random_.draw_log_duration(min_fault_duration, 6s);
  const Kind kind = kinds_[random_.draw_index(kinds_.size())];
  const auto scope = draw_enumerator<Scope>(random_);
  add_fault(kind, scope, random_.draw_index(system_.grid.contingencies.size()), time,
            time + duration);
}

void FaultGenerator::finish_faults(Duration end) {
  const auto max_gap = random_.draw_one_of<Duration>({5s, 12s, 12s, 30s});
  for (Duration time = 0s; (time += random_.draw_duration(0s, max_gap)) < end;) {
    add_random_fault(time);
  }
  for (const HealedFault& fault : healed_faults_) {
    steps_.add_step(fault.from, fault.action, fault.keys);
    steps_.add_step(fault.to, "heal");
    for (const HealedFault& other : healed_faults_) {
      if (other.from <= fault.to && fault.to < other.to) {
        steps_.add_step(fault.to, other.action, other.keys);
      }
    }
  }
}

void FaultGenerator::add_clock_error(const std::string& nodes, Duration error, bool restarts,
                                     Duration from, Duration to) {
  steps_.add_step(from, "skew_clock",
                  fmt::format("{}, offset_ms = {}", nodes, to_milliseconds(error)));
  if (restarts) {
    steps_.add_step(from, "restart", nodes);
  }
  steps_.add_step(to, "skew_clock", nodes + ", offset_ms = 0");
}

// The worst case for at-most-once: the replayed event is live again on the restarted clock.
void FaultGenerator::add_replay_at_past_time(Duration from, Duration to) {
  const auto next_loss = std::ranges::lower_bound(loss_times_, from);
  if (next_loss != loss_times_.begin()) {
    const Duration age = from - *std::prev(next_loss);
    add_clock_error(fmt::format("nodes = [{}]", draw_substations()), 50ms - age, true, from, to);
    steps_.add_step(from, "replay_packets", fmt::format("age_s = {:.6f}", to_seconds(age)));
  }
}

void FaultGenerator::add_fault(Kind kind, Scope scope, ContingencyId contingency, Duration from,
                               Duration to) {
  const bool loses_controller_disks = kind == Kind::lost_disk && scope <= Scope::controllers;
  const std::string list = loses_controller_disks ? draw_controllers(system_.controller_count / 2)
                                                  : draw_nodes(scope, contingency);
  const std::string nodes = fmt::format("nodes = [{}]", list);
  // By the end of the fault, another controller may lead.
  const std::string stopped_nodes = scope == Scope::leader ? R"(nodes = "down")" : nodes;
  switch (kind) {
    case Kind::kill:
      steps_.add_step(from, "kill", nodes);
      return steps_.add_step(to, "restart", stopped_nodes);
    case Kind::pause:
      steps_.add_step(from, "pause", nodes);
      return steps_.add_step(to, "resume", stopped_nodes);
    case Kind::starvation: {
      const int max_stall_ms = random_.draw_one_of({20, 60, 200, 600});
      return steps_.add_step(
          from, "starve",
          fmt::format("{}, duration_s = {:.6f}, max_stall_ms = {}, slowdown = {}", nodes,
                      to_seconds(to - from), max_stall_ms, random_.draw_one_of({2, 10, 30, 200})));
    }
    case Kind::power_loss:
      steps_.add_step(from, "power_loss", R"(nodes = "controllers")");
      return steps_.add_step(to, "restart", R"(nodes = "controllers")");
    case Kind::lost_disk:
      steps_.add_step(from - random_.draw_duration(0s, 20s), "snapshot_disk", nodes);
      steps_.add_step(from, "kill", nodes);
      return steps_.add_step(
          to, "restart", nodes + random_.draw_one_of({R"(, disk = "old")", R"(, disk = "empty")"}));
    case Kind::slow_disk:
      return healed_faults_.push_back(
          {from, to, "slow_disk",
           fmt::format("{}, sync_ms = {}", nodes, random_.draw_log_duration(50ms, 4s) / 1ms)});
    case Kind::full_disk:
      return healed_faults_.push_back({from, to, "fill_disk", nodes});
    case Kind::partition:
      return healed_faults_.push_back({from, to, "partition", draw_partition_keys(random_, list)});
    case Kind::loss_storm:
      steps_.add_step(from, "set_network", "loss_percent = 60");
      return steps_.add_step(to, "set_network",
                             fmt::format("loss_percent = {}", system_.loss_percent));
    case Kind::clock_step:
    case Kind::wrong_clock_start:
      if (kind == Kind::wrong_clock_start && random_.draw_chance(0.03)) {
        add_clock_error(R"(nodes = "all")", 1h, true, from, to);
        return steps_.add_step(to, "restart", R"(nodes = "all")");
      }
      // Controllers can share a time source, and then all have the same error.
      return add_clock_error(scope == Scope::leader ? R"(nodes = "controllers")" : nodes,
                             draw_clock_error(random_), kind == Kind::wrong_clock_start, from, to);
    case Kind::replay:
      return steps_.add_step(
          from, "replay_packets",
          fmt::format("age_s = {}", to_seconds(random_.draw_log_duration(200ms, 15s))));
    case Kind::replay_at_past_time:
      return add_replay_at_past_time(from, to);
    case Kind::jammed_breakers:
      steps_.add_step(from, "jam_breakers", draw_jam_keys(random_, system_.grid));
      return steps_.add_step(to, "jam_breakers", "percent = 0");
    default:
      return steps_.add_step(from, "false_signal",
                             fmt::format("contingencies = [{}]", contingency));
  }
}

}  // namespace ras::sim::deterministic

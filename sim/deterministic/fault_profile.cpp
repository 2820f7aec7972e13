#include "sim/deterministic/fault_profile.hpp"

namespace ras::sim::deterministic {
namespace {

FaultPattern draw_pattern(Random& random) {
  using enum FaultScope;
  using enum FaultTiming;
  // Half of the patterns use the kinds that leave nodes with different tables and events.
  const FaultKind kind =
      random.draw_chance(0.5)
          ? random.draw_one_of({FaultKind::kill, FaultKind::pause, FaultKind::partition,
                                FaultKind::missed_push, FaultKind::missed_push})
          : static_cast<FaultKind>(random.draw_index(fault_kind_names.size()));
  return {kind,
          random.draw_one_of({any, leader, controllers, substations, substations, site_detector,
                              site_detector, site_detectors, site_and_substations}),
          random.draw_one_of({starts_before, starts_after, ends_before, spans_restoration}),
          random.draw_one_of<Duration>({3ms, 100ms, 100ms, 700ms, 2500ms}),
          random.draw_one_of<Duration>({100ms, 1s, 4s, 12s}),
          random.draw_one_of({0.3, 0.5, 0.8})};
}

}  // namespace

FaultProfile draw_fault_profile(Random& random, FaultMix mix) {
  const bool is_focused = mix == FaultMix::focused;
  FaultProfile profile{.mean_interval = random.draw_one_of<Duration>({1500ms, 4s, 4s, 12s})};
  // Compound faults seldom leave an armed substation down while the evidence for a make-up is
  // intact.
  if (random.draw_chance(0.1)) {
    profile.patterns = {
        {FaultKind::kill, FaultScope::substations, FaultTiming::starts_before, 1s, 8s, 0.8}};
    profile.idle_time = 2s;
    return profile;
  }
  const double share =
      is_focused ? random.draw_one_of({0.0, 0.1}) : random.draw_one_of({0.1, 0.3, 0.3, 1.0});
  for (std::size_t kind = 0; kind < fault_kind_names.size(); ++kind) {
    if (random.draw_chance(share)) {
      profile.kinds.push_back(static_cast<FaultKind>(kind));
    }
  }
  for (int count = is_focused ? random.draw_one_of({2, 3, 4, 6}) : 0; count > 0; --count) {
    profile.patterns.push_back(draw_pattern(random));
  }
  return profile;
}

}  // namespace ras::sim::deterministic

#pragma once

#include <map>

#include "controller/state/history.hpp"

namespace ras {

enum class OutageState : std::uint8_t {
  open,
  closed,
  /// Only a restoration's record shows the close, so its time is that of the decision.
  closed_by_estimate,
  /// It has closed at a time that is not stored, as under release 0.2.
  unknown,
};
inline constexpr std::array<std::string_view, 4> outage_state_names = {
    "open", "closed", "closed_by_estimate", "unknown"};

struct OutageEnd {
  OutageState state = OutageState::unknown;
  /// Present in both closed states.
  std::optional<TimePoint> closed_at;
};

/// Finds the close that ends each trip's outage.
class OutageEnds {
 public:
  /// For the trips from since on. unclosed is ControllerView::unclosed_actuators, and must outlive
  /// this.
  OutageEnds(const History& history, std::span<const ActuatorId> unclosed, TimePoint since);

  OutageEnd find_end(ActuatorId actuator, TimePoint commanded_at) const;

 private:
  /// Each is in ascending order.
  struct Times {
    std::vector<TimePoint> trips;
    std::vector<TimePoint> closings;
    std::vector<TimePoint> restorations;
  };

  Times& get_times(ActuatorId actuator);

  std::span<const ActuatorId> unclosed_;
  /// By ActuatorKind, and then by index.
  std::array<std::vector<Times>, 2> times_;
};

}  // namespace ras

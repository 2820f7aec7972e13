#pragma once

// What the client of the EMS passes to the controller, four times a second.

#include <string>
#include <vector>

#include "base/points.hpp"

namespace ras {

enum class EmsServerState : std::uint8_t { disconnected, standby, active };
inline constexpr std::array<std::string_view, 3> ems_server_state_names = {"disconnected",
                                                                           "standby", "active"};

struct EmsServerStatus {
  std::string address;
  EmsServerState state = EmsServerState::disconnected;
  /// Why it is disconnected, or why its data is not used; empty if neither applies.
  std::string fault;
};

struct EmsStatus {
  /// Empty if no client is configured.
  std::vector<EmsServerStatus> servers;
  /// Of the rows of the point map: all, those with a value from the active server, and those whose
  /// value is good.
  std::size_t point_count = 0;
  std::size_t received_count = 0;
  std::size_t good_count = 0;
  /// Set by the controller: the received points that its model lacks.
  std::size_t unknown_count = 0;
};

struct EmsReport {
  EmsStatus status;
  /// Undated.
  std::vector<PointSample> samples;
  /// Monotonic. The samples reflect every change of the grid before this time.
  Duration current_at{};
};

}  // namespace ras

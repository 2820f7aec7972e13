#pragma once

#include "goose/publisher.hpp"

namespace ras::goose {

inline constexpr TimePoint start_time{1'800'000'000s};

inline ControlBlock make_relay_block() {
  return {"Relay/LLN0$GO$Status", "Relay/LLN0$Status", 0x8001, 3};
}

/// Flow, position, quality, contact time and operation count of contingency 7.
inline Subscription make_relay_subscription() {
  return {make_relay_block(),
          5,
          {{.point = {PointKind::contingency, 7},
            .value = 0,
            .position = 1,
            .qualities = {2},
            .time = 3,
            .operation_count = 4}}};
}

inline std::vector<Member> make_relay_members(double flow_mw, BitString position = position_closed,
                                              BitString quality = quality_good) {
  return {flow_mw, position, quality, start_time, std::uint64_t{4}};
}

}  // namespace ras::goose

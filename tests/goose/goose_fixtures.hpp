#pragma once

#include "net/goose/publisher.hpp"

namespace ras::goose {

inline constexpr TimePoint start_time{1'800'000'000s};

inline ControlBlock make_relay_block() {
  return {"Relay/LLN0$GO$Status", "Relay/LLN0$Status", 0x8001, 3};
}

/// Flow, position, quality and time of generator 7, and the same with the operation count as relay
/// 0 of contingency 7.
inline Subscription make_relay_subscription() {
  return {
      make_relay_block(),
      5,
      {{.point = {PointKind::generator, 7},
        .value = 0,
        .position = 1,
        .qualities = {2},
        .time = 3}},
      {{.contingency = 7, .members = {{0, 1, std::nullopt, std::nullopt, 4}}, .qualities = {2}}}};
}

inline std::vector<Member> make_relay_members(double flow_mw, BitString position = position_closed,
                                              BitString quality = quality_good) {
  return {flow_mw, position, quality, start_time, std::uint64_t{4}};
}

}  // namespace ras::goose

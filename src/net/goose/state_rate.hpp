#pragma once

#include <array>

#include "net/goose/pdu.hpp"

namespace ras::goose {

/// Follows how often one control block changes its state, to tell lost scans of its measurements
/// from a lost closing and reopening of a breaker.
class StateRate {
 public:
  /// Call for each accepted message. Returns whether stNum has advanced by at least two more than
  /// the publisher's fastest recent rate explains.
  bool add_message(const Pdu& pdu);

 private:
  /// The publisher's times of the latest states, newest first. The epoch if there was none.
  std::array<TimePoint, 5> changed_at_{};
  /// The steps of stNum between those states.
  std::array<std::uint32_t, 4> steps_{};
  std::optional<std::uint32_t> state_number_;
};

}  // namespace ras::goose

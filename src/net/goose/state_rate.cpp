#include "net/goose/state_rate.hpp"

#include <algorithm>

namespace ras::goose {
namespace {

/// A larger step of stNum, modulo 2^32, is a restart of the publisher.
constexpr std::uint32_t max_state_step = 1U << 20;

}  // namespace

bool StateRate::add_message(const Pdu& pdu) {
  // The first message counts as a restart.
  const std::uint32_t step = state_number_ ? pdu.state_number - *state_number_ : UINT32_MAX;
  state_number_ = pdu.state_number;
  if (step == 0) {
    return false;
  }
  Duration min_interval = Duration::max();
  for (std::size_t index = 1; index < changed_at_.size(); ++index) {
    min_interval = std::min(min_interval, changed_at_[index - 1] - changed_at_[index]);
  }
  const Duration elapsed = pdu.changed_at - changed_at_.front();
  std::shift_right(changed_at_.begin(), changed_at_.end(), 1);
  changed_at_.front() = pdu.changed_at;
  // A publisher can advance stNum by more than one in every message.
  const std::uint32_t usual_step = std::max(std::ranges::min(steps_), 1U);
  std::shift_right(steps_.begin(), steps_.end(), 1);
  steps_.front() = step;
  // Times that do not advance give no rate.
  return min_interval > Duration{} && elapsed > Duration{} && step <= max_state_step &&
         step > usual_step &&
         (step - 2) / usual_step >= (elapsed + min_interval / 2) / min_interval;
}

}  // namespace ras::goose

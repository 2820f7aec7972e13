#include "net/goose/state_rate.hpp"

#include <algorithm>

namespace ras::goose {
namespace {

/// A larger step of stNum, modulo 2^32, is a restart of the publisher.
constexpr std::uint32_t max_state_step = 1U << 20;

}  // namespace

bool StateRate::add_message(const Pdu& pdu) {
  const std::uint32_t step = pdu.state_number - state_number_.value_or(pdu.state_number - 1);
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
  // Times that do not advance give no rate.
  return min_interval > Duration{} && elapsed > Duration{} && step <= max_state_step &&
         step >= (elapsed + min_interval / 2) / min_interval + 2;
}

}  // namespace ras::goose

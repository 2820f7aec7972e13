#include "net/goose/replay_window.hpp"

#include <algorithm>
#include <utility>

#include "net/goose/goose_parameters.hpp"

namespace ras::goose {
namespace {

constexpr std::size_t max_range_count = 64;

}  // namespace

ReplayWindow::ReplayWindow() {
  ranges_.reserve(max_range_count);
}

bool ReplayWindow::contains_message(const Pdu& pdu) const {
  const State state{pdu.changed_at, pdu.state_number};
  // A publisher can reset its counters and keep t. Repeating its latest state changes no input.
  if (state.number == 1 && !ranges_.empty() && ranges_.back().last == state) {
    return false;
  }
  const auto is_in_range = [&](const Range& range) {
    if (state == range.last) {
      return static_cast<std::int32_t>(pdu.sequence_number - range.sequence_number) <= 0;
    }
    return state == range.first || (range.first.is_before(state) && state.is_before(range.last));
  };
  return pdu.changed_at <= max_changed_at_ && std::ranges::any_of(ranges_, is_in_range);
}

void ReplayWindow::add_message(const Pdu& pdu, TimePoint received_at) {
  const State state{pdu.changed_at, pdu.state_number};
  if (!ranges_.empty() && ranges_.back().last == state) {
    ranges_.back().sequence_number = pdu.sequence_number;
    return;
  }
  if (std::chrono::abs(received_at - pdu.changed_at) > GooseParameters::max_clock_offset) {
    undated_ = {state, state, pdu.sequence_number};
    return;
  }
  if (const auto earlier = std::exchange(undated_, std::nullopt);
      earlier && ranges_.size() < max_range_count && earlier->last.is_before(state) &&
      state.changed_at - earlier->last.changed_at < GooseParameters::max_state_age) {
    ranges_.push_back(*earlier);
  }
  max_changed_at_ = std::max(max_changed_at_, pdu.changed_at);
  Range added{state, state, pdu.sequence_number};
  if (!ranges_.empty() && ranges_.back().last.is_before(state)) {
    Range& latest = ranges_.back();
    if (state.changed_at - latest.first.changed_at < GooseParameters::min_range_duration) {
      latest = {latest.first, state, pdu.sequence_number};
      return;
    }
    added.first = latest.last;
  }
  if (ranges_.size() == max_range_count) {
    remove_one_range();
  }
  ranges_.push_back(added);
}

void ReplayWindow::restore_ranges(const ReplayWindow& stored) {
  if (stored.ranges_.size() <= max_range_count) {
    *this = stored;  // This keeps the reserved storage.
  }
}

void ReplayWindow::remove_one_range() {
  auto removed = ranges_.begin();
  Duration min_duration = Duration::max();
  for (auto range = ranges_.begin(); std::next(range) != ranges_.end(); ++range) {
    const Duration duration = std::next(range)->last.changed_at - range->first.changed_at;
    if (range->last == std::next(range)->first && duration < min_duration) {
      min_duration = duration;
      removed = range;
    }
  }
  if (min_duration != Duration::max()) {
    std::next(removed)->first = removed->first;
  }
  ranges_.erase(removed);
}

}  // namespace ras::goose

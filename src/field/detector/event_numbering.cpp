#include "field/detector/event_numbering.hpp"

#include <algorithm>
#include <functional>
#include <ranges>

#include "scheme/protocol/event_sequence.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Leaves room for the offset of a test event, and keeps a faulty report from causing a wrap.
constexpr std::uint32_t max_sequence = 3'000'000'000;

/// The seconds since 2020. An element has under one event a second on average, so no counted
/// sequence overtakes this one.
std::uint32_t derive_sequence(TimePoint time) {
  constexpr std::chrono::sys_days origin = std::chrono::year(2020) / 1 / 1;
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>((time - origin) / 1s, 0, max_sequence));
}

}  // namespace

void EventNumbering::add_event(const EventId& event, TimePoint detected_at, TimePoint now,
                               StepKind kind) {
  // Another site may watch a contingency that was added after this detector started.
  histories_.resize(std::max(histories_.size(), std::size_t{event.contingency} + 1));
  add_covered_sequence(event.contingency, event.sequence);
  LatestEvent& latest =
      histories_.at(event.contingency).latest_events.at(static_cast<std::size_t>(kind));
  // A report from the future must not hide the real ones that follow it.
  if (std::chrono::abs(now - detected_at) < std::chrono::abs(now - latest.detected_at)) {
    latest = {event.sequence, detected_at};
    std::ranges::partial_sort_copy(
        std::views::iota(ContingencyId{0}, static_cast<ContingencyId>(histories_.size())),
        latest_contingencies_, std::greater(),
        std::bind_front(&EventNumbering::get_last_time, this),
        std::bind_front(&EventNumbering::get_last_time, this));
  }
}

void EventNumbering::add_covered_sequence(ContingencyId contingency, std::uint32_t sequence) {
  if (contingency < histories_.size() && sequence <= max_sequence) {
    std::uint32_t& highest_sequence = histories_[contingency].highest_sequence;
    highest_sequence = std::max(highest_sequence, sequence);
  }
}

std::optional<std::uint32_t> EventNumbering::choose_sequence(ContingencyId contingency,
                                                             TimePoint earliest_at,
                                                             TimePoint detected_at,
                                                             StepKind kind) const {
  const History& history = histories_.at(contingency);
  const LatestEvent& latest = history.get_latest(kind);
  if (std::chrono::abs(detected_at - latest.detected_at) <= timing::loss_window) {
    return latest.sequence;
  }
  if (latest.detected_at >= earliest_at && latest.detected_at < detected_at) {
    return std::nullopt;
  }
  // A count repeats the number of a loss that this detector has missed. So once a contingency's
  // sequences are derived, they stay so.
  const bool is_counted = is_complete_ && history.highest_sequence < min_derived_sequence;
  return std::max(history.highest_sequence + 1, is_counted ? 0 : derive_sequence(detected_at));
}

bool EventNumbering::has_opening_since(ContingencyId contingency, TimePoint time) const {
  return contingency < histories_.size() &&
         histories_[contingency].get_latest(StepKind::opening).detected_at >= time;
}

std::optional<Duration> EventNumbering::find_other_event_age(ContingencyId contingency,
                                                             TimePoint now) const {
  const TimePoint latest =
      get_last_time(latest_contingencies_[latest_contingencies_[0] == contingency ? 1 : 0]);
  return latest != TimePoint{} && latest < now ? std::optional(now - latest) : std::nullopt;
}

bool EventNumbering::has_other_event_near(ContingencyId contingency, TimePoint time) const {
  return std::ranges::any_of(histories_, [&](const History& history) {
    return &history != &histories_.at(contingency) &&
           std::chrono::abs(time - history.get_last_time()) <= timing::loss_window;
  });
}

}  // namespace ras

#pragma once

#include <array>
#include <vector>

#include "scheme/protocol/balance_step.hpp"

namespace ras {

/// Gives a loss the scheme's own sequence number, from what this detector knows of earlier events.
/// Receivers merge the reports of one loss by their times, so detectors need not agree on it.
class EventNumbering {
 public:
  explicit EventNumbering(std::size_t contingency_count) : histories_(contingency_count) {}

  /// A real event that this or another detector has reported.
  void add_event(const EventId& event, TimePoint detected_at, TimePoint now,
                 StepKind kind = StepKind::opening);
  /// The highest sequence of a contingency that a table covers.
  void add_covered_sequence(ContingencyId contingency, std::uint32_t sequence);
  bool is_sequence_new(const EventId& event) const {
    return !event.is_test && event.contingency < histories_.size() &&
           event.sequence > histories_[event.contingency].highest_sequence;
  }
  /// Call once a table has covered every event from before this detector started.
  void mark_complete() { is_complete_ = true; }

  /// For a loss that occurred between earliest_at and detected_at. Absent if it has been reported,
  /// too long ago for receivers to merge another report.
  std::optional<std::uint32_t> choose_sequence(ContingencyId contingency, TimePoint earliest_at,
                                               TimePoint detected_at,
                                               StepKind kind = StepKind::opening) const;
  /// Whether an event of another contingency was detected within the loss window of the time.
  bool has_other_event_near(ContingencyId contingency, TimePoint time) const;
  /// The time since the latest event of another contingency, if that is positive.
  std::optional<Duration> find_other_event_age(ContingencyId contingency, TimePoint now) const;
  bool has_opening_since(ContingencyId contingency, TimePoint time) const;

 private:
  struct LatestEvent {
    /// 0 if none has been heard.
    std::uint32_t sequence = 0;
    TimePoint detected_at{};
  };

  struct History {
    std::uint32_t highest_sequence = 0;
    /// By StepKind, since only reports of one kind are merged.
    std::array<LatestEvent, 3> latest_events{};

    const LatestEvent& get_latest(StepKind kind) const {
      return latest_events.at(static_cast<std::size_t>(kind));
    }
    TimePoint get_last_time() const {
      return std::ranges::max(latest_events, {}, &LatestEvent::detected_at).detected_at;
    }
  };

  TimePoint get_last_time(ContingencyId contingency) const {
    return contingency < histories_.size() ? histories_[contingency].get_last_time() : TimePoint{};
  }

  std::vector<History> histories_;
  /// The two with the latest events, the later first. Every relay message needs one of them.
  std::array<ContingencyId, 2> latest_contingencies_ = {0, 1};
  bool is_complete_ = false;
};

}  // namespace ras

#pragma once

#include "controller/types/context.hpp"

namespace ras {

/// Turns the conditions that hold now into alarms that are raised, acknowledged and cleared.
///
/// An acknowledgement is for one occurrence, and a new element or the escalation of a notice starts
/// a new one. A controller that has just started cannot know when an occurrence began, so it
/// accepts a stored acknowledgement that has all of its elements. The others therefore remove an
/// acknowledgement from the replicated state when its occurrence ends.
class AlarmManager {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Clock, uses::Output>;

  explicit AlarmManager(const Context& context) : context_(context) {}

  /// Of conditions with the same key, the first counts. Publishes the changes. Durations are
  /// measured with monotonic.
  void update(std::vector<Alarm> conditions, TimePoint now, Duration monotonic);

  /// A controller that has just started takes the raised times of standing alarms from its peers.
  /// This completes an outgoing report to peer with the request, or with the answer.
  void add_alarm_times(raft::PeerId peer, CoverageReport& report) const;
  void handle_report(raft::PeerId peer, const CoverageReport& report);

  bool is_active(const std::string& key) const;
  /// Of an active alarm, in ascending order.
  std::vector<ElementId> list_recent_elements(const std::string& key) const;
  /// Whether the acknowledged occurrence has stood here since before a peer saw it end. A peer
  /// that has lost its view of the field must not end it.
  bool is_acknowledgement_current(const OccurrenceEnd& end) const;
  /// In order of key.
  std::shared_ptr<const std::vector<Alarm>> get_alarms() const { return alarms_; }

 private:
  struct AlarmState {
    /// As last published, with the latest detail and elements.
    Alarm alarm;
    /// When each recent element was last named.
    std::map<ElementId, Duration> element_times;
    /// When the condition last held, or the alarm cleared.
    Duration held_at{};
    /// An acknowledgement from before this time is for an earlier occurrence.
    TimePoint occurrence_start{};
    /// The newest version when this controller began to ask the leader for a removal.
    std::optional<Version> removal_requested_at_version;
    /// When a peer raised this occurrence, if that was before this controller started. It is
    /// published instead of alarm.raised_at, which orders acknowledgements.
    std::optional<TimePoint> inherited_raised_at;
    bool is_intermittent = false;
    bool is_new_occurrence = false;
    bool has_cleared = false;
  };

  void observe_condition(Alarm condition, TimePoint now, Duration monotonic);
  /// Returns whether state.inherited_raised_at has changed.
  bool inherit_raised_time(const std::string& key, AlarmState& state) const;
  /// Returns whether the change must be published.
  bool update_state(AlarmState& state, TimePoint now, Duration monotonic);
  /// Whether the stored acknowledgement has all of the alarm's elements; nullopt if that is
  /// unknown.
  std::optional<bool> are_elements_acknowledged(const Alarm& alarm) const;
  /// For a stored acknowledgement from before state.occurrence_start.
  void remove_acknowledgement(AlarmState& state, TimePoint acknowledged_at);

  Context context_;
  std::map<std::string, AlarmState> states_;
  Duration warm_up_end_ = Duration::max();
  bool is_warming_up_ = true;
  /// The latest of each peer.
  std::map<raft::PeerId, CoverageReport> peer_reports_;
  std::shared_ptr<const std::vector<Alarm>> alarms_ = std::make_shared<const std::vector<Alarm>>();
};

}  // namespace ras

#pragma once

#include <span>

#include "sim/audit/findings.hpp"
#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

// The audit states the limits itself, so that a change to the product's constants cannot relax it.
inline constexpr Duration trip_deadline = 100ms;
inline constexpr Duration report_deadline = 150ms;
inline constexpr Duration final_report_deadline = 1s;
inline constexpr Duration table_life = 10s;
/// The time that a restarted or resumed node gets to start and to reconnect.
inline constexpr Duration start_up_time = 2s;
/// The time after an event that its make-up and its records may take.
inline constexpr Duration follow_up_time = 2s;
/// On a path that fails less often than this, a message that is repeated arrives within a second.
inline constexpr double max_reliable_failure_probability = 1e-3;

/// One event with the events before it in its episode.
struct Prefix {
  const Event* event = nullptr;
  Version version = 0;
  const ReferenceTable* table = nullptr;
  /// The feeders that this prefix is the first to select.
  FeederSet targets;
  /// The entry of this event alone.
  FeederSet single_entry;
  /// The earlier contingencies that count with this event on version 0.
  ContingencySet standing_contingencies;
};

struct FeederCommand {
  FeederId feeder = 0;
  const Command* command = nullptr;
};

/// An episode with its entries recomputed from the tables.
struct Episode {
  const EpisodeRecord* record = nullptr;
  std::vector<Prefix> prefixes;
  /// The whole entry, with each feeder's MW in the table that selected it.
  std::map<FeederId, double> entry_mw;
  /// The trip commands that name one of its events.
  std::vector<FeederCommand> trips;
  /// From the first detection to the last.
  Interval span;

  const std::string& get_name() const { return prefixes.front().event->id; }
  /// What the version's entry rule takes for the events that were detected up to the time.
  ContingencySet list_contingencies(Version version, TimePoint time = TimePoint::max()) const;
  bool uses_default() const { return prefixes.back().version == 0; }
  /// Whether a trip that is not labelled as a default trip has another version than the episode.
  bool has_mixed_versions() const;
};

/// Checks each recorded episode against the detections and the tables, and returns those that
/// can be recomputed.
std::vector<Episode> analyze_episodes(const RunRecords& run, Findings& findings);

/// Whether a controller had the alarm for one of the episode's events, by the time.
bool has_episode_alarm(const RunRecords& run, const Episode& episode, std::string_view name,
                       TimePoint time = TimePoint::max());

/// Whether a wrong clock, packet loss beyond the envelope or a partition of the events' own paths
/// lies between the events, so that nodes need not agree on their episode or version.
bool is_agreement_waived(const RunRecords& run, const std::vector<const Event*>& events);

/// How many receivers may miss an event through packet loss alone, when expected_count do so on
/// average. It is 0 inside the loss envelope.
std::size_t count_tolerated_losses(double expected_count);

/// The probability that a receiver gets no timely copy of one of the prefixes' events.
double compute_miss_probability(const RunRecords& run, std::span<const Prefix> prefixes,
                                NodeId receiver);

}  // namespace ras::sim::audit

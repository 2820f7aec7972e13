#pragma once

// How the grid fared in one or more runs, with nothing excused. It depends on the ground truth
// alone, so it compares builds whose promises, tables or excuses differ.

#include <map>

#include "sim/audit/json_records.hpp"

namespace ras {
struct FrequencyModel;
}

namespace ras::sim::audit {

/// How many times the grid was beyond each limit.
struct LimitCounts {
  std::size_t underfrequency = 0;
  std::size_t overfrequency = 0;
  std::size_t overloaded = 0;

  std::size_t sum_counts() const { return underfrequency + overfrequency + overloaded; }
};

struct PhysicalOutcome {
  std::size_t episode_count = 0;
  /// The episodes that are beyond at least one limit.
  std::size_t insecure_episode_count = 0;
  LimitCounts episodes;
  /// The intervals beyond a limit that no episode accounts for, such as one in a restoration.
  LimitCounts excursions;
  /// The extremes. The loading is the highest that an episode left.
  std::optional<double> min_frequency_hz;
  std::optional<double> max_frequency_hz;
  std::optional<double> max_loading_percent;
  /// The load that trip commands opened, by their cause.
  std::map<std::string, double> shed_mw;
  /// The units that they opened, which are no part of shed_mw.
  std::size_t unit_trip_count = 0;
  double unit_mw = 0;

  bool is_secure() const { return insecure_episode_count + excursions.sum_counts() == 0; }
  double sum_shed_mw() const;
  void add_outcome(const PhysicalOutcome& other);
};

/// Reads the kinds "detections", "physics", "frequency", "breakers" and "actuators".
PhysicalOutcome read_physical_outcome(const FrequencyModel& frequency, const RecordSource& source);
/// Throws InputError, naming the file and line.
PhysicalOutcome read_physical_outcome(const std::filesystem::path& directory);

/// The member `outcome` of summary.json.
nlohmann::ordered_json convert_outcome(const PhysicalOutcome& outcome);
/// The lines with which every summary starts.
std::string format_outcome(const PhysicalOutcome& outcome);
/// "passed" only if no promise was violated and the grid was secure; else "insecure" or "failed".
std::string_view choose_verdict(const PhysicalOutcome& outcome, bool has_violation);
/// The line with which every summary ends.
std::string format_verdict(const PhysicalOutcome& outcome, bool has_violation);

}  // namespace ras::sim::audit

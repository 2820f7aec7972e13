#include "sim/audit/physical_outcome.hpp"

#include <fmt/format.h>

#include <numeric>
#include <ranges>

#include "grid/grid_file.hpp"

namespace ras::sim::audit {
namespace {

constexpr Duration grid_sample_period = 100ms;
/// An episode's loading is judged by this long after its last loss.
constexpr Duration relief_time = 3s + grid_sample_period;
constexpr double upper_limit_pu = 1.03;
constexpr std::array limit_members = {&LimitCounts::underfrequency, &LimitCounts::overfrequency,
                                      &LimitCounts::overloaded};

using LimitMember = std::size_t LimitCounts::*;

/// An episode or a sample, with a count of 1 for each limit that it is beyond.
struct Observation {
  TimePoint from = TimePoint::max();
  TimePoint to = TimePoint::min();
  LimitCounts limits;
};

void add_limit_counts(LimitCounts& total, const LimitCounts& counts) {
  for (const LimitMember limit : limit_members) {
    total.*limit += counts.*limit;
  }
}

void merge_limits(LimitCounts& limits, const LimitCounts& other) {
  for (const LimitMember limit : limit_members) {
    limits.*limit = std::max(limits.*limit, other.*limit);
  }
}

void keep_minimum(std::optional<double>& minimum, std::optional<double> value) {
  minimum = !minimum || (value && *value < *minimum) ? value : minimum;
}

class OutcomeReader {
 public:
  explicit OutcomeReader(const FrequencyModel& frequency) : frequency_(frequency) {}

  PhysicalOutcome read_outcome(const RecordSource& source) {
    source("detections", [&](const nlohmann::json& record) {
      loss_times_.emplace(record.at("event_id"), read_time(record));
    });
    source("physics", std::bind_front(&OutcomeReader::add_episode, this));
    source("frequency", std::bind_front(&OutcomeReader::add_sample, this));
    source("breakers", [&](const nlohmann::json& record) {
      if (record.at("command") == "trip" && record.at("operated") == true) {
        outcome_.shed_mw[record.at("cause")] += record.at("load_mw").get<double>();
      }
    });
    source("actuators", [&](const nlohmann::json& record) {
      if (record.at("operated") == true) {
        ++outcome_.unit_trip_count;
        outcome_.unit_mw -= record.at("step_mw").get<double>();
      }
    });
    std::ranges::stable_sort(episodes_, {}, &Observation::from);
    std::ranges::stable_sort(samples_, {}, &Observation::from);
    for (const LimitMember limit : limit_members) {
      outcome_.excursions.*limit = count_excursions(limit);
    }
    return outcome_;
  }

 private:
  LimitCounts check_limits(double min_hz, double max_hz, double loading_percent) {
    keep_minimum(outcome_.min_frequency_hz, min_hz);
    outcome_.max_frequency_hz = std::max(outcome_.max_frequency_hz, std::optional(max_hz));
    return {min_hz <= frequency_.get_first_stage_hz(),
            max_hz > upper_limit_pu * frequency_.nominal_hz, loading_percent > 100};
  }

  void add_episode(const nlohmann::json& record) {
    const double loading_percent = record.at("max_loading_percent");
    Observation episode{.limits =
                            check_limits(record.at("min_frequency_hz"),
                                         record.value("max_frequency_hz", frequency_.nominal_hz),
                                         loading_percent)};
    for (const nlohmann::json& island : record.value("islands", nlohmann::json::array())) {
      // An island with no governor has lost all of its load.
      merge_limits(episode.limits, island.at("is_energized") == true
                                       ? check_limits(island.at("min_frequency_hz"),
                                                      island.at("max_frequency_hz"), 0)
                                       : LimitCounts{.underfrequency = 1});
    }
    for (const std::string id : record.at("event_ids")) {
      // A detector that loses its disk can use an ID again.
      if (const auto loss = loss_times_.lower_bound(id);
          loss != loss_times_.end() && loss->first == id) {
        episode.from = std::min(episode.from, loss->second);
        episode.to = std::max(episode.to, loss->second + relief_time);
        loss_times_.erase(loss);
      }
    }
    // A run-down starts before its detection, and it or a return can end long after.
    if (record.contains("start_time_us")) {
      episode.from = std::min(episode.from, read_time(record, "start_time_us"));
      episode.to = std::max(episode.to, read_time(record, "end_time_us") + grid_sample_period);
    }
    ++outcome_.episode_count;
    outcome_.insecure_episode_count += episode.limits.sum_counts() > 0 ? 1 : 0;
    add_limit_counts(outcome_.episodes, episode.limits);
    outcome_.max_loading_percent =
        std::max(outcome_.max_loading_percent, std::optional(loading_percent));
    episodes_.push_back(episode);
  }

  void add_sample(const nlohmann::json& record) {
    const double frequency_hz = record.at("frequency_hz");
    const TimePoint time = read_time(record);
    samples_.push_back(
        {time, time, check_limits(frequency_hz, frequency_hz, record.at("max_loading_percent"))});
    for (const nlohmann::json& island : record.value("islands", nlohmann::json::array())) {
      const double island_hz = island.at("frequency_hz");
      merge_limits(samples_.back().limits, check_limits(island_hz, island_hz, 0));
    }
  }

  /// Whether the samples from `from` to `to`, all beyond the limit, are part of an episode's
  /// result.
  bool is_counted_in_episode(LimitMember limit, TimePoint from, TimePoint to) const {
    // A relay dates a loss a few milliseconds after the grid does.
    const auto get_start = [](const Observation& episode) { return episode.from - 20ms; };
    const auto next = std::ranges::upper_bound(episodes_, from, {}, get_start);
    const auto first = next == episodes_.begin() ? next : std::prev(next);
    const auto last = std::ranges::upper_bound(episodes_, to, {}, get_start);
    const bool is_relieved_in_time =
        limit == &LimitCounts::overloaded && first != next && to <= std::prev(last)->to;
    return is_relieved_in_time || std::any_of(first, last, [&](const Observation& episode) {
             return episode.limits.*limit > 0;
           });
  }

  std::size_t count_excursions(LimitMember limit) const {
    const auto is_beyond_limit = [&](const Observation& sample) {
      return sample.limits.*limit > 0;
    };
    std::size_t count = 0;
    for (auto first = std::ranges::find_if(samples_, is_beyond_limit); first != samples_.end();) {
      const auto last = std::find_if_not(first, samples_.end(), is_beyond_limit);
      count += is_counted_in_episode(limit, first->from, std::prev(last)->to) ? 0 : 1;
      first = std::find_if(last, samples_.end(), is_beyond_limit);
    }
    return count;
  }

  const FrequencyModel& frequency_;
  std::multimap<std::string, TimePoint> loss_times_;
  std::vector<Observation> episodes_;
  std::vector<Observation> samples_;
  PhysicalOutcome outcome_;
};

nlohmann::ordered_json convert_optional(std::optional<double> value) {
  return value ? nlohmann::ordered_json(*value) : nlohmann::ordered_json();
}

std::string format_limit_row(std::string_view title, const PhysicalOutcome& outcome,
                             LimitMember limit, std::optional<double> extreme,
                             std::string_view unit) {
  return fmt::format("{:<28}{:>9}{:>12}{:>12}\n", title, outcome.episodes.*limit,
                     outcome.excursions.*limit,
                     extreme ? fmt::format("{:.2f}{}", *extreme, unit) : "-");
}

}  // namespace

double PhysicalOutcome::sum_shed_mw() const {
  const auto values = std::views::values(shed_mw);
  return std::accumulate(values.begin(), values.end(), 0.0);
}

void PhysicalOutcome::add_outcome(const PhysicalOutcome& other) {
  episode_count += other.episode_count;
  insecure_episode_count += other.insecure_episode_count;
  add_limit_counts(episodes, other.episodes);
  add_limit_counts(excursions, other.excursions);
  keep_minimum(min_frequency_hz, other.min_frequency_hz);
  max_frequency_hz = std::max(max_frequency_hz, other.max_frequency_hz);
  max_loading_percent = std::max(max_loading_percent, other.max_loading_percent);
  unit_trip_count += other.unit_trip_count;
  unit_mw += other.unit_mw;
  for (const auto& [cause, load_mw] : other.shed_mw) {
    shed_mw[cause] += load_mw;
  }
}

PhysicalOutcome read_physical_outcome(const FrequencyModel& frequency, const RecordSource& source) {
  return OutcomeReader(frequency).read_outcome(source);
}

PhysicalOutcome read_physical_outcome(const std::filesystem::path& directory) {
  return read_physical_outcome(load_grid(directory / "grid.json").frequency,
                               [&](const std::string& kind, const RecordHandler& handle) {
                                 if (const auto path = directory / (kind + ".jsonl");
                                     kind != "actuators" || exists(path)) {
                                   read_json_lines(path, handle);
                                 }
                               });
}

nlohmann::ordered_json convert_outcome(const PhysicalOutcome& outcome) {
  return {{"episodes", outcome.episode_count},
          {"insecure_episodes", outcome.insecure_episode_count},
          {"underfrequency_episodes", outcome.episodes.underfrequency},
          {"overfrequency_episodes", outcome.episodes.overfrequency},
          {"overloaded_episodes", outcome.episodes.overloaded},
          {"excursions", outcome.excursions.sum_counts()},
          {"underfrequency_excursions", outcome.excursions.underfrequency},
          {"overfrequency_excursions", outcome.excursions.overfrequency},
          {"overloaded_excursions", outcome.excursions.overloaded},
          {"min_frequency_hz", convert_optional(outcome.min_frequency_hz)},
          {"max_frequency_hz", convert_optional(outcome.max_frequency_hz)},
          {"max_loading_percent", convert_optional(outcome.max_loading_percent)},
          {"shed_mw", outcome.sum_shed_mw()},
          {"shed_mw_by_cause", outcome.shed_mw},
          {"unit_trips", outcome.unit_trip_count},
          {"unit_mw", outcome.unit_mw}};
}

std::string format_outcome(const PhysicalOutcome& outcome) {
  std::string text =
      fmt::format("Physical outcome, with nothing excused: {} of {} episodes insecure\n",
                  outcome.insecure_episode_count, outcome.episode_count);
  text += fmt::format("{:<28}{:>9}{:>12}{:>12}\n", "", "episodes", "excursions", "extreme");
  text += format_limit_row("under the first stage", outcome, &LimitCounts::underfrequency,
                           outcome.min_frequency_hz, " Hz");
  text += format_limit_row("over the upper limit", outcome, &LimitCounts::overfrequency,
                           outcome.max_frequency_hz, " Hz");
  text += format_limit_row("overloaded", outcome, &LimitCounts::overloaded,
                           outcome.max_loading_percent, "%");
  text += fmt::format("{:.1f} MW shed", outcome.sum_shed_mw());
  for (const char* separator = ":"; const auto& [cause, load_mw] : outcome.shed_mw) {
    text += fmt::format("{} {} {:.1f}", std::exchange(separator, ","), cause, load_mw);
  }
  if (outcome.unit_trip_count > 0) {
    text += fmt::format("\n{:.1f} MW of generation tripped, in {} units", outcome.unit_mw,
                        outcome.unit_trip_count);
  }
  return text + "\n";
}

std::string_view choose_verdict(const PhysicalOutcome& outcome, bool has_violation) {
  return has_violation ? "failed" : outcome.is_secure() ? "passed" : "insecure";
}

std::string format_verdict(const PhysicalOutcome& outcome, bool has_violation) {
  if (outcome.is_secure()) {
    return has_violation ? "FAILED" : "PASSED";
  }
  return fmt::format("{}INSECURE in {} of {} episodes and {} excursions{}",
                     has_violation ? "FAILED, and " : "", outcome.insecure_episode_count,
                     outcome.episode_count, outcome.excursions.sum_counts(),
                     has_violation ? "" : ", with no promise violated");
}

}  // namespace ras::sim::audit

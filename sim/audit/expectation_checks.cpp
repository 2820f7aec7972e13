// The scenario's [expect] table. No excuse applies to it.

#include "sim/audit/audit.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim {
namespace audit {
namespace {

/// The run's value for each key. A key that starts with "min" is a lower limit.
Expectations measure_expected_values(const RunRecords& run) {
  std::ptrdiff_t largest_count = 0;
  std::ptrdiff_t default_count = 0;
  for (const std::vector<const Command*>& trips : run.trips) {
    largest_count =
        std::max(largest_count, std::ranges::count(trips, true, &Command::has_operated));
    default_count += std::ranges::count_if(
        trips, [](const Command* trip) { return trip->has_operated && trip->cause == "default"; });
  }
  PhysicalOutcome outcome = run.physical_outcome;
  return {{"min_events", std::ranges::count(run.losses, false, &Loss::is_unloaded)},
          {"min_largest_event_trips", largest_count},
          {"max_default_trips", default_count},
          {"max_insecure_episodes", outcome.insecure_episode_count},
          {"max_underfrequency_episodes", outcome.episodes.underfrequency},
          {"max_overfrequency_episodes", outcome.episodes.overfrequency},
          {"max_overloaded_episodes", outcome.episodes.overloaded},
          {"max_excursions", outcome.excursions.sum_counts()},
          {"min_frequency_hz", outcome.min_frequency_hz.value_or(0)},
          {"min_unit_trips", outcome.unit_trip_count},
          {"max_unit_trips", outcome.unit_trip_count},
          {"max_unit_mw", outcome.unit_mw},
          {"max_shed_mw", outcome.sum_shed_mw()},
          {"max_table_mw", outcome.shed_mw["table"]},
          {"max_default_mw", outcome.shed_mw["default"]},
          {"max_makeup_mw", outcome.shed_mw["makeup"]},
          {"max_relief_mw", outcome.shed_mw["relief"]},
          {"max_underfrequency_mw", outcome.shed_mw["underfrequency"]},
          {"max_frequency_loop_mw", outcome.shed_mw["frequency_loop"]},
          {"max_manual_mw", outcome.shed_mw["manual"]}};
}

}  // namespace

void check_expectations(const Audit& audit) {
  const nlohmann::json limits = audit.run.description.value("expect", nlohmann::json::object());
  for (const auto& [key, value] : measure_expected_values(audit.run)) {
    if (const auto limit = read_optional<double>(limits, key.c_str())) {
      audit.findings.check("expect limit",
                           key.starts_with("min") ? value >= *limit : value <= *limit,
                           "{} is {:g}, but the run had {:g}", key, *limit, value);
    }
  }
}

}  // namespace audit

std::vector<std::string> list_expectation_keys() {
  std::vector<std::string> keys;
  for (const auto& [key, value] : audit::measure_expected_values(audit::RunRecords())) {
    keys.push_back(key);
  }
  return keys;
}

}  // namespace ras::sim

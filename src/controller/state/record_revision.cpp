#include "controller/state/record_revision.hpp"

#include <algorithm>

#include "controller/state/migration.hpp"
#include "controller/state/statements.hpp"

namespace ras {
namespace {

/// Spans a node's longest interval between repeats of a confirmation.
constexpr Version provisional_version_count = 4;

bool is_final(const StoredEvent& event, const History& history) {
  return history.format_level == FormatLevel::level_0 &&
         history.get_newest_version() >= event.stored_at_version + provisional_version_count;
}

/// Whether a substation that hears both reports computes its entry from report.
bool is_preferred_in_field(const EventRecord& report, const EventRecord& known,
                           const History& history) {
  EventLog log = history.make_event_log();
  log.replace_report(known);
  return report.table.version != default_version && is_same_loss(report, known) &&
         log.is_preferred(report);
}

bool has_replacement(const StoredEvent& event, const History& history) {
  return std::ranges::any_of(history.loop_actions, [&](const auto& action) {
    return action->order.replaced_event == event.record.id;
  });
}

}  // namespace

bool is_contradicted(const StoredEvent& event) {
  return event.used_version && event.used_version != event.entry.table.version;
}

bool may_replace_report(const StoredEvent& stored, const EventRecord& report,
                        const History& history) {
  // A report on which a node has acted gives way only to one on which a substation has.
  if (!is_contradicted(stored) && !is_report_used(stored, report) &&
      (is_report_used(stored, stored.record) || has_replacement(stored, history))) {
    return false;
  }
  // A log of release 0.1 is replayed as that release applied it.
  if (is_first_release_report(report) ||
      (is_contradicted(stored) && report.table.version == stored.used_version)) {
    return true;
  }
  // A detector that has restarted reports the loss again, without the table or the power.
  const bool loses_table = report.table.version != stored.record.table.version &&
                           (report.table.version == default_version ||
                            (stored.used_version == stored.record.table.version &&
                             stored.used_version != default_version));
  const bool loses_power = !report.power_kw && stored.record.power_kw &&
                           !is_preferred_in_field(report, stored.record, history);
  return !is_final(stored, history) && !loses_table && !loses_power;
}

bool may_replace_entry(const StoredEvent& stored, const StoredEvent& revised, bool is_episode_kept,
                       const History& history) {
  const PrefixEntry& entry = stored.entry;
  // The substations have used a table other than the entry's.
  if (revised.entry.table != entry.table && history.format_level >= FormatLevel::level_1 &&
      revised.entry.table.version == stored.used_version) {
    return true;
  }
  if (!revised.entry.is_known && !(entry.feeders.empty() && entry.units.empty())) {
    return false;
  }
  if (revised.entry.table != entry.table && stored.used_version) {
    return is_contradicted(stored) &&
           (!is_final(stored, history) || revised.entry.table.version == stored.used_version);
  }
  return !is_episode_kept && (!is_final(stored, history) ||
                              (revised.entry.table == entry.table &&
                               std::ranges::includes(revised.entry.feeders, entry.feeders)));
}

}  // namespace ras

#include "controller/state/statements.hpp"

#include <algorithm>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/event_time.hpp"

namespace ras {
namespace {

/// Bounds what a faulty sender can store for one event.
constexpr std::ptrdiff_t max_statements_per_node = 4;

bool is_group_of(const SelectionGroup& group, const Selection& selection) {
  return group.selection.version == selection.version &&
         group.selection.default_table == selection.default_table &&
         is_same_report(group.selection.report, selection.report);
}

bool has_member(const SelectionGroup& group, SubstationId substation) {
  return std::ranges::binary_search(group.substations, substation);
}

const SelectedFeeder* find_selected_feeder(const SelectionGroup& group, FeederId feeder) {
  const auto& feeders = group.selection.feeders;
  const auto found = std::ranges::lower_bound(feeders, feeder, {}, &SelectedFeeder::feeder);
  return found != feeders.end() && found->feeder == feeder ? &*found : nullptr;
}

const SelectedUnit* find_selected_unit(const SelectionGroup& group, UnitId unit) {
  const auto found = std::ranges::find(group.selection.units, unit, &SelectedUnit::unit);
  return found != group.selection.units.end() ? &*found : nullptr;
}

bool has_report(const StoredEvent& event, std::uint32_t detector, const EventRecord& report) {
  return std::ranges::count(event.reports, detector, &StoredReport::detector) >=
             max_statements_per_node ||
         std::ranges::any_of(event.reports, [&](const StoredReport& stored) {
           return stored.detector == detector && stored.record.id == report.id &&
                  is_same_report(stored.record, report);
         });
}

bool has_selection(const StoredEvent& event, SubstationId substation, const Selection& selection) {
  std::ptrdiff_t group_count = 0;
  for (const SelectionGroup& group : event.selections) {
    if (!has_member(group, substation)) {
      continue;
    }
    if (is_group_of(group, selection)) {
      return std::ranges::all_of(selection.feeders,
                                 [&](const SelectedFeeder& selected) {
                                   return find_selected_feeder(group, selected.feeder) != nullptr;
                                 }) &&
             std::ranges::all_of(selection.units, [&](const SelectedUnit& selected) {
               return find_selected_unit(group, selected.unit) != nullptr;
             });
    }
    ++group_count;
  }
  return group_count >= max_statements_per_node;
}

void add_selection(StoredEvent& event, SubstationId substation, const Selection& selection) {
  auto group = std::ranges::find_if(
      event.selections, [&](const SelectionGroup& other) { return is_group_of(other, selection); });
  if (group == event.selections.end()) {
    group = event.selections.insert(
        group, SelectionGroup{{selection.report, selection.version, selection.default_table}});
  }
  if (!has_member(*group, substation)) {
    group->substations.insert(std::ranges::upper_bound(group->substations, substation), substation);
  }
  auto& units = group->selection.units;
  for (const SelectedUnit& selected : selection.units) {
    if (find_selected_unit(*group, selected.unit) == nullptr) {
      units.insert(std::ranges::upper_bound(units, selected.unit, {}, &SelectedUnit::unit),
                   selected);
    }
  }
  auto& feeders = group->selection.feeders;
  for (const SelectedFeeder& selected : selection.feeders) {
    if (find_selected_feeder(*group, selected.feeder) == nullptr) {
      feeders.insert(
          std::ranges::upper_bound(feeders, selected.feeder, {}, &SelectedFeeder::feeder),
          selected);
    }
  }
}

std::vector<Version> list_stated_versions(const StoredEvent& event) {
  std::vector<Version> versions;
  for (const auto* const trips : {&event.trips, &event.unit_trips}) {
    for (const StoredTrip& stored : *trips) {
      if (is_version_evidence(stored) &&
          (versions.empty() || versions.back() != stored.trip.version)) {
        versions.push_back(stored.trip.version);
      }
    }
  }
  std::vector<Version> empty_versions;
  for (const SelectionGroup& group : event.selections) {
    (group.selection.feeders.empty() && group.selection.units.empty() ? empty_versions : versions)
        .push_back(group.selection.version);
  }
  return versions.empty() ? empty_versions : versions;
}

}  // namespace

const EventRecord* find_statement_report(const Statement& statement) {
  const auto* const selection = std::get_if<Selection>(&statement);
  return selection != nullptr ? &selection->report : std::get_if<EventRecord>(&statement);
}

bool has_statement(const StoredEvent& event, const NodeStatement& stated) {
  const auto* const selection = std::get_if<Selection>(&stated.statement);
  return selection != nullptr
             ? has_selection(event, stated.node.index, *selection)
             : has_report(event, stated.node.index, std::get<EventRecord>(stated.statement));
}

void add_statement(StoredEvent& event, const NodeStatement& stated) {
  if (const auto* const selection = std::get_if<Selection>(&stated.statement)) {
    add_selection(event, stated.node.index, *selection);
  } else {
    event.reports.push_back({stated.node.index, std::get<EventRecord>(stated.statement)});
  }
}

bool is_version_evidence(const StoredTrip& stored) {
  return !stored.is_inferred && stored.trip.cause != TripCause::makeup;
}

std::optional<Version> find_stated_version(const StoredEvent& event) {
  const std::vector<Version> versions = list_stated_versions(event);
  return versions.empty() ? std::nullopt : std::optional(std::ranges::max(versions));
}

bool is_version_stated(const StoredEvent& event, Version version) {
  return std::ranges::count(list_stated_versions(event), version) > 0;
}

std::optional<TableId> find_stated_default(const StoredEvent& event) {
  std::map<TableId, std::size_t> counts;
  for (const SelectionGroup& group : event.selections) {
    if (group.selection.version == default_version) {
      counts[group.selection.default_table] += group.substations.size();
    }
  }
  const auto most =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  return most != counts.end() ? std::optional(most->first) : std::nullopt;
}

bool is_report_used(const StoredEvent& event, const EventRecord& report) {
  return std::ranges::any_of(event.selections, [&](const SelectionGroup& group) {
    return group.selection.version == event.used_version &&
           is_same_report(group.selection.report, report);
  });
}

const EventRecord* find_used_report(const StoredEvent& event) {
  const EventRecord* preferred = nullptr;
  for (const StoredReport& report : event.reports) {
    if (event.used_version == event.entry.table.version && is_report_used(event, report.record) &&
        (preferred == nullptr || outranks_report(report.record, *preferred))) {
      preferred = &report.record;
    }
  }
  return preferred;
}

bool is_target_open(const StoredEvent& event, ActuatorId actuator) {
  if (actuator.is_unit()) {
    const UnitId unit = actuator.get_unit();
    return std::ranges::binary_search(event.open_units, unit) ||
           std::ranges::any_of(event.selections, [&](const SelectionGroup& group) {
             const SelectedUnit* const selected = find_selected_unit(group, unit);
             return selected != nullptr && selected->earlier_position == EarlierPosition::open;
           });
  }
  const FeederId feeder = actuator.get_feeder();
  return std::ranges::binary_search(event.open_targets, feeder) ||
         std::ranges::any_of(event.selections, [&](const SelectionGroup& group) {
           const SelectedFeeder* const selected = find_selected_feeder(group, feeder);
           return selected != nullptr && selected->earlier_position == EarlierPosition::open;
         });
}

bool is_default_target_refuted(const StoredEvent& event, SubstationId substation, FeederId feeder) {
  bool has_stated = false;
  for (const SelectionGroup& group : event.selections) {
    if (group.selection.version == default_version && has_member(group, substation)) {
      if (find_selected_feeder(group, feeder) != nullptr) {
        return false;
      }
      has_stated = true;
    }
  }
  return has_stated;
}

}  // namespace ras

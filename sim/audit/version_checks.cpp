// P1: every trip comes from one committed version, and overlapping losses share it.

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

bool names_version(const Command& trip, Version version) {
  return trip.version == version || std::ranges::count(trip.alternative_versions, version) > 0;
}

/// A storm outlasts any table. It may move to a version that was computed after it began.
bool is_handover(const RunRecords& run, const Loss& loss, Version first, Version second) {
  const auto older = run.tables.find(std::min(first, second));
  const auto newer = run.tables.find(std::max(first, second));
  return older != run.tables.end() && newer != run.tables.end() &&
         list_open_losses(run, older->second, loss).front().front()->time <
             std::min(newer->second.snapshot.to, loss.time - overlap_window);
}

bool is_acknowledged(const RunRecords& run, const Command& trip) {
  const auto items = run.acknowledgements.find(trip.event_id);
  return trip.has_operated && items != run.acknowledgements.end() &&
         items->second.contains(trip.feeder);
}

/// Compares the trips for the second loss with the version of the first, which may be the same.
void check_shared_version(const Audit& audit, const ExpectedShed& first,
                          const ExpectedShed& second) {
  const RunRecords& run = audit.run;
  const Version version = first.table->version;
  const auto list_trips = [&](const Loss& loss, bool has_version) {
    std::vector<const Command*> trips = run.trips[loss.index];
    std::erase_if(trips, [&](const Command* trip) {
      return trip->cause != "table" || names_version(*trip, version) != has_version ||
             (!has_version && is_handover(run, loss, version, trip->version));
    });
    return trips;
  };
  const std::vector<const Command*> agreeing = list_trips(*first.loss, true);
  const std::vector<const Command*> differing = list_trips(*second.loss, false);
  const auto find_excuse = [&] {
    Excuse excuse = find_expiry(run, first, *second.loss);
    for (const auto& trips : {differing, agreeing}) {
      for (auto trip = trips.begin(); trip != trips.end() && excuse == nullptr; ++trip) {
        excuse = find_disagreement(run, second, run.get_substation((*trip)->feeder));
      }
    }
    return excuse;
  };
  const bool is_mixed = !agreeing.empty() && !differing.empty();
  audit.findings.check("P1 one version", {!is_mixed, find_excuse},
                       "event {} tripped feeders on version {}, and event {} on version {}",
                       first.loss->name, version, second.loss->name,
                       is_mixed ? differing.front()->version : version);
  const auto is_stored = [&](const Command* trip) { return is_acknowledged(run, *trip); };
  if (std::ranges::any_of(agreeing, is_stored) && std::ranges::any_of(differing, is_stored)) {
    audit.findings.check("P1 mixed alarm",
                         run.has_controller_alarm("mixed_versions", {first.loss->time}),
                         "event {} mixed versions, and no alarm said so", second.loss->name);
  }
}

/// The history names a version that the loss was shed on, unless the operators were told of a mix.
void check_recorded_version(const Audit& audit, const ExpectedShed& shed) {
  const RunRecords& run = audit.run;
  const Loss& loss = *shed.loss;
  std::vector<const Command*> trips = run.trips[loss.index];
  std::erase_if(trips, [&](const Command* trip) {
    return trip->cause != "table" || !is_acknowledged(run, *trip);
  });
  if (trips.empty() || !loss.history_version) {
    return;
  }
  const auto find_excuse = [&] {
    Excuse excuse = nullptr;
    for (auto trip = trips.begin(); trip != trips.end() && excuse == nullptr; ++trip) {
      excuse = find_disagreement(run, shed, run.get_substation((*trip)->feeder));
    }
    return excuse_if(run.has_controller_alarm("mixed_versions", {loss.time}), excuse);
  };
  const Version version = *loss.history_version;
  audit.findings.check(
      "P1 recorded version",
      {std::ranges::any_of(trips,
                           [&](const Command* trip) { return names_version(*trip, version); }),
       find_excuse},
      "event {} tripped feeders on version {}, but the history has version {}", loss.name,
      trips.front()->version, version);
}

void check_commits(const Audit& audit) {
  const RunRecords& run = audit.run;
  for (const auto& [version, digests] : run.commits) {
    audit.findings.check("P1 committed version", digests.size() == 1,
                         "version {} has {} contents that a majority stored", version,
                         digests.size());
  }
  for (const Loss& loss : run.losses) {
    for (const Command* const trip : run.trips[loss.index]) {
      if (trip->cause == "table") {
        const auto table = run.tables.find(trip->version);
        audit.findings.check(
            "P1 committed version",
            table != run.tables.end() && table->second.committed_at <= trip->time,
            "event {}: feeder {} tripped on version {}, which no majority had stored as archived",
            loss.name, trip->feeder, trip->version);
      }
    }
  }
}

}  // namespace

void check_versions(const Audit& audit) {
  check_commits(audit);
  for (auto first = audit.sheds.begin(); first != audit.sheds.end(); ++first) {
    check_recorded_version(audit, *first);
    for (auto second = first; first->table != nullptr && second != audit.sheds.end() &&
                              second->loss->time - first->loss->time <= overlap_window;
         ++second) {
      check_shared_version(audit, *first, *second);
    }
  }
}

}  // namespace ras::sim::audit

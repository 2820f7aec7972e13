#include "sim/audit/early_commands.hpp"

#include "base/actuator.hpp"
#include "sim/audit/expected_shed.hpp"

namespace ras::sim::audit {
namespace {

/// is_stored_as_mixed takes a HistoryEpisode, and is_in_entry a table and its open losses.
void assign_winning_version(const RunRecords& run, Command& command, const auto& is_stored_as_mixed,
                            const auto& is_in_entry) {
  const Loss* const loss = command.loss;
  if (loss == nullptr || command.cause != "table" || !loss->history_version ||
      loss->history == nullptr || !loss->history->mixed_feeders ||
      is_stored_as_mixed(*loss->history) || command.version == *loss->history_version ||
      command.time > loss->time + run.trip_deadline) {
    return;
  }
  const auto is_selected = [&](Version version) {
    const auto table = run.tables.find(version);
    return table != run.tables.end() &&
           std::ranges::any_of(
               list_open_losses(run, table->second, run.find_latest_loss(command.time)),
               [&](const Losses& open) { return is_in_entry(table->second, open); });
  };
  if (is_selected(command.version) && is_selected(*loss->history_version)) {
    command.version = *loss->history_version;
  }
}

}  // namespace

void assign_winning_versions(RunRecords& run) {
  for (std::vector<Command>& commands : run.commands) {
    for (Command& command : commands) {
      assign_winning_version(
          run, command,
          [&](const HistoryEpisode& episode) {
            return episode.mixed_feeders->contains(command.feeder);
          },
          [&](const Table& table, const Losses& open) {
            return compute_entry(table, open).contains(command.feeder);
          });
    }
  }
  for (UnitCommand& command : run.unit_commands) {
    assign_winning_version(
        run, command,
        [&](const HistoryEpisode& episode) {
          return episode.mixed_units.contains(ActuatorId(command.unit).index);
        },
        [&](const Table& table, const Losses& open) {
          return compute_unit_entry(table, open).contains(command.unit);
        });
  }
}

}  // namespace ras::sim::audit

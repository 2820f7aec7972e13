#pragma once

#include "sim/equipment/command_inputs.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/equipment/shared_grid.hpp"
#include "sim/equipment/unit_commands.hpp"

namespace ras::sim {

/// The breakers of one substation's registered units. Like BreakerPanel, it remembers no event.
class UnitPanel {
 public:
  UnitPanel(const SharedGrid& shared, SubstationId substation,
            std::filesystem::path record_directory);

  /// Schedules the opening of the unit, if the command trips it.
  void handle_command(const ReceivedCommand& received);
  /// Whether a command has opened the unit. The grid process follows one step later.
  bool is_open_by_command(UnitId unit, TimePoint now) const;
  /// The first commanded opening after the time, or no_deadline.
  TimePoint find_next_opening(TimePoint time) const;
  /// Appends the commands handled so far to actuators.jsonl.
  void write_records();

 private:
  /// Returns false if the unit is open or is about to open.

  const SharedGrid& shared_;
  SubstationId substation_;
  std::filesystem::path record_directory_;
  /// Of the last command that operated each unit.
  std::map<UnitId, TimePoint> opening_times_;
  std::vector<HandledUnitCommand> handled_;
};

}  // namespace ras::sim

#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/message_order.hpp"
#include "net/goose/port.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/equipment/shared_grid.hpp"
#include "sim/equipment/unit_commands.hpp"

namespace ras::sim {

/// The control block to which a substation's unit breakers subscribe. Its data set has the members
/// of goose/command_data_set.hpp for each of the substation's registered units, in ascending order.
ControlBlock make_unit_control_block(SubstationId substation);

/// The breakers of one substation's registered units. Like BreakerPanel, it remembers no event.
class UnitPanel {
 public:
  UnitPanel(const SharedGrid& shared, SubstationId substation,
            std::filesystem::path record_directory);

  /// Schedules the opening of each unit that the message trips.
  void handle_message(const goose::ReceivedPdu& message);
  /// Appends the commands handled so far to actuators.jsonl.
  void write_records();

 private:
  HandledUnitCommand apply_command(UnitId unit, const BreakerCommand& command, bool is_test,
                                   TimePoint received_at);
  /// Returns false if the unit is open or is about to open.
  bool schedule_opening(SharedUnit& unit, TimePoint time);

  const SharedGrid& shared_;
  SubstationId substation_;
  std::filesystem::path record_directory_;
  ControlBlock block_;
  UnitSet units_;
  goose::MessageOrder order_;
  std::vector<goose::Member> members_;
  std::vector<HandledUnitCommand> handled_;
};

}  // namespace ras::sim

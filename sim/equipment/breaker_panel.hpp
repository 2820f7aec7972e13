#pragma once

#include "sim/equipment/command_inputs.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/equipment/shared_grid.hpp"

namespace ras::sim {

/// The feeder breakers of one substation. A breaker obeys the level of its trip and close inputs
/// and remembers no event, so it hides no repeated or late command.
class BreakerPanel {
 public:
  BreakerPanel(const SharedGrid& shared, SubstationId substation,
               const std::filesystem::path& record_directory);

  void handle_command(const ReceivedCommand& received);
  /// Appends the commands handled so far to breakers.jsonl.
  void write_records();

 private:
  struct HandledCommand {
    BreakerCommand command;
    TimePoint received_at;
    float load_mw = 0;
    bool is_test = false;
    bool is_expired = false;
    bool has_operated = false;
  };

  const SharedGrid& shared_;
  SubstationId substation_;
  std::vector<HandledCommand> handled_;
  RecordFile records_;
};

}  // namespace ras::sim

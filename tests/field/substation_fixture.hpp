#pragma once

#include <fmt/format.h>

#include "substation/substation.hpp"
#include "tests/field/field_fixture.hpp"

namespace ras {

/// A substation with feeders 0 to 9 that holds version 5, at 10.5 s.
class SubstationTest : public FieldFixture {
 protected:
  SubstationTest() {
    restart();
    push_table(5);
    advance_to(10'500ms);
  }

  void restart(const StoredFiles& stored = {}, Duration clock_error = {}) {
    std::vector<FeederConfig> feeders;
    feeders.reserve(layout.feeder_count);
    for (FeederId feeder = 0; feeder < 9; ++feeder) {
      feeders.push_back({feeder});
    }
    feeders.push_back({9, UnderfrequencyStage{49, 100ms}});
    node = std::make_unique<SubstationNode>(NodeId{Role::substation, 0}, layout, 0, feeders,
                                            make_image(0, make_table(0)), stored,
                                            ClockReading{now, TimePoint(now + clock_error)});
  }

  EventRecord make_event(ContingencyId contingency, Version version, Duration age = 20ms,
                         Duration hold = {}) {
    const TableId pin = get_table_id(version);
    return {{contingency, 1},
            TimePoint(now - age),
            pin,
            pin.snapshot_time - timing::settling_time,
            hold};
  }

  void report_feeder(FeederId feeder, bool is_closed, float load_mw = 2, bool is_valid = true) {
    deliver_sample({{PointKind::feeder, feeder}, load_mw, is_closed, is_valid});
  }

  /// Such as "3 table 6 0-1": feeder, cause, version, event.
  std::vector<std::string> take_commands() {
    std::vector<std::string> descriptions;
    for (const BreakerCommand& command : std::exchange(node->get_actions().commands, {})) {
      descriptions.push_back(command.action == BreakerAction::close
                                 ? fmt::format("{} close", command.feeder)
                                 : fmt::format("{} {} {} {}", command.feeder,
                                               to_string(command.cause), command.version,
                                               command.event ? to_string(*command.event) : "none"));
    }
    return descriptions;
  }

  /// Completes the pending writes, and records those that are durable in disk.
  void finish_writes(bool is_durable = true) {
    advance_to(now);
    for (const FileWrite& write : std::exchange(node->get_actions().writes, {})) {
      if (is_durable) {
        (write.file == StoredFile::journal ? disk.journal : disk.default_table) = write.content;
      }
      node->handle_write_result(write.file, is_durable, now);
    }
  }

  StoredFiles disk;
};

}  // namespace ras

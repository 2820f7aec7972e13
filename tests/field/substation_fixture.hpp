#pragma once

#include <fmt/format.h>

#include "field/substation/substation.hpp"
#include "scheme/table/default_codec.hpp"
#include "tests/field/field_fixture.hpp"

namespace ras {

/// A substation with feeders 0 to 9 and two units that holds version 5, at 10.5 s.
class SubstationTest : public FieldFixture {
 protected:
  SubstationTest() {
    restart();
    push_table(5);
    advance_to(10'500ms);
  }

  void restart(const StoredFiles& stored = {}, Duration clock_error = {}) {
    restart_unconfirmed(stored, clock_error);
    confirm_time();
    advance_to(now + 20ms);
  }

  void restart_unconfirmed(const StoredFiles& stored = {}, Duration clock_error = {}) {
    std::vector<FeederConfig> feeders;
    feeders.reserve(layout.feeder_count);
    for (FeederId feeder = 0; feeder < 9; ++feeder) {
      feeders.push_back({feeder});
    }
    feeders.push_back({9, UnderfrequencyStage{49, 100ms}});
    const std::array units = {UnitConfig{fast_unit, 50ms}, UnitConfig{slow_unit, 150ms}};
    node = std::make_unique<SubstationNode>(NodeId{Role::substation, 0}, layout, 0, feeders,
                                            make_image(0, make_table(0)), stored,
                                            ClockReading{now, TimePoint(now + clock_error)}, units);
  }

  /// With no table, and a stored default. Its share is the summed loss from 30 to 38 MW.
  /// Contingency 0 is a unit of 34 MW at nominal load, and 1 is a line with a quota of 1 to 3 MW.
  void restart_on_default(const TableHeader& header = {}, float load_mw = 2,
                          std::int32_t nominal_kw = 2'000) {
    DefaultCommon common{
        layout.feeder_count, 1, 10'000, 500'000, 700, 1100, 50'000, 30'000, 60'000};
    common.contingencies = {{.loss_permille = 1000,
                             .min_power_kw = -10'000,
                             .max_power_kw = 100'000,
                             .light_power_kw = 25'000,
                             .peak_power_kw = 37'000},
                            {.min_power_kw = -100'000,
                             .max_power_kw = 100'000,
                             .light_power_kw = 10'000,
                             .peak_power_kw = 20'000,
                             .relief_kw = 10'000,
                             .allowance_kw = 15'000}};
    common.contingencies.push_back(
        {.state = ContingencyState::disarmed, .loss_permille = 1000, .max_power_kw = 100'000});
    common.reclose_lead_ms = 1000;
    common.inertia_kw_s_per_hz = 20'000;
    common.min_nadir_millihertz = 49'000;
    common.first_stage_millihertz = 48'800;
    common.secure_deficit_kw = 6'000;
    DefaultSubstation substation{0, 20'000, 8'000, 500, {}, {{1, {1'000, 3'000}}}};
    for (FeederId feeder = 0; feeder < 9; ++feeder) {
      substation.feeders.push_back({feeder, nominal_kw});
    }
    TableImage image{.header = header};
    image.id.snapshot_time = TimePoint(1s);
    image.common = encode_default_common(common);
    image.zones = {encode_default_zone({0, {substation}})};
    restart({disk.journal, encode_table_image(image)});
    for (const DefaultFeeder& listed : substation.feeders) {
      report_feeder(listed.feeder, true, load_mw);
    }
  }

  EventRecord make_event(ContingencyId contingency, Version version, Duration age = 20ms,
                         Duration hold = {}) {
    return {{contingency, 1}, TimePoint(now - age), get_table_id(version), hold};
  }

  void report_feeder(FeederId feeder, bool is_closed, float load_mw = 2, bool is_valid = true) {
    deliver_sample({{PointKind::feeder, feeder}, load_mw, is_closed, is_valid});
  }

  /// Such as "3 table 6 0-1": feeder, cause, version, event.
  std::vector<std::string> take_commands() {
    std::vector<std::string> descriptions;
    for (const BreakerCommand& command : std::exchange(node->get_actions().commands, {})) {
      const std::string name = command.actuator.is_feeder() ? std::to_string(command.actuator.index)
                                                            : to_string(command.actuator);
      descriptions.push_back(command.action == BreakerAction::close
                                 ? fmt::format("{} close", name)
                                 : fmt::format("{} {} {} {}", name, to_string(command.cause),
                                               command.version,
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

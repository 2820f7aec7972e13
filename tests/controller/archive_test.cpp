// A record that leaves the history is in the archive.

#include <nlohmann/json.hpp>
#include <sstream>

#include "controller/api/archive_format.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class Archive : public ControllerCluster {
 protected:
  void restart_controllers() {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
    }
    run_until_armed();
  }

  /// The member at pointer, of each record of the kind in one controller's archive.
  std::vector<nlohmann::json> list_archived(std::uint32_t index, const std::string& kind,
                                            const std::string& pointer) {
    std::vector<nlohmann::json> values;
    for (const auto& [log_index, records] : nodes[index].archive) {
      std::istringstream text(api::format_archive(*records, get_history()));
      for (std::string line; std::getline(text, line);) {
        if (const auto document = nlohmann::json::parse(line); document.at("kind") == kind) {
          values.push_back(document.at("record").at(nlohmann::json::json_pointer(pointer)));
        }
      }
    }
    return values;
  }
};

TEST_F(Archive, RecordsBeyondTheLimitAreArchivedAfterAnAlarm) {
  retention = {.settings_revision_count = 100, .action_count = 10};
  restart_controllers();
  for (std::uint64_t revision = 0; revision <= 10; ++revision) {
    EXPECT_EQ(has_alarm(0, alarm_names::history_full), revision >= 9) << revision;
    execute(0, RollBackSettings{revision, revision});
    run_for(1500ms);
  }
  EXPECT_THAT(get_history().actions, SizeIs(10));
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_THAT(list_archived(index, "action", "/description"),
                ElementsAre("roll settings back to revision 0"));
  }
}

TEST_F(Archive, UnarchivedRecordsSurviveSnapshotsAndRestarts) {
  retention = {.event_count = 1,
               .other_trip_count = 1,
               .settings_revision_count = 1,
               .model_revision_count = 1};
  snapshot_threshold_entries = 2;
  for (Node& node : nodes) {
    node.is_archive_writable = false;
  }
  restart_controllers();
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event);
  std::vector<nlohmann::json> expected_feeders(targets.begin(), targets.end());
  // A controller stores an event again while its registry has it.
  run_for(TrackingParameters::event_horizon + 2s);
  open_targets(trip_contingency(find_large_contingency()));
  run_for(3s);
  expected_feeders.emplace_back(0);
  for (std::uint32_t index = 0; index < 2; ++index) {
    const TripRecord trip{
        .actuator = index, .cause = TripCause::underfrequency, .commanded_at = get_now()};
    send_to_controllers(get_substation(index), Confirmation{{}, {trip}, get_now()});
    const ChangeModel change{
        index, encode_model(model), "test", {index, make_default_settings(model)}};
    ASSERT_EQ(execute(0, change).status, CommandStatus::committed);
  }
  run_for(10s);
  EXPECT_TRUE(has_alarm(0, alarm_names::disk_failure));
  restart_controllers();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    nodes[index].is_archive_writable = true;
    run_for(3s);
    EXPECT_FALSE(has_alarm(index, alarm_names::disk_failure));
    EXPECT_THAT(list_archived(index, "event", "/event_id"), ElementsAre(to_string(event.id)));
    EXPECT_THAT(list_archived(index, "episode", "/version"), ElementsAre(event.table.version));
    EXPECT_EQ(list_archived(index, "trip", "/feeder"), expected_feeders);
    EXPECT_THAT(list_archived(index, "settings", "/revision"), ElementsAre(0, 1));
    EXPECT_THAT(list_archived(index, "model", "/grid/feeders/0/name"),
                ElementsAre(model.feeders[0].name));
  }
}

}  // namespace
}  // namespace ras

#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "grid/grid_model.hpp"
#include "sim/audit/audit.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {

using nlohmann::json;

/// The worked example of docs/reference/table-format.md.
json make_example_table();

/// The records of a correct run, for tests to damage. Times are in milliseconds.
///
/// The grid has the example table's 6 feeders, one at each substation, and 3 controllers. Events
/// 0-1 at 5000 and 1-1 at 5050 form one episode on version 7. Feeder 0 is the target of the first,
/// and feeders 1 and 3 are those of the second.
class RecordedRunTest : public testing::Test {
 protected:
  RecordedRunTest();

  void add_record(const std::string& file, double time_ms, json record);
  void add_step(double time_ms, const std::string& action, json keys = json::object());
  /// Adds an operation of the breaker, with the members of changes replaced.
  void add_trip(double time_ms, int feeder, const std::string& event_id,
                const json& changes = json::object());
  void add_reports(double time_ms, int feeder, const std::string& event_id,
                   const std::string& status);
  void add_alarm(double time_ms, const std::string& node, const std::string& alarm,
                 const std::string& subject = "");
  /// Every controller stores the version. Its table is the example, with a snapshot 100 ms before.
  void add_version(double time_ms, int version, const std::string& digest);
  /// Both act on the file's records that have all members of filter.
  void change_records(const std::string& file, const json& filter, const json& changes);
  void erase_records(const std::string& file, const json& filter);
  /// Removes the target's trip from every record, and has each controller report the status.
  void fail_target(int feeder, const std::string& status);
  /// Makes the substation unreachable, and fails its target.
  void cut_off_from_detectors(int substation);
  void add_partition(double time_ms, const std::string& node, const json& others);
  /// As add_trip for event 1-1, and adds the trip to the history.
  void add_recorded_trip(double time_ms, int feeder, const json& changes);
  void add_underfrequency_trip(double time_ms, int feeder, double load_mw);

  /// Writes the records and audits them. Returns the names of the violated promises.
  std::vector<std::string> list_violated_promises();

  const json controllers_ = {"controller:0", "controller:1", "controller:2"};
  TemporaryDirectory directory_;
  std::map<std::string, std::vector<json>> records_;
  std::map<std::string, json> tables_;
  GridModel grid_;
  json description_;
  AuditResult result_;
  json summary_;
};

}  // namespace ras::sim

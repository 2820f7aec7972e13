#include "sim/runner/event_labels.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "sim/runner/read_back.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;
using testing::ElementsAre;

class EventLabelsTest : public testing::Test {
 protected:
  void add_record(const char* file, const char* event_id, Duration time) const {
    std::ofstream(directory.get_path() / file, std::ios::app)
        << json{{"time_us", time.count()}, {"event_id", event_id}, {"contingency", 7}} << '\n';
  }

  std::vector<std::string> read_ids(const char* file) const {
    std::vector<std::string> ids;
    for (const json& record : read_records(directory.get_path(), file)) {
      ids.push_back(record.at("event_id"));
    }
    return ids;
  }

  TemporaryDirectory directory;
};

TEST_F(EventLabelsTest, ALossTakesTheStoredNameAndFalseOrMissedEventsStayApart) {
  add_record("detections.jsonl", "7-1", 10s);
  add_record("breakers.jsonl", "7-900", 10'020ms);
  add_record("breakers.jsonl", "7-950", 10'030ms);
  add_record("episodes.jsonl", "7-950", 0s);
  add_record("breakers.jsonl", "7-2", 15s);
  add_record("detections.jsonl", "7-2", 20s);
  unify_event_ids(directory.get_path());
  EXPECT_THAT(read_ids("detections.jsonl"), ElementsAre("7-950", "7-4000000002"));
  EXPECT_THAT(read_ids("breakers.jsonl"), ElementsAre("7-950", "7-950", "7-2"));
}

TEST_F(EventLabelsTest, TwoStoredEventsOfOneLossKeepTheirNames) {
  add_record("detections.jsonl", "7-1", 10s);
  for (const char* const id : {"7-1", "7-2"}) {
    add_record("breakers.jsonl", id, 10'020ms);
    add_record("episodes.jsonl", id, 0s);
  }
  unify_event_ids(directory.get_path());
  EXPECT_THAT(read_ids("breakers.jsonl"), ElementsAre("7-1", "7-2"));
}

}  // namespace
}  // namespace ras::sim

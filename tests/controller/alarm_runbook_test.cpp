#include <gmock/gmock.h>

#include "arming/types/arming_alarm.hpp"
#include "base/files.hpp"
#include "controller/types/feed_item.hpp"

namespace ras {
namespace {

TEST(AlarmRunbook, HasASectionForEveryAlarm) {
  std::vector<std::string> names(alarm_names::all.begin(), alarm_names::all.end());
  names.insert(names.end(), arming_alarm_names.begin(), arming_alarm_names.end());
  for (const std::string_view name : field_alarm_names) {
    names.push_back("node_" + std::string(name));
  }
  const std::string runbook = read_file(RAS_DOCS_DIRECTORY "/alarms.md");
  for (const std::string& name : names) {
    EXPECT_TRUE(runbook.find("\n### " + name + "\n") != std::string::npos) << name;
  }
}

}  // namespace
}  // namespace ras

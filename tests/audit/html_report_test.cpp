#include "sim/report/html_report.hpp"

#include "base/files.hpp"
#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

using HtmlReportTest = RecordedRunTest;

TEST_F(HtmlReportTest, HasThePlotsAndViolationsAndEscapesNames) {
  fail_target(3, "unreachable");
  list_violated_promises();
  const std::string page = read_file(write_html_report(directory_.get_path()));
  for (const char* text :
       {"Trips by latency", "Frequency, Hz", "Highest branch loading", "<polyline", "<rect",
        "<circle", "was never commanded", "&#60;unit&#62;"}) {
    EXPECT_THAT(page, HasSubstr(text));
  }
  for (const char* text : {"<unit>", "<example>", "src=", "href=", "nan"}) {
    EXPECT_THAT(page, Not(HasSubstr(text)));
  }
}

TEST_F(HtmlReportTest, HandlesARunWithNoRecords) {
  for (auto& [name, records] : records_) {
    records.clear();
  }
  list_violated_promises();
  const std::string page = read_file(write_html_report(directory_.get_path()));
  EXPECT_THAT(page, HasSubstr("0 events"));
  EXPECT_THAT(page, Not(HasSubstr("nan")));
}

}  // namespace
}  // namespace ras::sim

// Each file in traces/ holds inputs, with the estimator's expected answers between them. A line
// "---" starts another trace on a new estimator. trace_player.hpp has the syntax.

#include <gtest/gtest.h>

#include <filesystem>

#include "base/files.hpp"
#include "tests/estimation/trace_player.hpp"

namespace ras {
namespace {

std::vector<std::string> list_trace_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(RAS_TRACE_DIRECTORY)) {
    names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

class EstimatorTrace : public testing::TestWithParam<std::string> {};

TEST_P(EstimatorTrace, GivesTheExpectedAnswers) {
  const std::string text =
      read_file(std::filesystem::path(RAS_TRACE_DIRECTORY) / (GetParam() + ".txt"));
  for (std::size_t start = 0; start < text.size();) {
    const std::size_t end = std::min(text.find("---\n", start + 1), text.size());
    const std::string trace = text.substr(start, end - start);
    EXPECT_EQ(trace, TracePlayer().play_trace(trace));
    start = end;
  }
}

INSTANTIATE_TEST_SUITE_P(Traces, EstimatorTrace, testing::ValuesIn(list_trace_names()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace ras

#include "base/log.hpp"

#include <gtest/gtest.h>

#include <future>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/background_worker.hpp"
#include "base/file_descriptor.hpp"

namespace ras {
namespace {

/// Runs write_lines while nothing reads the log's pipe, then returns every line.
std::vector<nlohmann::json> capture_lines(const std::function<void(Log&)>& write_lines) {
  std::array<int, 2> ends{};
  check_system_call(pipe(ends.data()), "pipe");
  const FileDescriptor reader(ends[0]);
  std::string text;
  {
    std::jthread reader_thread;
    const FileDescriptor writer(ends[1]);
    Log log("substation:17", writer.get());
    write_lines(log);
    reader_thread = std::jthread([&] {
      std::array<char, 4096> buffer{};
      for (ssize_t size = 0; (size = read(reader.get(), buffer.data(), buffer.size())) > 0;) {
        text.append(buffer.data(), size);
      }
    });
  }
  std::vector<nlohmann::json> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(nlohmann::json::parse(line));
  }
  return lines;
}

TEST(Log, EachLineNamesTheNodeAndFitsInOneWrite) {
  const Duration start = read_monotonic_clock();
  auto lines = capture_lines([](Log& log) {
    log.write_alarm("degraded", true, {}, 7us);
    log.write("counters", {{"text", std::string(5000, 'x')}});
    log.write_alarm("disk_failure", true, std::string(5000, '\x01') + "\xff");
  });
  ASSERT_EQ(lines.size(), 3);
  EXPECT_EQ(lines[0], R"({"node":"substation:17","event":"alarm","alarm":"degraded",
                          "active":true,"monotonic_us":7})"_json);
  EXPECT_GE(lines[1].at("monotonic_us"), start.count());
  lines[1].erase("monotonic_us");
  EXPECT_EQ(lines[1], R"({"node":"substation:17","event":"counters","truncated":true})"_json);
  EXPECT_EQ(lines[2]["alarm"], "disk_failure");
}

TEST(Log, AStalledReaderBlocksNoCallerAndDropsAreCounted) {
  constexpr std::size_t written_count = 20'000;
  const auto lines = capture_lines([](Log& log) {
    for (std::size_t count = 0; count < written_count; ++count) {
      log.write("started");
    }
  });
  std::size_t dropped_count = 0;
  for (const nlohmann::json& line : lines) {
    dropped_count += line.value("dropped_line_count", 0);
  }
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(lines.size() + dropped_count, written_count);
}

TEST(LogDeathTest, ProcessExitsAlthoughNothingReadsTheLog) {
  const auto fill_log_and_exit = [] {
    alarm(30);
    std::array<int, 2> ends{};
    check_system_call(pipe(ends.data()), "pipe");
    {
      Log log("substation:17", ends[1]);
      for (int count = 0; count < 200; ++count) {
        log.write("counters", {{"text", std::string(1000, 'x')}});
      }
    }
    _exit(0);
  };
  EXPECT_EXIT(fill_log_and_exit(), testing::ExitedWithCode(0), "");
}

TEST(BackgroundWorker, RefusesJobsPastItsBoundAndFinishesTheRest) {
  std::promise<void> has_started;
  std::promise<void> may_finish;
  int run_count = 0;
  {
    BackgroundWorker worker(1);
    ASSERT_TRUE(worker.try_submit([&] {
      has_started.set_value();
      may_finish.get_future().wait();
    }));
    has_started.get_future().wait();
    EXPECT_TRUE(worker.try_submit([&] { ++run_count; }));
    EXPECT_FALSE(worker.try_submit([&] { ++run_count; }));
    may_finish.set_value();
  }
  EXPECT_EQ(run_count, 1);
}

}  // namespace
}  // namespace ras

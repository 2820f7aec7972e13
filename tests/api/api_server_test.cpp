#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <random>

#include "admin/client/event_stream_parser.hpp"
#include "grid/grid_file.hpp"
#include "tests/support/api_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t feed_capacity = 4;

class Api : public testing::Test {
 protected:
  void publish_reports(std::size_t report_count) {
    fixture.feed.publish({ReportBatch{std::vector<TargetReport>(report_count, {{1, 2}, 3})}}, {});
  }

  /// "ID TYPE" for each event up to the first status.
  std::vector<std::string> read_backlog(const std::string& last_event_id) {
    std::vector<std::string> events;
    client.read_stream(last_event_id, [&](const StreamEvent& event) {
      events.push_back(event.id + " " + event.type);
      return event.type != "status";
    });
    return events;
  }

  ApiFixture fixture{{24, 3, 96, 8}, feed_capacity};
  ApiClient client = fixture.make_client();
};

TEST_F(Api, StreamResumesOrSaysThatItCannot) {
  for (int batch = 0; batch < 6; ++batch) {
    publish_reports(1);
  }
  EXPECT_THAT(read_backlog(""), ElementsAre("7-6 status"));
  EXPECT_THAT(read_backlog("7-4"), ElementsAre("7-5 report", "7-6 report", "7-6 status"));
  EXPECT_THAT(read_backlog("7-1"), ElementsAre("7-2 reset", "7-3 report", "7-4 report",
                                               "7-5 report", "7-6 report", "7-6 status"));
  for (const char* const foreign_id : {"8-4", "7-9", "7-x"}) {
    EXPECT_THAT(read_backlog(foreign_id), ElementsAre("7-2 reset", "7-3 report", "7-4 report",
                                                      "7-5 report", "7-6 report", "7-6 status"));
  }
}

TEST_F(Api, ControllerWithoutALeaseAcceptsOnlyTheRecoveryUser) {
  fixture.has_account_lease = false;
  fixture.activate_next_version();
  for (const char* const path : {"/session", "/status", "/events?allow_stale=true", "/stream"}) {
    const ApiResponse response = client.get(std::string("/api/v1") + path);
    EXPECT_EQ(response.status, http_status::unavailable) << path;
    EXPECT_THAT(response.get_error_message(), HasSubstr("or the user admin"));
  }
  EXPECT_EQ(fixture.make_admin_client().get("/api/v1/status").status, http_status::ok);
}

TEST_F(Api, PreviewRefusesAModelThatIsTooLargeToCommit) {
  GridModel grid = fixture.grid;
  std::mt19937_64 random(grid.feeders.size());
  // The names have 3.8 MB that do not compress.
  for (std::size_t count = 0; count < 20'000; ++count) {
    Feeder& feeder = grid.feeders.emplace_back(Feeder{.bus = fixture.grid.feeders.front().bus});
    while (feeder.name.size() < 384) {
      feeder.name += fmt::format("{:016x}", random());
    }
  }
  const ApiResponse response = fixture.make_admin_client().post(
      "/api/v1/model/preview", {{"grid", convert_grid_to_json(grid)}});
  EXPECT_EQ(response.status, http_status::bad_request);
  EXPECT_THAT(response.get_error_message(), HasSubstr("when compressed"));
}

TEST_F(Api, StalledStreamBlocksNoOtherClient) {
  std::latch is_stalled(1);
  std::latch is_released(1);
  auto stalled = std::async(std::launch::async, [&] {
    fixture.make_client().read_stream("", [&](const StreamEvent&) {
      is_stalled.count_down();
      is_released.wait();
      return false;
    });
  });
  is_stalled.wait();
  // 25 MB in all, which is more than the sockets of the stalled stream can hold.
  int batch_count = 0;
  client.read_stream("", [&](const StreamEvent& event) {
    if (event.type == "report" || batch_count == 0) {
      publish_reports(10'000);
      ++batch_count;
    }
    return batch_count < 50;
  });
  is_released.count_down();
  stalled.get();
  EXPECT_EQ(batch_count, 50);
  EXPECT_EQ(client.get("/api/v1/status").status, http_status::ok);
}

TEST_F(Api, PagesRepeatAndOmitNothingWhileEventsArrive) {
  for (int event = 0; event < 5; ++event) {
    fixture.add_event(2);
  }
  std::vector<std::string> event_ids;
  std::string path = "/api/v1/events?limit=2";
  for (bool has_next = true; has_next; fixture.add_event(2)) {
    fixture.activate_next_version();
    const auto page = client.get(path).parse_json();
    for (const auto& item : page.at("items")) {
      event_ids.push_back(item.at("event_id"));
    }
    has_next = page.at("next_cursor").is_string();
    path = "/api/v1/events?limit=2&cursor=" + (has_next ? page.value("next_cursor", "") : "");
  }
  EXPECT_THAT(event_ids, ElementsAre("0-5", "0-4", "0-3", "0-2", "0-1"));
}

TEST_F(Api, PagesHaveBothRecordsOfASlowBreaker) {
  const TripRecord tripped{.actuator = 3, .commanded_at = ApiFixture::start_time};
  TripRecord failed = tripped;
  failed.outcome = TripOutcome::breaker_failed;
  fixture.history.other_trips =
      std::make_shared<std::vector<TripRecord>>(std::vector{failed, tripped});
  fixture.activate_next_version();
  const auto first = client.get("/api/v1/trips?limit=1").parse_json();
  const std::string cursor = first.at("next_cursor");
  const auto second = client.get("/api/v1/trips?limit=1&cursor=" + cursor).parse_json();
  ASSERT_EQ(second.at("items").size(), 1);
  EXPECT_NE(first.at("items"), second.at("items"));
}

TEST_F(Api, SequenceOfEventsKeepsNamesAsText) {
  fixture.grid.feeders[0].name = "=SUM(A1)";
  fixture.add_event(1);
  fixture.activate_next_version();
  EXPECT_THAT(client.get("/api/v1/events/0-1/sequence.csv").body,
              HasSubstr(":01.040000Z,40,event 0-1,tripped,0,'=SUM(A1),"));
}

TEST_F(Api, NotFoundFromAControllerWithoutAQuorumIsMarkedStale) {
  fixture.is_stale = true;
  fixture.activate_next_version();
  const ApiResponse response = client.get("/api/v1/commands/1?allow_stale=true");
  EXPECT_EQ(response.status, http_status::not_found);
  EXPECT_TRUE(response.is_stale);
}

TEST_F(Api, MetricsCoverTheWholeEpisode) {
  const EventId first{0, 1};
  StoredEvent missed{{first, ApiFixture::start_time}, first};
  missed.entry.feeders = {0, 1};
  fixture.history.insert_event(std::make_shared<StoredEvent>(missed));
  StoredEvent later{{{1, 1}, ApiFixture::start_time + 100ms}, first};
  later.entry.feeders = missed.entry.feeders;
  fixture.history.insert_event(std::make_shared<StoredEvent>(later));
  fixture.activate_next_version();
  EXPECT_THAT(client.get("/api/v1/metrics").body,
              HasSubstr("\nras_last_event_untripped_targets 2\n"));
}

TEST(EventStreamParser, GivesTheSameEventsWhereverTheTextIsDivided) {
  const std::string_view text = ": comment\n\nid: 7-1\nevent: report\ndata: []\n\ndata: 2\n\n";
  for (std::size_t division = 0; division <= text.size(); ++division) {
    EventStreamParser parser;
    std::vector<StreamEvent> events = parser.parse(text.substr(0, division));
    std::ranges::copy(parser.parse(text.substr(division)), std::back_inserter(events));
    EXPECT_THAT(events, ElementsAre(testing::FieldsAre("7-1", "report", "[]"),
                                    testing::FieldsAre("", "", "2")));
  }
}

}  // namespace
}  // namespace ras

// The stored traces and closings, the grouping into incidents, and the COMTRADE format.

#include <gmock/gmock.h>

#include "controller/incidents/comtrade.hpp"
#include "controller/incidents/incident.hpp"
#include "controller/incidents/outage_ends.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

constexpr TimePoint trace_origin{1'800'000'000s};

ReplicatedState make_trace_state(const RetentionLimits& limits = {}) {
  const GridModel& model = *get_test_model();
  return {model, make_default_settings(model), get_test_default_table(), limits};
}

RecordTrace make_trace_command(int index, float frequency_hz) {
  return {{.started_at = trace_origin + index * TraceSegment::length,
           .frequency_hz = std::vector<float>(50, frequency_hz)}};
}

RecordTrips make_eventless_trip(FeederId feeder, Duration time,
                                TripCause cause = TripCause::underfrequency) {
  return {.trips = {{{.actuator = feeder, .cause = cause, .commanded_at = trace_origin + time}}}};
}

TEST(TraceRecords, TheFirstSegmentOfAnIntervalStaysAndTheOldestExpire) {
  ReplicatedState state = make_trace_state({.trace_bytes = 3000});
  for (int index = 0; index < 100; ++index) {
    state.apply_command(make_trace_command(index, 50));
    state.apply_command(make_trace_command(index, 49));
  }
  SnapshotContent content = state.take_snapshot();
  const std::size_t size = encode_snapshot(content).size();
  const auto decoded = decode_snapshot(encode_snapshot(content));
  content.history.traces = std::make_shared<const TraceSegments>();
  EXPECT_LE(size - encode_snapshot(content).size(), 3000);
  const TraceSegments& segments = *decoded.value().history.traces;
  ASSERT_GE(segments.size(), 8);
  EXPECT_EQ(segments.back()->started_at, make_trace_command(99, 0).segment.started_at);
  for (const auto& segment : segments) {
    EXPECT_THAT(segment->frequency_hz, testing::Each(50));
  }
}

TEST(TraceRecords, NeitherIsWrittenBeforeTheUpgradeHasFinished) {
  EXPECT_EQ(get_required_format_level(LogCommand(make_trace_command(0, 50))), FormatLevel::level_2);
  ReplicatedState state = make_trace_state();
  state.apply_command(make_eventless_trip(3, 0s));
  state.apply_command(RecordClosedFeeders{.closed_at = {{3, trace_origin + 60s}}});
  EXPECT_THAT(*state.get_history().closings, testing::IsEmpty());
}

TEST(OutageEnds, AnOutageWithNoStoredCloseDoesNotTakeThatOfALaterTrip) {
  ReplicatedState state = make_trace_state();
  state.apply_command(make_eventless_trip(3, 0s));
  state.apply_command(RecordClosedFeeders{.closed_at = {{3, trace_origin + 60s}}});
  state.apply_command(RaiseFormatLevel{FormatLevel::level_2});
  state.apply_command(make_eventless_trip(3, 1000s));
  state.apply_command(RecordClosedFeeders{.closed_at = {{3, trace_origin + 1100s}}});
  state.apply_command(make_eventless_trip(3, 2000s));
  const std::vector<ActuatorId> unclosed{FeederId{3}};
  const OutageEnds ends(state.get_history(), unclosed, trace_origin);
  EXPECT_EQ(ends.find_end(FeederId{3}, trace_origin).state, OutageState::unknown);
  EXPECT_EQ(ends.find_end(FeederId{3}, trace_origin + 1000s).closed_at, trace_origin + 1100s);
  EXPECT_EQ(ends.find_end(FeederId{3}, trace_origin + 2000s).state, OutageState::open);
}

TEST(Incidents, AGapOfThirtySecondsSeparatesTwo) {
  ReplicatedState state = make_trace_state();
  FeederId feeder = 0;
  for (const Duration time : {58s, 0s, 29s, 88s}) {
    state.apply_command(make_eventless_trip(feeder++, time));
  }
  const std::vector<Incident> incidents = list_incidents(state.get_history());
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[0].other_trips.size(), 3);
  EXPECT_EQ(incidents[1].started_at, trace_origin + 88s);
}

TEST(Comtrade, WritesScaledValuesMissingValuesAndPlainNames) {
  const comtrade::Files files =
      comtrade::format_record({.station_name = "North, East",
                               .device_name = "17-3",
                               .nominal_hz = 50,
                               .started_at = trace_origin,
                               .triggered_at = trace_origin + 150ms,
                               .step = 100ms,
                               .sample_count = 3,
                               .analog_channels = {{"Frequency", "Hz", {50, NAN, 49.25}},
                                                   {"Tromsø\r\n", "MW", {-1500, 0, 1500.5}}},
                               .status_channels = {{"Event", trace_origin + 150ms}}});
  EXPECT_EQ(files.configuration,
            "North_ East,17-3,1999\r\n3,2A,1D\r\n"
            "1,Frequency,,,Hz,0.0001,50,0,-99998,99998,1,1,P\r\n"
            "2,Troms___,,,MW,0.1,0,0,-99998,99998,1,1,P\r\n"
            "1,Event,,,0\r\n50\r\n1\r\n10,3\r\n"
            "15/01/2027,08:00:00.000000\r\n15/01/2027,08:00:00.150000\r\nASCII\r\n1\r\n");
  EXPECT_EQ(files.data, "1,0,0,-15000,0\r\n2,100000,99999,0,0\r\n3,200000,-7500,15005,1\r\n");
}

}  // namespace
}  // namespace ras

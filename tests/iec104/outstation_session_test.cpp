#include "controller/iec104/outstation_session.hpp"

#include <gmock/gmock.h>

#include "tests/support/known_bugs.hpp"

namespace ras::iec104 {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Bytes start_activation = {0x68, 4, 0x07, 0, 0, 0};
const Bytes start_confirmation = {0x68, 4, 0x0B, 0, 0, 0};
const Bytes stop_activation = {0x68, 4, 0x13, 0, 0, 0};
const Bytes stop_confirmation = {0x68, 4, 0x23, 0, 0, 0};
const Bytes test_activation = {0x68, 4, 0x43, 0, 0, 0};
const Bytes test_confirmation = {0x68, 4, 0x83, 0, 0, 0};
const Bytes interrogation = {100, 1, 6, 0, 7, 0, 0, 0, 0, 20};
const Bytes single_command = {45, 1, 6, 0, 7, 0, 1, 0, 0, 1};
constexpr std::size_t apci_size = 6;
constexpr std::size_t single_point_count = 1000;

std::uint8_t get_low_byte(unsigned number) {
  return number << 1U & 0xFFU;
}
std::uint8_t get_high_byte(unsigned number) {
  return number >> 7U & 0xFFU;
}

/// The master's side of one session, on a virtual clock.
struct Master {
  explicit Master(const ProcessImage& image, std::uint64_t first_event = 0)
      : session(image, {}, 7, first_event, {}) {}

  /// Returns the frames that the session sends next.
  std::vector<Bytes> exchange_bytes(const Bytes& bytes = {}) {
    session.receive_bytes(bytes, now);
    const Bytes output = session.poll_output(now);
    std::vector<Bytes> frames;
    for (auto next = output.begin(); next != output.end(); next += 2 + next[1]) {
      frames.emplace_back(next, next + 2 + next[1]);
      if (frames.back().size() > apci_size) {
        EXPECT_EQ(std::tie(next[2], next[3]),
                  std::tuple(get_low_byte(received_count), get_high_byte(received_count)));
        ++received_count;
      }
    }
    return frames;
  }
  Bytes make_information_frame(const Bytes& asdu) {
    Bytes frame = make_acknowledgement(received_count);
    frame[1] += asdu.size();
    frame[2] = get_low_byte(sent_count);
    frame[3] = get_high_byte(sent_count++);
    frame.insert(frame.end(), asdu.begin(), asdu.end());
    return frame;
  }
  static Bytes make_acknowledgement(unsigned count) {
    return {0x68, 4, 1, 0, get_low_byte(count), get_high_byte(count)};
  }
  /// Acknowledges until the session has nothing more to send, and returns the ASDUs.
  std::vector<Bytes> read_asdus(const Bytes& bytes = {}) {
    std::vector<Bytes> asdus;
    for (auto frames = exchange_bytes(bytes); !frames.empty();
         frames = exchange_bytes(make_acknowledgement(received_count))) {
      for (const Bytes& frame : frames) {
        if (frame.size() > apci_size) {
          asdus.emplace_back(frame.begin() + apci_size, frame.end());
        }
      }
    }
    return asdus;
  }
  std::vector<Bytes> send_request(const Bytes& asdu) {
    return read_asdus(make_information_frame(asdu));
  }

  OutstationSession session;
  Duration now{};
  unsigned sent_count = 0;
  unsigned received_count = 0;
};

std::size_t count_objects(const std::vector<Bytes>& asdus, std::uint8_t type) {
  std::size_t count = 0;
  for (const Bytes& asdu : asdus) {
    count += asdu[0] == type ? asdu[1] : 0;
  }
  return count;
}

class OutstationTest : public testing::Test {
 protected:
  OutstationTest() {
    points.push_back({1, 1.0F});
    for (ObjectAddress index = 0; index < single_point_count; ++index) {
      points.push_back({0x010000 + index, false});
    }
    image.update_points(points);
    EXPECT_THAT(master.exchange_bytes(start_activation), ElementsAre(start_confirmation));
  }

  void toggle_points(std::size_t count) {
    for (Point& point : std::span(points).subspan(1, count)) {
      point.value = !std::get<bool>(point.value);
    }
    image.update_points(points);
  }

  std::vector<Point> points;
  ProcessImage image{2 * single_point_count};
  Master master{image};
};

TEST_F(OutstationTest, InterrogationIsConfirmedAnsweredAndTerminated) {
  const auto asdus = master.send_request(interrogation);
  EXPECT_EQ(asdus.front(), (Bytes{100, 1, 7, 0, 7, 0, 0, 0, 0, 20}));
  EXPECT_EQ(asdus.at(1), (Bytes{13, 1, 20, 0, 7, 0, 1, 0, 0, 0, 0, 0x80, 0x3F, 0}));
  EXPECT_EQ(count_objects(asdus, 1), single_point_count);
  EXPECT_EQ(asdus.back(), (Bytes{100, 1, 10, 0, 7, 0, 0, 0, 0, 20}));
}

TEST_F(OutstationTest, AnAddedPointIsInterrogatedAndRaisesNoEvent) {
  points.insert(points.begin() + 1, Point{0x0F0000, false});
  image.update_points(points);
  EXPECT_TRUE(master.read_asdus().empty());
  EXPECT_EQ(count_objects(master.send_request(interrogation), 1), single_point_count + 1);
  toggle_points(2);
  EXPECT_EQ(count_objects(master.read_asdus(), 30), 2);
}

TEST_F(OutstationTest, AnEventCarriesItsTimeTag) {
  using namespace std::chrono;
  points[1] = {0x010000, true, Quality::good,
               sys_days(2027y / March / 9) + 13h + 5min + 7s + 250ms};
  image.update_points(points);
  EXPECT_THAT(master.read_asdus(),
              ElementsAre(Bytes{30, 1, 3, 0, 7, 0, 0, 0, 1, 1, 0x52, 0x1C, 5, 13, 9, 3, 27}));
}

TEST_F(OutstationTest, OnlyTheLatestValueOfAMeasurementIsSent) {
  for (const float value : {2.0F, 3.0F, 0.5F}) {
    points[0].value = value;
    image.update_points(points);
  }
  const auto asdus = master.read_asdus();
  ASSERT_EQ(count_objects(asdus, 36), 1);
  EXPECT_EQ(Bytes(&asdus[0][9], &asdus[0][13]), (Bytes{0, 0, 0, 0x3F}));
}

TEST_F(OutstationTest, RefusesCommandsAndWrongAddresses) {
  const auto get_reply_cause = [&](Bytes request, std::size_t index, std::uint8_t value) {
    request[index] = value;
    return master.send_request(request).at(0).at(2);
  };
  constexpr int negative = 0x40;
  EXPECT_EQ(get_reply_cause(single_command, 0, 45), negative + 44);
  EXPECT_EQ(get_reply_cause(interrogation, 2, 3), negative + 45);
  EXPECT_EQ(get_reply_cause(interrogation, 4, 8), negative + 46);
  EXPECT_EQ(get_reply_cause(interrogation, 6, 1), negative + 47);
  EXPECT_EQ(get_reply_cause(interrogation, 9, 21), negative + 7);
  EXPECT_EQ(master.send_request({100, 1, 6, 0, 0xFF, 0xFF, 0, 0, 0, 20}).at(0),
            (Bytes{100, 1, 7, 0, 7, 0, 0, 0, 0, 20}));
}

TEST_F(OutstationTest, BothSequenceNumbersWrap) {
  for (unsigned count = 0; count < 2 * 32768 + 10; ++count) {
    ASSERT_EQ(master.send_request(single_command).size(), 1) << count;
  }
  toggle_points(single_point_count);
  EXPECT_EQ(count_objects(master.read_asdus(), 30), single_point_count);
  EXPECT_FALSE(master.session.get_close_reason());
}

TEST_F(OutstationTest, FramesMayBeSplitOrJoinedAcrossReads) {
  for (const std::uint8_t byte : ByteView(test_activation).first(5)) {
    EXPECT_THAT(master.exchange_bytes({byte}), IsEmpty());
  }
  Bytes joined = {0};
  joined.insert(joined.end(), test_activation.begin(), test_activation.end());
  EXPECT_THAT(master.exchange_bytes(joined), ElementsAre(test_confirmation, test_confirmation));
}

TEST_F(OutstationTest, SendsAtMostKFramesAndClosesAtT1) {
  toggle_points(single_point_count);
  EXPECT_EQ(master.exchange_bytes().size(), 12);
  master.now = 5s;
  EXPECT_EQ(master.exchange_bytes(Master::make_acknowledgement(5)).size(), 5);
  EXPECT_EQ(master.session.get_deadline(), 15s);
  master.now = 15s;
  master.exchange_bytes();
  EXPECT_EQ(master.session.get_close_reason(), "I-frame not acknowledged within t1");
}

TEST_F(OutstationTest, WithAFullWindowAcknowledgesAfterWFramesOrT2) {
  toggle_points(single_point_count);
  master.exchange_bytes();
  master.received_count = 0;
  for (int count = 1; count < 8; ++count) {
    EXPECT_THAT(master.exchange_bytes(master.make_information_frame(single_command)), IsEmpty());
  }
  EXPECT_THAT(master.exchange_bytes(master.make_information_frame(single_command)),
              ElementsAre(Master::make_acknowledgement(8)));
  master.exchange_bytes(master.make_information_frame(single_command));
  master.now = master.session.get_deadline();
  EXPECT_EQ(master.now, 10s);
  EXPECT_THAT(master.exchange_bytes(), ElementsAre(Master::make_acknowledgement(9)));
}

TEST_F(OutstationTest, TestsAnIdleLinkAtT3AndClosesIfUnconfirmed) {
  master.now = 20s;
  EXPECT_THAT(master.exchange_bytes(), ElementsAre(test_activation));
  master.exchange_bytes(test_confirmation);
  master.now = 40s;
  EXPECT_THAT(master.exchange_bytes(), ElementsAre(test_activation));
  master.now = 55s;
  master.exchange_bytes();
  EXPECT_EQ(master.session.get_close_reason(), "TESTFR not confirmed within t1");
}

TEST_F(OutstationTest, ClosesOnEachProtocolViolation) {
  const std::map<std::string_view, Bytes> violations = {
      {"acknowledgement outside the window", Master::make_acknowledgement(1)},
      {"I-frame out of sequence", {0x68, 5, 2, 0, 0, 0, 1}},
      {"ASDU shorter than its header", {0x68, 5, 0, 0, 0, 0, 1}},
      {"invalid start byte or length", {0x68, 254}},
      {"frame length does not match its format", {0x68, 5, 0x43, 0, 0, 0, 0}},
      {"unknown U-frame", {0x68, 4, 0xFF, 0, 0, 0}}};
  for (const auto& [reason, bytes] : violations) {
    Master other(image);
    other.exchange_bytes(start_activation);
    other.exchange_bytes(bytes);
    EXPECT_EQ(other.session.get_close_reason(), reason);
  }
  Master stopped(image);
  stopped.send_request(interrogation);
  EXPECT_EQ(stopped.session.get_close_reason(), "I-frame before STARTDT");
  master.send_request(single_command);
  master.exchange_bytes(Master::make_acknowledgement(0));
  EXPECT_EQ(master.session.get_close_reason(), "acknowledgement outside the window");
}

TEST_F(OutstationTest, StopIsConfirmedOnceEverythingIsAcknowledged) {
  toggle_points(1);
  master.exchange_bytes();
  EXPECT_THAT(master.exchange_bytes(stop_activation), IsEmpty());
  toggle_points(1);
  EXPECT_THAT(master.exchange_bytes(Master::make_acknowledgement(1)),
              ElementsAre(stop_confirmation));
  EXPECT_EQ(count_objects(master.read_asdus(start_activation), 30), 1);
}

TEST_F(OutstationTest, AStalledMasterDelaysNoOtherAndIsClosedOnOverflow) {
  Master stalled(image);
  stalled.exchange_bytes(start_activation);
  for (int round = 0; round < 3; ++round) {
    toggle_points(single_point_count);
    stalled.exchange_bytes();
    EXPECT_EQ(count_objects(master.read_asdus(), 30), single_point_count);
  }
  EXPECT_EQ(stalled.session.get_close_reason(), "event buffer overflow");
}

TEST_F(OutstationTest, AReconnectionResumesAtTheFirstUnacknowledgedEvent) {
  toggle_points(5);
  master.read_asdus();
  toggle_points(3);
  master.exchange_bytes();
  Master reconnected(image, master.session.get_first_unacknowledged_event());
  EXPECT_EQ(count_objects(reconnected.read_asdus(start_activation), 30), 3);
}

TEST_F(OutstationTest, AStandbyConnectionSendsOnlyWhatItsGroupHasNotAcknowledged) {
  Master standby(image);
  toggle_points(3);
  EXPECT_EQ(count_objects(master.read_asdus(), 30), 3);
  toggle_points(2);
  EXPECT_EQ(master.exchange_bytes().size(), 1);
  standby.session.skip_acknowledged_events(master.session.get_first_unacknowledged_event());
  EXPECT_EQ(count_objects(standby.read_asdus(start_activation), 30), 2);

  toggle_points(4);
  standby.session.skip_acknowledged_events(image.get_end_event());
  EXPECT_EQ(count_objects(standby.read_asdus(), 30), 4);
}

TEST_F(OutstationTest, AReconnectionSendsAMeasurementThatChangedMeanwhile) {
  points[0].value = 0.0F;
  image.update_points(points);
  Master reconnected(image, master.session.get_first_unacknowledged_event());
  ASSERT_EQ(master.read_asdus().size(), 1);
  EXPECT_KNOWN_BUG(reconnected.read_asdus(start_activation).size() == 1);
}

}  // namespace
}  // namespace ras::iec104

#include "field/detector/event_broadcaster.hpp"

#include "tests/field/field_fixture.hpp"

namespace ras {
namespace {

class EventBroadcasterTest : public FieldFixture {
 protected:
  /// Version 6 covers event 2, so event 1 moves to it. Event 0 has used first_version.
  static std::vector<Planes> list_bitmap_planes_after_1_ms(Version first_version) {
    TableStore tables;
    for (const Version version : {5, 6}) {
      ArmingTable table = make_table(version);
      table.zones.front().balance_feeders = {{0, 100}};
      table.zones.front().balance_loads = {version == 5 ? 1U : 10U};
      tables.add({get_table_id(version), {}, std::make_shared<const ArmingTable>(table)});
    }
    EventLog log([](TimePoint /*detected_at*/) { return TableId{}; });
    log.replace_report({{2, 1}, TimePoint(10s), get_table_id(5)});
    log.replace_report({{0, 1}, TimePoint(12'200ms), get_table_id(first_version)});
    const EventRecord event{{1, 1}, TimePoint(12'500ms), get_table_id(6)};
    log.replace_report(event);
    EventBroadcaster broadcaster(detector_a);
    broadcaster.add_event(event, event.detected_at);
    std::vector<OutgoingMessage> messages;
    for (const Duration offset : {0ms, 1ms}) {
      broadcaster.handle_timer(log, tables, event.detected_at + offset, messages);
    }
    std::vector<Planes> planes;
    for (const OutgoingMessage& message : messages) {
      if (!std::get<EventNotice>(message.message).targets.bits.empty()) {
        planes.push_back(message.planes);
      }
    }
    return planes;
  }
};

TEST_F(EventBroadcasterTest, OnlyATopUpTakesBothPlanesInTheSecondRound) {
  EXPECT_THAT(list_bitmap_planes_after_1_ms(6), testing::ElementsAre(Planes::a));
  EXPECT_THAT(list_bitmap_planes_after_1_ms(5), testing::ElementsAre(Planes::both));
}

}  // namespace
}  // namespace ras

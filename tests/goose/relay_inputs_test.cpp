// The optional relay inputs, from the standard mapping's file to a detector's readings.

#include <gmock/gmock.h>

#include "net/goose/standard_mapping.hpp"
#include "net/goose/subscriber.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::goose {
namespace {

TEST(RelayInputs, TheStatusBlockGivesTheVoltageAndDatesAnOpeningInAnOutage) {
  for (const Duration age : {100ms, 2500ms}) {
    StationLanConfig config;
    add_monitored_element({}, 1, true, config);
    const Subscription& status = config.subscriptions.at(0);
    Subscriber subscriber(status, start_time);
    // The relay's clock is an hour ahead.
    const auto deliver_state = [&](std::uint32_t number, Duration at, BitString position,
                                   Duration moved_at) {
      const std::vector<Member> members = {
          150.0, position, quality_good, start_time + 1h + moved_at, std::uint64_t{7}, 400.0};
      Bytes data;
      encode_members(members, data);
      Pdu pdu{.app_id = status.block.app_id,
              .reference = status.block.reference,
              .time_to_live = 10s,
              .data_set = status.block.data_set,
              .revision = status.block.revision};
      pdu.state_number = number;
      pdu.changed_at = start_time + 1h + at;
      pdu.entry_count = members.size();
      pdu.data = data;
      std::vector<Member> scratch;
      return subscriber.handle_message(pdu, start_time + at, scratch).relay_message;
    };
    deliver_state(1, 0s, position_closed, -1h);
    const RelayMessage message = deliver_state(13, 3s, position_open, 3s - age);
    EXPECT_LE(std::chrono::abs(message.change_age - age), 1ms);
    ASSERT_FALSE(message.readings.empty());
    EXPECT_EQ(message.readings.back().input, RelayInput::voltage);
    EXPECT_EQ(message.readings.back().value, 400);
  }
}

}  // namespace
}  // namespace ras::goose

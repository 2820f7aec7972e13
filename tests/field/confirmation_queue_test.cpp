#include "field/confirmation_queue.hpp"

#include <gmock/gmock.h>

#include <set>

namespace ras {
namespace {

using namespace testing;

constexpr TimePoint start_time{10'000s};

TEST(ConfirmationQueue, StepOfTheTimeMovesOnlyWhatThisRunDatedOnUnconfirmedTime) {
  ConfirmationQueue queue;
  queue.restore_item({.trip = TripRecord{.actuator = 1, .commanded_at = start_time}}, start_time);
  queue.add_trip({.actuator = 2, .commanded_at = start_time + 1h},
                 EventRecord{.detected_at = start_time + 1h, .clock_correction = 0us}, start_time);
  queue.add_trip({.actuator = 3, .commanded_at = start_time}, EventRecord{{1, 1}, start_time},
                 start_time);
  queue.shift_times(-1h);
  std::vector<OutgoingMessage> messages;
  queue.handle_timer(start_time + 1s, newest_format_level, messages);
  const auto& confirmation = std::get<Confirmation>(messages.at(0).message);
  EXPECT_EQ(confirmation.sent_at, start_time + 1s);
  EXPECT_THAT(confirmation.trips,
              AllOf(SizeIs(3), Each(Field(&TripRecord::commanded_at, start_time))));
  EXPECT_THAT(confirmation.events, Each(Field(&EventRecord::detected_at, start_time)));
  EXPECT_EQ(confirmation.events.at(1).clock_correction, -1h);
}

TEST(ConfirmationQueue, SendsEveryTripOfALargeShedInPacedBursts) {
  ConfirmationQueue queue;
  for (FeederId feeder = 0; feeder < 700; ++feeder) {
    queue.add_trip({.actuator = feeder, .commanded_at = start_time}, std::nullopt, start_time);
  }
  std::set<FeederId> feeders;
  while (queue.get_deadline() <= start_time + 250ms) {
    std::vector<OutgoingMessage> messages;
    queue.handle_timer(queue.get_deadline(), newest_format_level, messages);
    EXPECT_THAT(messages, SizeIs(Le(8)));
    for (const OutgoingMessage& outgoing : messages) {
      for (const TripRecord& trip : std::get<Confirmation>(outgoing.message).trips) {
        feeders.insert(trip.actuator.get_feeder());
      }
    }
  }
  EXPECT_EQ(feeders.size(), 700);
}

}  // namespace
}  // namespace ras

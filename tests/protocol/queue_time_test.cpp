#include "scheme/protocol/queue_time.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

TimePoint get_discounted_sending_time(Duration queue_time) {
  Message message = Confirmation{.sent_at = TimePoint(100s)};
  discount_queue_time(message, queue_time);
  return std::get<Confirmation>(message).sent_at;
}

TEST(QueueTime, ConfirmationThatHasWaitedDoesNotSeemMisdated) {
  EXPECT_EQ(get_discounted_sending_time(2s), TimePoint(102s));
}

TEST(QueueTime, StepOfTheWallClockIsNoWait) {
  EXPECT_EQ(get_discounted_sending_time(37s), TimePoint(100s));
  EXPECT_EQ(get_discounted_sending_time(-1s), TimePoint(100s));
}

}  // namespace
}  // namespace ras

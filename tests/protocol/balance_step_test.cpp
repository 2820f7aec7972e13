#include "scheme/protocol/balance_step.hpp"

#include <gtest/gtest.h>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/frame.hpp"

namespace ras {
namespace {

EventRecord make_step(Duration offset, std::int32_t power_kw,
                      std::optional<std::int32_t> remaining_kw = {}) {
  return {.id = {3, 1},
          .detected_at = TimePoint(1'800'000'000s + offset),
          .power_kw = power_kw,
          .remaining_kw = remaining_kw};
}

/// Returns the type in the header, and expects the datagram to decode to the same notice.
std::uint8_t encode_and_get_type(const EventNotice& notice) {
  Bytes datagram;
  encode_frame_content(notice, 0, {Role::detector, 0}, datagram);
  datagram.resize(datagram.size() + sizeof(Signature));
  EXPECT_EQ(datagram.size(), measure_notice_size(notice));
  Message message;
  EXPECT_TRUE(decode_body(split_frame(datagram, Role::substation).value(), message));
  EXPECT_EQ(std::get<EventNotice>(message).event, notice.event);
  EXPECT_EQ(std::get<EventNotice>(message).episode, notice.episode);
  return datagram[1];
}

TEST(BalanceStep, IsPositiveForADeficit) {
  EXPECT_EQ(get_step_kw(make_step(0s, 200)), 200);
  EXPECT_EQ(get_step_kw(make_step(0s, 200, 150)), 50);
  EXPECT_EQ(get_step_kw(make_step(0s, 0, 200)), -200);
  EXPECT_EQ(get_step_kw(make_step(0s, -200)), -200);
  EXPECT_EQ(get_step_kw(EventRecord{}), std::nullopt);
}

TEST(BalanceStep, OnlyANoticeOfOpeningsHasThePreviousReleasesType) {
  EventRecord opening = make_step(0s, 200);
  opening.witness_kw = 190;
  opening.default_start = {0xfedc'ba98, 70};
  opening.manual_shed_kw = 50;
  EXPECT_EQ(encode_and_get_type({opening, {make_step(-2s, -200)}}), event_notice_type);
  for (const EventRecord& step : {make_step(-2s, 200, 150), make_step(-2s, 0, 200)}) {
    EXPECT_EQ(encode_and_get_type({step}), balance_notice_type);
    EXPECT_EQ(encode_and_get_type({opening, {step}}), balance_notice_type);
  }
}

TEST(BalanceStep, OnlyStepsOfOneKindAreTheSameLoss) {
  const EventRecord partial_loss = make_step(0ms, 200, 150);
  EXPECT_TRUE(is_same_loss(partial_loss, make_step(300ms, 200, 140)));
  EXPECT_FALSE(is_same_loss(partial_loss, make_step(1100ms, 150, 100)));
  EXPECT_FALSE(is_same_loss(partial_loss, make_step(300ms, 150)));
  EXPECT_FALSE(is_same_loss(partial_loss, make_step(300ms, 150, 200)));
}

}  // namespace
}  // namespace ras

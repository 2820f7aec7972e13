#include "scheme/protocol/fragment_relay.hpp"

#include <gmock/gmock.h>

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class FragmentForwarderTest : public testing::Test {
 protected:
  const TimePoint now{1000h};
  FragmentRelay relay{{.manifest = {{now - 1s, 5}}}, 1, Role::detector, {{2, 3}, {9, 1}}};
  FragmentForwarder forwarder{{Role::detector, 3}};
  std::vector<OutgoingMessage> messages;
};

TEST_F(FragmentForwarderTest, SendsEachBlockOnceToTheOtherRecipients) {
  EXPECT_EQ(forwarder.forward_fragment(relay, now, messages), std::nullopt);
  EXPECT_EQ(forwarder.forward_fragment(relay, now + 5s, messages), std::nullopt);
  ASSERT_THAT(messages, SizeIs(1));
  EXPECT_EQ(messages[0].planes, Planes::b);
  EXPECT_THAT(
      messages[0].recipients,
      ElementsAre(NodeId{Role::detector, 2}, NodeId{Role::detector, 4}, NodeId{Role::detector, 9}));
  relay.role = Role::substation;
  forwarder.forward_fragment(relay, now, messages);
  EXPECT_THAT(messages, SizeIs(2));
}

TEST_F(FragmentForwarderTest, SendsNothingForAnExpiredTableOrTooManyRecipients) {
  EXPECT_EQ(forwarder.forward_fragment(relay, now + 10s, messages), DropCause::expired);
  relay.recipients = {{0, 200}, {300, 57}};
  EXPECT_EQ(forwarder.forward_fragment(relay, now, messages), DropCause::malformed);
  EXPECT_THAT(messages, IsEmpty());
}

}  // namespace
}  // namespace ras

// Datagrams under individual keys, from their sender's Authenticator to a substation's breakers.

#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"
#include "tests/protocol/individual_keys.hpp"
#include "tests/support/allocation_counter.hpp"

namespace ras {
namespace {

using individual_keys::make_master;
using individual_keys::make_node;
using testing::Contains;
using testing::IsEmpty;
using testing::Not;

class SignedReports : public SubstationTest {
 protected:
  /// Its site watches contingency 2, and that of detector_a watches contingency 0.
  static constexpr NodeId other_detector{Role::detector, 2};
  static constexpr const char* first_event_trip = "0 table 5 0-1";

  Bytes seal_as(NodeId sender, const Message& message) const {
    return individual_keys::seal_message(make_node(sender, masters), Destination::to_everyone(),
                                         message);
  }

  static EventRecord attribute_record(EventRecord event, NodeId author) {
    event.origin = {static_cast<std::uint16_t>(author.index)};
    return event;
  }

  /// The record as another node has it, once it has received the author's notice.
  EventRecord sign_record(const EventRecord& event, NodeId author) const {
    const auto opened = make_node(individual_keys::get_controller(0), masters)
                            .open(seal_as(author, EventNotice{attribute_record(event, author)}));
    return std::get<EventNotice>(std::get<ReceivedMessage>(opened).message).event;
  }

  std::vector<std::string> deliver_datagram(NodeId sender, const Message& message) {
    if (!make_node(node->get_id(), masters).open(seal_as(sender, message), received)) {
      node->handle_message(received, now);
    }
    return take_commands();
  }

  std::vector<std::string> deliver_earlier_event(const EventRecord& earlier) {
    return deliver_datagram(
        other_detector, EventNotice{attribute_record(make_event(2, 5), other_detector), {earlier}});
  }

  std::vector<KeyEpoch> masters{make_master(1)};
  ReceivedMessage received{.message = make_notice_buffer()};
};

TEST_F(SignedReports, DetectorCannotListAnotherSitesContingencyAsAnEarlierEvent) {
  const EventRecord invented = make_event(0, 5, 1ms);
  EventRecord relabelled = sign_record(invented, other_detector);
  relabelled.origin->detector = detector_a.index;
  EventRecord altered = sign_record(make_event(0, 5, 900ms), detector_a);
  altered.detected_at = invented.detected_at;
  for (const EventRecord& earlier :
       {invented, attribute_record(invented, detector_a),
        attribute_record(invented, other_detector), relabelled, altered}) {
    EXPECT_THAT(deliver_earlier_event(earlier), Not(Contains(first_event_trip)));
  }
}

TEST_F(SignedReports, EarlierEventWithItsOwnSitesSignatureIsShedFor) {
  EXPECT_THAT(deliver_earlier_event(sign_record(make_event(0, 5, 1ms), detector_a)),
              Contains(first_event_trip));
}

TEST_F(SignedReports, RedundantEarlierEventIsRemovedWithNoSignatureCheck) {
  EventRecord earlier = sign_record(make_event(0, 5, 30ms), detector_a);
  deliver(detector_a, EventNotice{earlier});
  earlier.origin->signature = Signature{};
  const Bytes datagram = seal_as(
      other_detector, EventNotice{attribute_record(make_event(2, 5), other_detector), {earlier}});
  Authenticator receiver = make_node(node->get_id(), masters);
  EXPECT_EQ(receiver.open(datagram, received), DropCause::bad_authenticator);
  const auto is_redundant = [&](const EventRecord& record) {
    return !node->is_record_new(record, now);
  };
  EXPECT_EQ(receiver.open(datagram, received, is_redundant), std::nullopt);
  EXPECT_THAT(std::get<EventNotice>(received.message).episode, IsEmpty());
}

class PathNotices : public SignedReports {
 protected:
  Bytes seal_for(std::uint32_t substation, NodeId sender, const EventNotice& sent) const {
    Authenticator authenticator = make_node(sender, masters);
    const Bytes content = authenticator.encode_path_notice(sent);
    Bytes datagram;
    EXPECT_FALSE(authenticator.seal_path_notice(substation, content, datagram));
    EXPECT_TRUE(authenticator.derive_path_key(substation));
    EXPECT_TRUE(authenticator.seal_path_notice(substation, content, datagram));
    return datagram;
  }

  std::vector<std::string> deliver_bytes(ByteView datagram) {
    if (!receiver.open(datagram, received)) {
      node->handle_message(received, now);
    }
    return take_commands();
  }

  const std::uint32_t own_index = node->get_id().index;
  Authenticator receiver = make_node(node->get_id(), masters);
  const EventNotice notice{attribute_record(make_event(0, 5), detector_a)};
};

TEST_F(PathNotices, TripsAndIs48BytesShorterThanASignedOne) {
  const Bytes datagram = seal_for(own_index, detector_a, notice);
  EXPECT_EQ(datagram.size() + 48, seal_as(detector_a, notice).size());
  EXPECT_THAT(deliver_bytes(datagram), Contains(first_event_trip));
}

TEST_F(PathNotices, IsValidOnlyUnalteredAndAtItsOwnSubstation) {
  EXPECT_THAT(deliver_bytes(seal_for(1 - own_index, detector_a, notice)), IsEmpty());
  const Bytes datagram = seal_for(own_index, detector_a, notice);
  for (const NodeId other : {individual_keys::get_controller(0), other_detector}) {
    EXPECT_FALSE(individual_keys::is_opened(make_node(other, masters), datagram));
  }
  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes altered = datagram;
    altered[bit / 8] ^= 1U << bit % 8;
    EXPECT_TRUE(receiver.open(altered, received)) << bit;
  }
}

TEST_F(PathNotices, AnotherSitesEventStillNeedsItsSignature) {
  const EventRecord own = attribute_record(make_event(2, 5), other_detector);
  const EventRecord earlier = make_event(0, 5, 1ms);
  for (const EventNotice& forged :
       {EventNotice{own, {attribute_record(earlier, detector_a)}}, notice}) {
    EXPECT_THAT(deliver_bytes(seal_for(own_index, other_detector, forged)),
                Not(Contains(first_event_trip)));
  }
  EXPECT_THAT(
      deliver_bytes(seal_for(own_index, other_detector, {own, {sign_record(earlier, detector_a)}})),
      Contains(first_event_trip));
}

TEST_F(SignedReports, UnsignedEarlierEventIsShedForUntilTheSharedEpochIsRetired) {
  masters.push_back(make_master(0, KeyScheme::shared));
  EXPECT_THAT(deliver_earlier_event(make_event(0, 5, 1ms)), Contains(first_event_trip));
}

TEST_F(SignedReports, ControllerCanRelayAnEventButNotInventOne) {
  const NodeId relay = individual_keys::get_controller(1);
  const EventRecord event = make_event(0, 5);
  for (const EventRecord& invented :
       {event, attribute_record(event, detector_a), sign_record(event, other_detector)}) {
    EXPECT_THAT(deliver_datagram(relay, EventNotice{invented}), IsEmpty());
  }
  EXPECT_THAT(deliver_datagram(relay, EventNotice{sign_record(event, detector_a)}),
              Contains(first_event_trip));
}

TEST_F(SignedReports, LossHistoryAddsOnlyRecordsOfTheirOwnSites) {
  const EventRecord missed = make_event(0, 5, 1100ms);
  const auto is_known = [&] { return node->drop_if_redundant(EventNotice{missed}, now); };
  deliver_datagram(other_detector, LossHistory{{missed}});
  deliver_datagram(individual_keys::get_controller(0), LossHistory{{missed}});
  EXPECT_FALSE(is_known());
  deliver_datagram(other_detector, LossHistory{{sign_record(missed, detector_a)}});
  EXPECT_TRUE(is_known());
}

TEST_F(SignedReports, FirstNoticeIsNoLongerThanUnderTheSharedKeyAndCannotBeExtended) {
  EventNotice notice{attribute_record(make_event(0, 5), detector_a)};
  const Bytes genuine = seal_as(detector_a, notice);
  EXPECT_EQ(genuine.size(), measure_notice_size({make_event(0, 5)}));
  notice.targets = encode_target_bitmaps(5, std::vector<FeederId>{7}, 99)[0];
  Bytes extended;
  encode_frame_content(notice, 1, detector_a, extended);
  extended[1] = genuine[1];
  extended.insert(extended.end(), genuine.end() - sizeof(Signature), genuine.end());
  EXPECT_TRUE(individual_keys::is_opened(make_node(node->get_id(), masters), genuine));
  EXPECT_FALSE(individual_keys::is_opened(make_node(node->get_id(), masters), extended));
}

TEST_F(SignedReports, FullNoticeOfUnseenEventsAllocatesNothing) {
  const NodeId partner{Role::detector, 1};
  EventNotice notice{attribute_record(make_event(1, 5), partner)};
  for (std::uint32_t count = 1; count <= EventNotice::max_episode_size; ++count) {
    EventRecord earlier =
        make_event(0, 5, 100ms + 1100ms * (EventNotice::max_episode_size - count));
    earlier.id.sequence = count;
    notice.episode.push_back(sign_record(earlier, detector_a));
  }
  EXPECT_FALSE(trim_notice(notice).empty());
  const Bytes datagram = seal_as(partner, notice);
  Authenticator receiver = make_node(node->get_id(), masters);
  const std::size_t initial_count = allocation_count;
  ASSERT_FALSE(receiver.open(datagram, received));
  node->handle_message(received, now);
  EXPECT_EQ(allocation_count, initial_count);
  EXPECT_EQ(std::get<EventNotice>(received.message).episode, notice.episode);
  EXPECT_THAT(take_commands(), Not(IsEmpty()));
}

}  // namespace
}  // namespace ras

#include "scheme/protocol/envelope.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "individual_keys.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "scheme/protocol/target_bitmap.hpp"

namespace ras {
namespace {

constexpr NodeId controller{Role::controller, 1};
constexpr NodeId detector_id{Role::detector, 1};
constexpr NodeId substation_id{Role::substation, 0};
constexpr NodeId other_substation{Role::substation, 1};

KeyEpoch make_epoch(std::uint8_t epoch, NodeId node) {
  const SecretKey master{epoch, 42};
  const auto get_public_key = [&](NodeId owner) {
    return derive_public_key(derive_node_secret(master, owner));
  };
  return {epoch,
          node.role == Role::controller ? master : derive_node_secret(master, node),
          get_public_key(controller),
          {get_public_key({Role::detector, 0}), get_public_key(detector_id)},
          {get_public_key(substation_id), get_public_key(other_substation)}};
}

Authenticator make_authenticator(NodeId node, const Bytes& epochs = {1}) {
  KeyRing keys{epochs.front()};
  for (const std::uint8_t epoch : epochs) {
    keys.epochs.push_back(make_epoch(epoch, node));
  }
  return {node, keys};
}

/// Claims to be one node while holding the secret of another.
Authenticator make_impostor(NodeId claimed, NodeId stolen) {
  return {claimed, KeyRing{1, {make_epoch(1, stolen)}}};
}

Bytes seal(Authenticator sender, NodeId recipient, const Message& message) {
  Bytes datagram;
  sender.seal(Destination::to_node(recipient), message, datagram);
  return datagram;
}

std::optional<DropCause> find_drop_cause(Authenticator& receiver, ByteView datagram) {
  const auto result = receiver.open(datagram);
  const auto* const cause = std::get_if<DropCause>(&result);
  return cause != nullptr ? std::optional(*cause) : std::nullopt;
}

std::optional<DropCause> find_drop_cause(NodeId recipient, ByteView datagram) {
  Authenticator receiver = make_authenticator(recipient);
  return find_drop_cause(receiver, datagram);
}

TableImage make_image(const TableId& table, std::size_t common_size) {
  TableImage image;
  image.id = table;
  image.common.resize(common_size, 1);
  image.zones = {{2}, {3}};
  return image;
}

TableFragment make_fragment(Authenticator signer) {
  const TableImage image = make_image({TimePoint(1s), 7, 9}, 2000);
  auto fragments = split_into_fragments(image);
  signer.sign_fragments(fragments);
  return fragments[3];
}

const EventNotice test_notice{{{3, 1}, TimePoint(5s)}};

TEST(Envelope, RejectsEveryBitFlipAndTruncation) {
  const std::vector<std::tuple<NodeId, NodeId, Message>> cases = {
      {detector_id, substation_id, test_notice},
      {substation_id, controller, Telemetry{{{}}}},
      {controller, substation_id, TimeReply{1s, TimePoint(2s)}},
      {controller, substation_id, make_fragment(make_authenticator(controller))}};
  for (const auto& [sender, recipient, message] : cases) {
    Authenticator receiver = make_authenticator(recipient);
    Bytes datagram = seal(make_authenticator(sender), recipient, message);
    // Opening the original first shows that the signature cache admits no altered copy.
    ASSERT_EQ(find_drop_cause(receiver, datagram), std::nullopt);
    for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
      datagram[bit / 8] ^= 1U << (bit % 8);
      const auto result = receiver.open(datagram);
      // A fragment's proof covers its values, which have more than one encoding.
      if (const auto* const accepted = std::get_if<ReceivedMessage>(&result)) {
        ASSERT_TRUE(std::holds_alternative<TableFragment>(message)) << "bit " << bit;
        EXPECT_EQ(seal(make_authenticator(sender), recipient, accepted->message),
                  seal(make_authenticator(sender), recipient, message));
      }
      datagram[bit / 8] ^= 1U << (bit % 8);
      EXPECT_TRUE(find_drop_cause(receiver, ByteView(datagram).first(bit / 8)));
    }
  }
}

TEST(Envelope, StolenSubstationKeyForgesNothingElse) {
  EXPECT_EQ(
      find_drop_cause(other_substation, seal(make_authenticator(substation_id), {}, test_notice)),
      DropCause::unauthorized);
  for (const NodeId claimed : {detector_id, controller}) {
    EXPECT_EQ(find_drop_cause(substation_id,
                              seal(make_impostor(claimed, substation_id), {}, test_notice)),
              DropCause::bad_authenticator);
  }
  EXPECT_EQ(find_drop_cause(substation_id, seal(make_impostor(controller, substation_id),
                                                substation_id, BreakerOrder{})),
            DropCause::bad_authenticator);
  EXPECT_EQ(find_drop_cause(controller, seal(make_impostor(other_substation, substation_id),
                                             controller, Telemetry{})),
            DropCause::bad_authenticator);
  EXPECT_EQ(find_drop_cause(substation_id, seal(make_authenticator(substation_id), substation_id,
                                                make_fragment(make_authenticator(substation_id)))),
            DropCause::bad_authenticator);
}

TEST(Envelope, TableRequestHasAMacForAControllerAndASignatureForADetector) {
  const Bytes with_mac = seal(make_authenticator(substation_id), controller, TableRequest{});
  const Bytes with_signature = seal(make_authenticator(substation_id), detector_id, TableRequest{});
  EXPECT_EQ(with_signature.size() - with_mac.size(), sizeof(Signature) - sizeof(Digest));
  EXPECT_EQ(find_drop_cause(controller, with_mac), std::nullopt);
  EXPECT_EQ(find_drop_cause(detector_id, with_signature), std::nullopt);
  EXPECT_NE(find_drop_cause(detector_id, with_mac), std::nullopt);
  EXPECT_NE(find_drop_cause(controller, with_signature), std::nullopt);
  for (const NodeId recipient : {controller, detector_id}) {
    const Bytes forged =
        seal(make_impostor(other_substation, substation_id), recipient, TableRequest{});
    EXPECT_EQ(find_drop_cause(recipient, forged), DropCause::bad_authenticator);
  }
}

TEST(Envelope, DetectorRelaysFragmentsUnchanged) {
  const TableFragment fragment = make_fragment(make_authenticator(controller));
  EXPECT_EQ(seal(make_authenticator(detector_id), substation_id, fragment),
            seal(make_authenticator(controller), substation_id, fragment));
}

TEST(Envelope, PeerPacketCannotBeRedirected) {
  const Bytes datagram = seal(make_authenticator({}), controller, PeerPacket{{1, 2}});
  EXPECT_EQ(find_drop_cause(controller, datagram), std::nullopt);
  EXPECT_EQ(find_drop_cause({Role::controller, 2}, datagram), DropCause::bad_authenticator);
}

TEST(Envelope, AdjacentRotationStepsInteroperate) {
  const std::vector<Bytes> steps = {{1}, {1, 2}, {2, 1}, {2}};
  for (std::size_t sender_step = 0; sender_step < steps.size(); ++sender_step) {
    for (std::size_t receiver_step = 0; receiver_step < steps.size(); ++receiver_step) {
      Authenticator receiver = make_authenticator(substation_id, steps[receiver_step]);
      const auto cause = find_drop_cause(
          receiver, seal(make_authenticator(detector_id, steps[sender_step]), {}, test_notice));
      const bool is_unknown =
          (receiver_step == 0 && sender_step >= 2) || (receiver_step == 3 && sender_step <= 1);
      EXPECT_EQ(cause, is_unknown ? std::optional(DropCause::unknown_key) : std::nullopt);
    }
  }
}

TEST(Envelope, FragmentsOfEachFormFitOneDatagram) {
  const TableId table{TimePoint(4'000'000'000s), 1ULL << 40, UINT64_MAX};
  TableImage whole = make_image(table, 6'000'000);
  whole.header.format_level = FormatLevel::level_2;
  TableImage image = make_image(table, (max_delta_leaf_count - 6) * 816);
  image.header = whole.header;
  const Bytes content(4 << 20);
  const HashTree tree = hash_section_content({.section_count = 3}, 0, content);
  image.delta = {UINT64_MAX, {Bytes(image.common.size() * 3 / 4), {}, {}}, {3, tree.get_root()}};
  const std::vector<TableFragment> fragments = split_into_fragments(image);
  const KeyEpoch master = individual_keys::make_master(1, KeyScheme::individual, 7);
  Authenticator signer = individual_keys::make_node(controller, {master});
  for (TableFragment fragment :
       {split_into_fragments(whole)[1000], fragments[1000], fragments[3000],
        make_content_fragment(fragments[0], content, tree, 7000)}) {
    EXPECT_TRUE(has_valid_proof(fragment));
    signer.sign_fragments({&fragment, 1});
    Bytes datagram;
    signer.seal(Destination::to_everyone(), fragment, datagram);
    EXPECT_LE(datagram.size(), max_datagram_size);
  }
}

TEST(Envelope, LargestMessagesFitOneDatagram) {
  const TimePoint time = TimePoint(4'000'000'000s);
  const TableId table{time, 1ULL << 40, UINT64_MAX};
  EventRecord event{{60'000, UINT32_MAX}, time, table, 85ms, INT32_MIN, -170ms, true};
  event.remaining_kw = event.witness_kw = INT32_MIN;
  event.default_start = {UINT32_MAX, INT32_MIN, true};
  event.manual_shed_kw = UINT32_MAX;
  event.commanded_by = event.id;
  event.candidate_mask = UINT16_MAX;
  // A record has at most one of commanded_by and lost_supply_kw.
  EventRecord stated = event;
  stated.commanded_by.reset();
  stated.lost_supply_kw = INT32_MAX;
  EXPECT_LE(encode(stated).size(), encode(event).size());
  EventRecord earlier = event;
  earlier.detected_at -= 10s;
  earlier.table = {time - 20s, table.version - 1, 1};
  const auto make_notice = [&](const TargetBitmap& bitmap, std::size_t min_count) {
    EventNotice notice{event, {EventNotice::max_episode_size, earlier}, bitmap, INT32_MIN};
    trim_notice(notice);
    EXPECT_GE(notice.episode.size(), min_count);
    return notice;
  };
  const auto make_signed_notice = [&](const TargetBitmap& bitmap, std::size_t min_count) {
    event.origin = earlier.origin = {60'000, 255, Signature{}};
    return make_notice(bitmap, min_count);
  };
  EventRecord corrected = event;
  corrected.origin = {60'000, 255, Signature{}};
  corrected.clock_correction = time.time_since_epoch();
  // A report that names a roster names no version.
  EventRecord split = corrected;
  split.table.version = default_version;
  split.default_start->roster_start = {UINT32_MAX, INT32_MAX, INT32_MAX};
  EventNotice after_split{corrected,
                          {EventNotice::max_episode_size, split},
                          {table.version, UINT32_MAX, Bytes(max_bitmap_size, 255)},
                          INT32_MIN};
  trim_notice(after_split);
  const TripRecord trip{
      UnitId{UINT32_MAX},  event.id, table.version, {}, {}, time, 1.5F, EarlierPosition::closed,
      TripEvidence::pickup};
  const PointSample sample{{PointKind::feeder, UINT32_MAX}, 1.5F, true, true, time};
  Heartbeat heartbeat{time, 1h, table, time, table};
  heartbeat.drop_counts.fill(UINT32_MAX);
  heartbeat.acknowledged_lease = {UINT64_MAX, UINT32_MAX};
  const Lease lease{table,
                    time,
                    *heartbeat.acknowledged_lease,
                    time,
                    time,
                    {Lease::max_version_count, {table.version, time, time}},
                    Bytes(Lease::max_detector_count / 8),
                    true};
  heartbeat.elements.assign(ElementStatus::max_count_per_heartbeat,
                            {UINT32_MAX,
                             3,
                             3,
                             2,
                             {255, 255, 255},
                             true,
                             1.5F,
                             PowerStanding::refuted,
                             ElementStatus::max_scan_interval});
  Heartbeat substation_heartbeat{time, 1h, table, time, table};
  substation_heartbeat.drop_counts.fill(UINT32_MAX);
  substation_heartbeat.failed_paths.assign(Heartbeat::max_failed_path_count, 60'000);
  substation_heartbeat.openings.assign(
      Heartbeat::max_opening_count, {UINT32_MAX, OpeningCause::trip, time, time, UINT64_MAX, 1.5F});
  substation_heartbeat.unclosed_feeders.assign(Heartbeat::max_unclosed_count, UINT32_MAX);
  substation_heartbeat.frequency_scan_ms = UINT16_MAX;
  Heartbeat exemption_heartbeat = substation_heartbeat;
  exemption_heartbeat.failed_paths.resize(HeldExemptions::max_failed_path_count);
  exemption_heartbeat.exemptions = {
      table, std::vector<FeederId>(HeldExemptions::max_feeder_count, UINT32_MAX)};
  const TableImage image = make_image(table, 6'000'000);
  auto fragments = split_into_fragments(image);
  for (const Message& message : std::vector<Message>{
           make_notice({table.version, UINT32_MAX, Bytes(max_bitmap_size, 255)}, 3),
           make_notice({}, 10),
           make_signed_notice({table.version, UINT32_MAX, Bytes(max_bitmap_size, 255)}, 1),
           make_signed_notice({}, 5),
           Confirmation{{Confirmation::max_event_count, corrected},
                        {Confirmation::max_trip_count, trip},
                        time},
           Confirmation{{},
                        {},
                        time,
                        {Selection{corrected,
                                   table.version,
                                   table,
                                   {Selection::max_feeder_count, {UINT32_MAX}},
                                   {Selection::max_unit_count, {UnitId{UINT32_MAX}}}}}},
           Telemetry{{36, sample}}, PeerPacket{Bytes(PeerPacket::max_payload_size)},
           fragments[1000], lease, heartbeat, substation_heartbeat, exemption_heartbeat,
           PowerReadings{
               time, detector_id, {PowerReadings::max_reading_count, {UINT32_MAX, 1.5F, 1.5F}}},
           RosterPoll{time,
                      detector_id,
                      true,
                      {},
                      RosterSummary{UINT32_MAX, time, INT32_MAX, false, time,
                                    std::vector<bool>(RosterSummary::max_zone_count)}},
           after_split, LossHistory{{LossHistory::max_full_size, split}},
           Confirmation{
               {Confirmation::max_event_count, split}, {Confirmation::max_trip_count, trip}, time},
           LossHistory{{LossHistory::max_full_size, corrected}}}) {
    EXPECT_LE(seal(make_authenticator(detector_id), {}, message).size(), max_datagram_size);
    if (!std::holds_alternative<PeerPacket>(message)) {
      const KeyEpoch master = individual_keys::make_master(1, KeyScheme::individual, 7);
      EXPECT_LE(individual_keys::seal_message(individual_keys::make_node(detector_id, {master}),
                                              Destination::to_controllers(), message)
                    .size(),
                max_datagram_size);
    }
  }
}

}  // namespace
}  // namespace ras

#include "scheme/protocol/certificates.hpp"

#include <gtest/gtest.h>

#include "individual_keys.hpp"
#include "scheme/protocol/node_keys.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras::individual_keys {
namespace {

class Certificates : public testing::Test {
 protected:
  Authenticator load_node(NodeId node) const { return make_node(node, {master}); }

  std::vector<ControllerSignature> sign_as(const Bytes& signers, ByteView statement) const {
    std::vector<ControllerSignature> signatures;
    for (const std::uint8_t index : signers) {
      signatures.push_back({index, load_node(get_controller(index)).sign_statement(1, statement)});
    }
    return signatures;
  }

  bool is_accepted(const Message& message) const {
    return is_opened(
        load_node(substation),
        seal_message(load_node(get_controller(0)), Destination::to_node(substation), message));
  }

  /// The second of three parts.
  BreakerOrder certify_order(const BreakerOrder& order, const Bytes& signers = {0, 1, 2}) const {
    std::vector<BreakerOrder> parts(3, order);
    parts[0].feeders.front() = parts[2].feeders.front() = 99;
    const Bytes statement = prepare_order_certificates(parts);
    parts[1].certificate->signatures = sign_as(signers, statement);
    return parts[1];
  }

  KeyEpoch master = make_master(1);
  const BreakerOrder close_order{.action = BreakerAction::close,
                                 .feeders = {4, 5, 6},
                                 .issued_at = TimePoint(1s),
                                 .expires_at = TimePoint(9s),
                                 .opened_at = {TimePoint(1ms), TimePoint(2ms), TimePoint(3ms)},
                                 .confirmed_ids = {7, 8, 9}};
};

TEST_F(Certificates, NoKeyOfAControllerAuthenticatesAnotherNode) {
  const KeyEpoch held = derive_node_keys(master, get_controller(1));
  std::vector<SecretKey> secrets{held.secret};
  for (const auto& keys : held.pair_keys) {
    secrets.insert(secrets.end(), keys.begin(), keys.end());
  }
  ASSERT_EQ(secrets.size(), 1 + 5 + 4 + 2);
  const NodeId detector{Role::detector, 0};
  const std::vector<std::tuple<NodeId, NodeId, Message>> flows = {
      {get_controller(2), get_controller(3), PeerPacket{{1}}},
      {get_controller(2), substation, TimeReply{}},
      {get_controller(2), detector, Lease{}},
      {substation, get_controller(3), Telemetry{}},
      {detector, substation, PowerReadings{}}};
  for (const auto& [claimed, recipient, message] : flows) {
    const Destination destination = Destination::to_node(recipient);
    EXPECT_TRUE(
        is_opened(load_node(recipient), seal_message(load_node(claimed), destination, message)));
    for (const SecretKey& secret : secrets) {
      // As the claimed node's secret, as the master secret, and as the key of the pair.
      for (const SecretKey& candidate : {secret, derive_node_secret(secret, claimed)}) {
        KeyEpoch forged = held;
        forged.secret = candidate;
        forged.pair_keys.fill(std::vector(5, candidate));
        EXPECT_FALSE(is_opened(load_node(recipient),
                               seal_message({claimed, {1, {forged}}}, destination, message)));
      }
    }
  }
}

TEST_F(Certificates, EachControllerChecksItsOwnTagOfAGroupDatagram) {
  Bytes datagram = seal_message(load_node(substation), Destination::to_controllers(), Telemetry{});
  EXPECT_FALSE(is_opened(load_node({Role::detector, 0}), datagram));
  datagram.at(datagram.size() - 9) ^= 1;
  for (std::uint32_t index = 0; index < 5; ++index) {
    EXPECT_EQ(is_opened(load_node(get_controller(index)), datagram), index != 3);
  }
}

TEST_F(Certificates, OrderNeedsAMajorityOfDistinctSigners) {
  for (const BreakerOrder& order : {close_order, BreakerOrder{.feeders = {4}}}) {
    EXPECT_FALSE(is_accepted(order));
    EXPECT_TRUE(is_accepted(certify_order(order, {4, 1, 2})));
    EXPECT_FALSE(is_accepted(certify_order(order, {0, 1})));
    EXPECT_FALSE(is_accepted(certify_order(order, {0, 1, 1})));
    BreakerOrder relabelled = certify_order(order, {0, 1, 1});
    relabelled.certificate->signatures.back().controller = 2;
    EXPECT_FALSE(is_accepted(relabelled));
  }
}

TEST_F(Certificates, SenderCanNarrowAnOrderAndChangeNothingElse) {
  BreakerOrder order = certify_order(close_order);
  narrow_order(order, std::vector<FeederId>{4, 6});
  order.expires_at -= 1s;
  EXPECT_EQ(order.confirmed_ids, (std::vector<OpeningId>{7, 9}));
  EXPECT_TRUE(is_accepted(order));
  const std::vector<void (*)(BreakerOrder&)> changes = {
      [](BreakerOrder& changed) { changed.feeders[0] = 99; },
      [](BreakerOrder& changed) { changed.action = BreakerAction::trip; },
      [](BreakerOrder& changed) { changed.issued_at += 1us; },
      [](BreakerOrder& changed) { changed.expires_at += 2s; },
      [](BreakerOrder& changed) { changed.certificate->expires_at += 1s; },
      [](BreakerOrder& changed) { changed.table.version = 3; },
      [](BreakerOrder& changed) { changed.min_frequency_hz = 1; },
      [](BreakerOrder& changed) { changed.opened_at[1] += 1us; },
      [](BreakerOrder& changed) { changed.opened_at.pop_back(); },
      [](BreakerOrder& changed) { changed.confirmed_ids[0] = 8; }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    BreakerOrder changed = order;
    changes[index](changed);
    EXPECT_FALSE(is_accepted(changed)) << "change " << index;
  }
}

TEST_F(Certificates, TableCertificateNeedsAMajorityForItsManifest) {
  const auto make_certificate = [&](const Bytes& cosigners, Version cosigned_version) {
    auto fragments = split_into_fragments({{TimePoint(1s), 7}, {}, {1}, {{2}}});
    load_node(get_controller(0)).sign_fragments(fragments);
    TableManifest cosigned = fragments.front().manifest;
    cosigned.table.version = cosigned_version;
    add_table_certificate(fragments, sign_as(cosigners, make_table_statement(cosigned)));
    EXPECT_TRUE(is_accepted(fragments.front()));
    return fragments.at(1);
  };
  EXPECT_TRUE(is_accepted(make_certificate({3, 4}, 7)));
  EXPECT_FALSE(is_accepted(make_certificate({3, 4}, 6)));
  EXPECT_FALSE(is_accepted(make_certificate({3}, 7)));
  EXPECT_FALSE(is_accepted(make_certificate({3, 0}, 7)));
}

TEST_F(Certificates, FragmentCannotPassAsOneOfTheSharedKey) {
  auto fragments = split_into_fragments({{TimePoint(1s), 7}, {}, {1}, {{2}}});
  load_node(get_controller(0)).sign_fragments(fragments);
  fragments.front().signer.reset();
  EXPECT_FALSE(is_accepted(fragments.front()));
}

TEST_F(Certificates, EndorsementHasItsSendersSignature) {
  const Bytes statement = make_table_statement({});
  for (const std::uint8_t signer : Bytes{1, 2}) {
    const Endorsement endorsement{statement, {{1, sign_as({signer}, statement)[0].signature}}};
    EXPECT_EQ(is_opened(load_node(get_controller(0)),
                        seal_message(load_node(get_controller(1)), Destination::to_controllers(),
                                     endorsement)),
              signer == 1);
  }
}

TEST_F(Certificates, LargestOrdersFitOneDatagramWithSevenControllers) {
  master = make_master(1, KeyScheme::individual, 7);
  const TimePoint time(4'000'000'000s);
  const TableId table{time, 1ULL << 40, UINT64_MAX};
  BreakerOrder trip{.issued_at = time, .expires_at = time, .version = table.version};
  BreakerOrder close = trip;
  trip.event = {{60'000, UINT32_MAX}, time, table, 85ms, INT32_MIN, -170ms, true};
  trip.feeders.assign(BreakerOrder::max_trip_feeder_count, UINT32_MAX);
  close.action = BreakerAction::close;
  close.table = table;
  close.latest_loss_at = time;
  close.feeders.assign(BreakerOrder::max_close_feeder_count, UINT32_MAX);
  close.opened_at.assign(close.feeders.size(), time);
  close.confirmed_ids.assign(close.feeders.size(), UINT64_MAX);
  for (BreakerOrder order : {trip, close}) {
    order.feeders.front() = 70'000;
    std::vector<BreakerOrder> parts(8192, order);
    const Bytes statement = prepare_order_certificates(parts);
    parts.back().certificate->signatures = sign_as({0, 1, 2, 3}, statement);
    narrow_order(parts.back(), std::vector<FeederId>{70'000});
    EXPECT_TRUE(is_accepted(parts.back()));
  }
}

}  // namespace
}  // namespace ras::individual_keys

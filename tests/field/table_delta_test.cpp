#include <gtest/gtest.h>

#include <random>

#include "field/table_decoding.hpp"
#include "field/table_receiver.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/protocol/table_server.hpp"

namespace ras {
namespace {

constexpr std::uint32_t contingency_count = 250;
constexpr ZoneId zone_count = 3;

/// Of every second pair or so. Each version changes one weight in 50.
std::vector<Term> make_terms(std::uint32_t seed, Version version) {
  std::mt19937 random(seed);
  std::vector<Term> terms;
  for (ContingencyId first = 0; first < contingency_count; ++first) {
    for (ContingencyId second = first + 1 + random() % 3; second < contingency_count;
         second += 1 + random() % 3) {
      const std::uint32_t weight = random() % 100;
      terms.push_back({{first, second}, weight + (terms.size() % 50 == version ? 1 : 0)});
    }
  }
  return terms;
}

TableImage make_image(Version version) {
  ArmingTable table{{.feeder_count = 1,
                     .zone_count = zone_count,
                     .contingencies = std::vector<ContingencyRule>(contingency_count),
                     .storm = {.terms = make_terms(zone_count, version)},
                     .uses_running_maximum = true}};
  for (ZoneId zone = 0; zone < zone_count; ++zone) {
    table.zones.push_back({zone, {0}, {{}}, {{0, make_terms(zone, version), {{}}}}, {1}});
  }
  TableImage image = make_table_image(table);
  image.id = {TimePoint(2s * version), version, 1000 + version};
  image.header.format_level = FormatLevel::level_2;
  return image;
}

/// The table with its delta against the previous version.
TableImage make_delta_image(Version version) {
  TableImage image = make_image(version);
  image.delta = make_table_delta(make_image(version - 1), image).value();
  return image;
}

/// What FieldNode does with its receiver.
struct TestNode {
  explicit TestNode(std::optional<ZoneId> own_zone)
      : zone(own_zone),
        receiver({zone ? Role::substation : Role::detector, 0}, 5, 20, zone, TimePoint(1h)) {}

  void receive_fragment(const TableFragment& fragment, TimePoint now) {
    ASSERT_TRUE(has_valid_proof(fragment));
    ++fragment_count;
    if (auto fragments = receiver.add_fragment(fragment, now)) {
      complete.push_back(std::move(*fragments));
    }
  }

  void receive_push(const TableImage& image, TimePoint now) {
    for (const TableFragment& fragment : split_into_fragments(image)) {
      if (fragment.section <= zone_count) {
        receive_fragment(fragment, now);
      }
    }
  }

  void decode_tables(TimePoint now) {
    while (!complete.empty()) {
      const TableManifest manifest = complete.back().front().manifest;
      TableDecoding decoding{std::make_shared<const std::vector<TableFragment>>(complete.back()),
                             zone, receiver.find_base(manifest)};
      complete.pop_back();
      decoding.decode_table();
      if (decoding.table) {
        contents[manifest.table.version] = decoding.contents;
        server.add_table(decoding.fragments, decoding.contents);
      }
      std::ranges::move(receiver.add_contents(manifest.table, decoding.contents, now),
                        std::back_inserter(complete));
    }
  }

  bool holds_version(Version version) const {
    const auto is_equal = [](const SectionContent& first, const SectionContent& second) {
      return first && second ? *first == *second : first == second;
    };
    return contents.contains(version) &&
           std::ranges::equal(contents.at(version)->sections,
                              decompress_table(make_image(version), zone).sections, is_equal);
  }

  std::optional<ZoneId> zone;
  TableReceiver receiver;
  TableServer server{detector_repair_budget};
  std::vector<std::vector<TableFragment>> complete;
  std::map<Version, SharedContents> contents;
  std::size_t fragment_count = 0;
};

class TableDeltaTest : public testing::TestWithParam<std::optional<ZoneId>> {
 protected:
  TableDeltaTest() {
    detector.receive_push(make_image(1), now);
    for (const Version version : {2, 3}) {
      detector.receive_push(make_delta_image(version), now);
      detector.decode_tables(now);
      controller.add_table(split_into_fragments(make_delta_image(version)));
    }
  }

  /// Only sources of that role answer, after the longest round trip. Returns the number of requests
  /// for sections.
  std::size_t run_for(Duration duration, Role source) {
    std::size_t request_count = 0;
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      std::vector<OutgoingMessage> requests;
      node.receiver.handle_timer(now, requests);
      std::vector<OutgoingMessage> messages;
      for (const OutgoingMessage& outgoing : requests) {
        const auto& request = std::get<TableRequest>(outgoing.message);
        request_count += request.sections.empty() ? 0 : 1;
        if (!request.sections.empty() && outgoing.destination.node.role == source) {
          (source == Role::controller ? controller : detector.server)
              .answer_request({node.zone ? Role::substation : Role::detector, 0}, request, now,
                              messages);
        }
      }
      for (const OutgoingMessage& outgoing : messages) {
        answers.emplace(now + 160ms, std::get<TableFragment>(outgoing.message));
      }
      while (!answers.empty() && answers.begin()->first <= now) {
        node.receive_fragment(answers.extract(answers.begin()).mapped(), now);
      }
      node.decode_tables(now);
    }
    return request_count;
  }

  TimePoint now{7s};
  TableServer controller{controller_repair_budget};
  TestNode detector{std::nullopt};
  TestNode node{GetParam()};
  std::multimap<TimePoint, TableFragment> answers;
};

TEST_P(TableDeltaTest, NodeWithTheBaseNeedsAQuarterOfTheFragmentsAndNoRequest) {
  node.receive_push(make_image(1), now);
  node.decode_tables(now);
  const std::size_t whole_count = std::exchange(node.fragment_count, 0);
  node.receive_push(make_delta_image(2), now);
  EXPECT_EQ(run_for(1s, Role::controller), 0);
  EXPECT_TRUE(node.holds_version(2));
  EXPECT_LE(4 * node.fragment_count, whole_count);
}

TEST_P(TableDeltaTest, SingleLossIsRepairedOneRoundTripAfterThePush) {
  node.receiver.disable_multicast();
  node.receive_push(make_image(2), now);
  node.decode_tables(now);
  for (const TableFragment& fragment : split_into_fragments(make_delta_image(3))) {
    if (fragment.section <= zone_count && (fragment.section != 0 || fragment.index != 0)) {
      node.receive_fragment(fragment, now);
    }
  }
  run_for(260ms, Role::controller);
  EXPECT_TRUE(node.holds_version(3));
}

TEST_P(TableDeltaTest, DeltaWaitsForTheDecodingOfItsBase) {
  node.receive_push(make_image(1), now);
  node.receive_push(make_delta_image(2), now);
  std::vector<OutgoingMessage> requests;
  node.receiver.handle_timer(now + 1s, requests);
  for (const OutgoingMessage& outgoing : requests) {
    EXPECT_TRUE(std::get<TableRequest>(outgoing.message).sections.empty());
  }
  node.decode_tables(now + 1s);
  EXPECT_TRUE(node.holds_version(2));
}

TEST_P(TableDeltaTest, NodeThatMissedTheBaseFetchesFromAControllerInAFewRequests) {
  node.receive_push(make_image(1), now);
  node.receive_push(make_delta_image(3), now);
  EXPECT_LE(run_for(800ms, Role::controller), 3);
  EXPECT_TRUE(node.holds_version(3));
  node.receive_push(make_delta_image(4), now);
  EXPECT_EQ(run_for(500ms, Role::controller), 0);
  EXPECT_TRUE(node.holds_version(4));
}

TEST_P(TableDeltaTest, EmptyNodeFetchesWithinAPeriodFromADetectorThatGotOnlyDeltas) {
  node.receiver.request_table(make_image(3).id, now);
  run_for(2s, Role::detector);
  EXPECT_TRUE(node.holds_version(3));
}

TEST_P(TableDeltaTest, LossyAnswersKeepTheSourceAndBothPlanes) {
  node.receive_push(make_delta_image(3), now);
  std::size_t sent_count = 0;
  for (const TimePoint end = now + 2s; now < end && !node.holds_version(3); now += 170ms) {
    std::vector<OutgoingMessage> requests;
    node.receiver.handle_timer(now, requests);
    std::vector<OutgoingMessage> messages;
    for (const OutgoingMessage& outgoing : requests) {
      const auto& request = std::get<TableRequest>(outgoing.message);
      if (!request.sections.empty()) {
        ASSERT_EQ(outgoing.destination.node.role, Role::controller);
        controller.answer_request({Role::detector, 0}, request, now, messages);
      }
    }
    for (const OutgoingMessage& outgoing : messages) {
      ASSERT_EQ(outgoing.planes, Planes::both);
      if (++sent_count % 3 != 0 || &outgoing == &messages.front()) {
        node.receive_fragment(std::get<TableFragment>(outgoing.message), now);
      }
    }
    node.decode_tables(now);
  }
  EXPECT_TRUE(node.holds_version(3));
}

TEST_P(TableDeltaTest, BaseThatNoSourceHasIsGivenUp) {
  node.receiver.request_table(make_image(1).id, now);
  node.receive_push(make_delta_image(2), now);
  run_for(1500ms, Role::controller);
  EXPECT_TRUE(node.holds_version(2));
}

TEST_P(TableDeltaTest, OnlyTheNewestLargeTableIsFetchedUnlessAnEventNamesAnother) {
  now = TimePoint(17s);
  for (const Version version : {4, 6, 8}) {
    const std::vector<TableFragment> fragments = split_into_fragments(make_delta_image(version));
    node.receive_fragment(fragments.front(), now);
    controller.add_table(fragments);
  }
  for (int count = 0; count < 80 && node.contents.empty(); ++count) {
    run_for(10ms, Role::controller);
  }
  EXPECT_EQ(node.contents.size(), 1);
  EXPECT_TRUE(node.holds_version(8));
  EXPECT_EQ(run_for(1s, Role::controller), 0);
  node.receiver.request_table(make_image(6).id, now);
  run_for(1s, Role::controller);
  EXPECT_TRUE(node.holds_version(6));
  EXPECT_FALSE(node.contents.contains(4));
}

TEST_P(TableDeltaTest, ResultThatTheMajorityHasNotSignedIsRejected) {
  TableImage other = make_image(7);
  other.id = make_image(1).id;
  node.receive_push(other, now);
  node.receive_push(make_delta_image(2), now);
  node.decode_tables(now);
  EXPECT_FALSE(node.contents.contains(2));
  node.receive_push(make_delta_image(3), now);
  run_for(800ms, Role::controller);
  EXPECT_TRUE(node.holds_version(3));
}

INSTANTIATE_TEST_SUITE_P(Roles, TableDeltaTest,
                         testing::Values(std::optional<ZoneId>(), std::optional<ZoneId>(1)),
                         [](const auto& test) { return test.param ? "Substation" : "Detector"; });

TEST(TableDelta, IsNotMadeBelowLevel2OrForASmallSaving) {
  TableImage base = make_image(1);
  base.header.format_level = FormatLevel::level_1;
  EXPECT_FALSE(make_table_delta(base, make_image(2)));
  base = make_image(1);
  base.zones.assign(zone_count, compress_bytes({}));
  base.common = compress_bytes({});
  EXPECT_FALSE(make_table_delta(base, make_image(2)));
}

}  // namespace
}  // namespace ras

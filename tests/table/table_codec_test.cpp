#include <gtest/gtest.h>

#include <bit>

#include "scheme/protocol/table_image.hpp"
#include "scheme/table/compression.hpp"
#include "scheme/table/entry.hpp"
#include "tests/table/random_table.hpp"

namespace ras {
namespace {

ArmingTable make_small_table() {
  return {{4, 1, 0, {10}, {{ContingencyState::armed, 5, {{0, 5}}}, {}}},
          {{0, {1, 3}, {{0, 0}, {1, 4}}, {{0, {{{0, 1}, 2}}, {{1, 0}}}}}}};
}

bool is_accepted(const ArmingTable& table) {
  return decode_arming_table(make_table_image(table)).has_value();
}

TEST(TableCodec, RoundTripsAnyTable) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_table();
    RC_ASSERT(bool(decode_arming_table(make_table_image(table)) == table));
  }));
}

TEST(TableCodec, RejectsEachBrokenInvariant) {
  using Change = void (*)(ArmingTable&);
  const std::vector<Change> changes = {
      [](ArmingTable& table) { table.common.zone_count = 2; },
      [](ArmingTable& table) { table.common.feeder_count = 3; },
      [](ArmingTable& table) { table.common.segment_sizes.resize(1025); },
      [](ArmingTable& table) { table.common.contingencies[0].loss = 4; },
      [](ArmingTable& table) { table.common.contingencies[0].credits[0].segment = 1; },
      [](ArmingTable& table) {
        table.common.contingencies[1].state = std::bit_cast<ContingencyState>(std::uint8_t{4});
      },
      [](ArmingTable& table) { table.zones[0].zone = 1; },
      [](ArmingTable& table) {
        table.zones[0].feeders = {3, 1};
      },
      [](ArmingTable& table) { table.zones[0].balance_feeders[0].threshold = 5; },
      [](ArmingTable& table) { table.zones[0].balance_feeders[1].feeder_index = 2; },
      [](ArmingTable& table) { table.zones[0].constraints[0].terms[0].contingencies = {}; },
      [](ArmingTable& table) {
        table.zones[0].constraints[0].terms[0].contingencies = {0, 0};
      },
      [](ArmingTable& table) { table.zones[0].constraints[0].terms[0].contingencies = {2}; },
  };
  ASSERT_TRUE(is_accepted(make_small_table()));
  for (std::size_t index = 0; index < changes.size(); ++index) {
    ArmingTable table = make_small_table();
    changes[index](table);
    EXPECT_FALSE(is_accepted(table)) << "change " << index;
  }
}

TEST(TableCodec, RejectsTruncationAndAnUnknownVersion) {
  const Bytes bytes = encode_common_section(make_small_table().common);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_common_section({bytes.data(), size})) << size;
  }
  Bytes content = decompress_bytes(bytes, 1000).value();
  ASSERT_EQ(content[1], 1);
  content[1] = 2;
  EXPECT_FALSE(decode_common_section(compress_bytes(content)));
}

TEST(TableCodec, RejectsContentAboveTheSizeLimit) {
  EXPECT_FALSE(decompress_bytes(compress_bytes(Bytes(101)), 100));
  EXPECT_EQ(decompress_bytes(compress_bytes(Bytes(100)), 100), Bytes(100));
}

TEST(TableCodec, WhateverAlteredContentIsAcceptedSelectsValidFeeders) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_table();
    Bytes content = decompress_bytes(encode_zone_section(table.zones[0]), 100000).value();
    content[draw_number(0, content.size())] = draw_number(0, 256);
    if (const auto zone = decode_zone_section(table.common, compress_bytes(content))) {
      std::vector<FeederId> feeders;
      select_feeders(table.common, *zone, draw_contingencies(), feeders);
      RC_ASSERT(std::ranges::is_sorted(feeders));
      RC_ASSERT(std::ranges::lower_bound(feeders, table.common.feeder_count) == feeders.end());
    }
  }));
}

}  // namespace
}  // namespace ras

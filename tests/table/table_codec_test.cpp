#include <gtest/gtest.h>

#include <bit>

#include "scheme/protocol/table_image.hpp"
#include "scheme/table/column_codec.hpp"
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
      [](ArmingTable& table) {
        table.zones[0].constraints[0].terms = {{{0, 1}, 1}, {{0}, 1}};
      },
  };
  ASSERT_TRUE(is_accepted(make_small_table()));
  for (std::size_t index = 0; index < changes.size(); ++index) {
    ArmingTable table = make_small_table();
    changes[index](table);
    EXPECT_FALSE(is_accepted(table)) << "change " << index;
  }
}

/// A table of format level 1, with enough storm terms that a list has several.
ArmingTable draw_packable_table() {
  ArmingTable table = draw_storm_table();
  table.common.uses_running_maximum = true;
  for (std::vector<Term>* terms : {&table.common.storm.terms, &table.common.storm.overlaps}) {
    terms->resize(draw_number(0, 40));
    std::ranges::generate(*terms, draw_term);
    std::ranges::sort(*terms);
  }
  table.common.storm.budget = draw_number(0, 1000);
  assign_balance_loads(table);
  return table;
}

TEST(TableCodec, RoundTripsAnyTableOfLevel1) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_packable_table();
    RC_ASSERT(bool(decode_arming_table(make_table_image(table)) == table));
  }));
}

TEST(TableCodec, PackedListsGiveTheSameEntriesAndBounds) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_packable_table();
    const ArmingTable packed =
        decode_arming_table(make_table_image(table), ListForm::packed).value();
    RC_ASSERT(packed.common.storm.terms.empty());
    for (std::vector<ContingencyId> events = draw_contingencies(); !events.empty();
         events.pop_back()) {
      RC_ASSERT(get_entry(packed, events) == get_entry(table, events));
      const EntryExtent extent{.relieved_count = events.size()};
      RC_ASSERT(bound_entry_load(packed.common, events, extent) ==
                bound_entry_load(table.common, events, extent));
    }
  }));
}

TEST(TableCodec, PackedColumnsKeepValuesOfEveryWidth) {
  const Columns columns = {{}, {7, 7}, {-3, 252}, {0, 256}, {INT64_MIN, INT64_MAX, 0}};
  ColumnReader reader(encode_packed_columns(columns, 1), {columns.size()}, 1);
  for (std::size_t column = 0; column < columns.size(); ++column) {
    const PackedColumn values = reader.take_column(column, columns[column].size());
    for (std::size_t index = 0; index < values.size; ++index) {
      EXPECT_EQ(values[index], columns[column][index]) << "column " << column;
    }
  }
  EXPECT_TRUE(reader.is_complete());
}

TEST(TableCodec, RejectsEachBrokenInvariantOfAPackedConstraint) {
  using Change = void (*)(std::vector<Constraint>&);
  const std::vector<Change> changes = {
      [](std::vector<Constraint>& list) { list.push_back(list[0]); },
      [](std::vector<Constraint>& list) {
        list[0].terms[0].contingencies = {0, 0};
      },
      [](std::vector<Constraint>& list) { list[0].terms[0].contingencies = {2}; },
      [](std::vector<Constraint>& list) { list[0].feeders[0].feeder_index = 2; },
      [](std::vector<Constraint>& list) {
        list[0].feeders = {{0, 1}, {1, 0}};
      },
  };
  ArmingTable valid = make_small_table();
  assign_balance_loads(valid);
  ASSERT_TRUE(is_accepted(valid));
  for (std::size_t index = 0; index < changes.size(); ++index) {
    ArmingTable table = valid;
    changes[index](table.zones[0].constraints);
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

TEST(TableCodec, WhateverAlteredPackedContentIsAcceptedSelectsValidFeeders) {
  EXPECT_TRUE(rc::check([] {
    TableImage image = make_table_image(draw_packable_table());
    Bytes& section = draw_number(0, 2) == 0 ? image.common : image.zones[0];
    Bytes content = decompress_bytes(section, 100000).value();
    content[draw_number(0, content.size())] = draw_number(0, 256);
    section = compress_bytes(content);
    for (const ListForm form : {ListForm::packed, ListForm::unpacked}) {
      if (const auto table = decode_arming_table(image, form)) {
        const std::vector<FeederId> feeders = get_entry(*table, draw_contingencies());
        RC_ASSERT(std::ranges::lower_bound(feeders, table->common.feeder_count) == feeders.end());
      }
    }
  }));
}

}  // namespace
}  // namespace ras

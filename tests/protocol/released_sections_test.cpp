// The table sections of format level 1 are frozen. Release 0.3 encoded these.

#include <gtest/gtest.h>

#include "base/hex.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

constexpr std::string_view released_common_section =
    "28b52ffd2066e5020062c51321a027e93ff60b88e0ff2688eb8aa4df5755425dd1719b438e33d6adb5dc1ad9"
    "3205aff4118a3d04de3aa2ca8f47c3dd090677e83e5367bd9e7dc5a27f03648b5122b99137c8522280cba199"
    "7114020300bb048c3296a05550";
constexpr std::string_view released_common_section_with_units =
    "28b52ffd20847d030042871823804bd201cba44c1dc63230bdc247d869949144cdc8b2c03852610a3bda73fb"
    "5b235ba624efb28046fae0a85a9fce2969f04579c1fd255206085f37141d371a2b66c6707c23be275ca1f779"
    "9fd1dc7f0baa328109bcc83b542951c181e5f0069a040300bb048c3296a05550";
constexpr std::string_view released_zone_section =
    "28b52ffd202841010092029996000301020202930202029400020101940064003c9107920102930100029246"
    "0f9200ccc8";

ArmingTable make_released_table(bool has_units) {
  ArmingTable table;
  table.common = {.feeder_count = 9,
                  .zone_count = 1,
                  .balance_headroom = 40,
                  .segment_sizes = {300},
                  .contingencies = {{.loss = 200,
                                     .credits = {{0, 20}},
                                     .supply = 190,
                                     .power_kw = 95000,
                                     .max_power_kw = 99000,
                                     .max_excess = 8},
                                    {.depth = 30, .relief = 70},
                                    {.relief = 50}},
                  .storm = {.assured_count = 3,
                            .budget = 500,
                            .terms = {{{1, 2}, 15}},
                            .overlaps = {{{1, 2}, 5}},
                            .unassured_sets = {{{0, 1}}}},
                  .uses_running_maximum = true,
                  .unit_w = 500000};
  if (has_units) {
    table.common.units = {{UnitId{4}, 2, 60000, 120, 126, 0}};
    table.common.max_generation_trip_kw = 80000;
    table.common.contingencies[1].units = {0};
  }
  table.zones = {{.feeders = {2, 5, 8},
                  .balance_feeders = {{0, 0}, {2, 100}},
                  .constraints = {{7, {{{1}, 70}, {{1, 2}, 15}}, {{1, 0}, {2, 60}}}},
                  .balance_loads = {100, 200}}};
  return table;
}

TableImage make_released_image(bool has_units) {
  return {
      .common = parse_hex(has_units ? released_common_section_with_units : released_common_section)
                    .value(),
      .zones = {parse_hex(released_zone_section).value()}};
}

TEST(ReleasedSections, AreDecodedWhole) {
  for (const bool has_units : {false, true}) {
    for (const ListForm form : {ListForm::unpacked, ListForm::packed}) {
      EXPECT_TRUE(decode_arming_table(make_released_image(has_units), form) ==
                  make_released_table(has_units))
          << has_units;
    }
  }
}

TEST(ReleasedSections, AreWrittenUntilLevel2IsCommitted) {
  const auto decompress = [](const Bytes& section) {
    return decompress_bytes(section, 1000).value();
  };
  for (const bool has_units : {false, true}) {
    const ArmingTable table = make_released_table(has_units);
    const TableImage expected = make_released_image(has_units);
    const TableImage image = make_table_image(table, FormatLevel::level_1);
    EXPECT_EQ(decompress(image.common), decompress(expected.common));
    EXPECT_EQ(decompress(image.zones.at(0)), decompress(expected.zones.at(0)));
    const TableImage packed = make_table_image(table, FormatLevel::level_2);
    EXPECT_NE(decompress(packed.common), decompress(expected.common));
    EXPECT_TRUE(decode_arming_table(packed) == table);
  }
}

}  // namespace
}  // namespace ras

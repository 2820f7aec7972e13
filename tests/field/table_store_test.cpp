#include <ranges>

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;

class LargeTables : public SubstationTest {
 protected:
  /// 1.2 MB once it is decoded.
  static TableImage make_large_image(Version version) {
    ArmingTable table = make_table(version);
    table.zones.front().constraints.back().terms.assign(60'000, {{1, 2}, 1});
    return make_image(version, table);
  }

  /// Versions 3 to 7 are held. Returns those that are still decoded after the release.
  std::vector<Version> release_contents(std::size_t max_size, std::span<const EventRecord> events,
                                        TimePoint time) {
    store = {};
    for (Version version = 3; version <= 7; ++version) {
      TableDecoding decoding{std::make_shared<const std::vector<TableFragment>>(
                                 split_into_fragments(make_large_image(version))),
                             0};
      decoding.decode_table();
      store.add(decoding.table.value());
    }
    store.release_contents(max_size, events, time);
    std::vector<Version> versions;
    for (const CachedTable& table : std::views::values(store.get_tables())) {
      if (table.content) {
        versions.push_back(table.id.version);
      }
    }
    return versions;
  }

  TableStore store;
};

TEST_F(LargeTables, OnlyReplacedOnesThatNoEventNamesAreReleased) {
  EXPECT_THAT(release_contents(9'000'000, {}, TimePoint(15s)), ElementsAre(3, 4, 5, 6, 7));
  EXPECT_THAT(release_contents(4'000'000, {}, TimePoint(15s)), ElementsAre(5, 6, 7));
  EXPECT_THAT(release_contents(0, {}, TimePoint(14s + 100ms)), ElementsAre(6, 7));
  const std::array events = {EventRecord{.table = get_table_id(4)}};
  EXPECT_THAT(release_contents(0, events, TimePoint(15s)), ElementsAre(4, 7));
  EXPECT_EQ(*store.find(get_table_id(3))->content, decode_arming_table(make_large_image(3)));
}

TEST_F(LargeTables, EventOnAReleasedOneOpensItsEntry) {
  for (Version version = 7; version <= 10; ++version) {
    advance_to(2s * version - 1s);
    deliver_image(make_large_image(version));
  }
  deliver(detector_a, EventNotice{make_event(0, 7)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 7 0-1"));
}

}  // namespace
}  // namespace ras

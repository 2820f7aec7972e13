// The evaluations of the entry rule that a storm costs a controller.

#include "controller/state/details_cache.hpp"
#include "controller/state/prefix_entry.hpp"
#include "scheme/table/entry_cache.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class StormWork : public ControllerCluster {
 protected:
  /// Reports the loss of every contingency, in descending order of ID, while no quorum exists.
  void start_storm() {
    run_until_armed();
    stored = get_history().find_active_table(get_now());
    std::ranges::for_each(nodes, [](Node& node) { node.is_cut_from_peers = true; });
    for (auto id = static_cast<ContingencyId>(model.contingencies.size()); id-- > 0;) {
      const EventRecord& event =
          events.emplace_back(EventRecord{{id, 1}, get_now(), stored->image.id});
      send_to_controllers(get_detector(event.id), EventNotice{event});
      run_for(20ms);
    }
    run_for(1s);
  }

  std::shared_ptr<const ComputedTable> get_cached_table() const {
    return nodes[0].controller->get_state().get_decoded_tables().get_table(*stored);
  }
  std::size_t get_evaluation_count() const {
    return get_cached_table()->table.common.entries.get_cache()->get_miss_count();
  }

  TablePointer stored;
  std::vector<EventRecord> events;
};

TEST_F(StormWork, IsLinearInTheEventsThroughAnOutageAndTheirCommit) {
  start_storm();
  const std::size_t evaluation_count = get_evaluation_count();
  EXPECT_TRUE(has_alarm(0, alarm_names::relief_withheld));
  run_for(3s);
  EXPECT_EQ(get_evaluation_count(), evaluation_count);
  std::ranges::for_each(nodes, [](Node& node) { node.is_cut_from_peers = false; });
  run_until([&] { return get_view(0)->history->events.size() == events.size(); });
  // An extent, an entry and the withheld feeders for each prefix.
  EXPECT_THAT(get_evaluation_count(),
              testing::AllOf(testing::Ge(events.size()), testing::Le(3 * events.size())));
}

TEST_F(StormWork, OldVersionThatEachTickReadsIsDecodedOnce) {
  run_until_armed();
  const StoredTable old = *get_history().find_active_table(get_now());
  DetailsCache cache;
  const auto details = cache.get_details(old);
  DecodedTableCache tables;
  const auto table = tables.get_table(old);
  StoredTable newer = old;
  for (int count = 0; count < 30; ++count) {
    newer.image.id = {newer.image.id.snapshot_time + 1s, newer.image.id.version + 1};
    cache.get_details(newer);
    ASSERT_EQ(cache.get_details(old), details) << count;
    tables.get_table(newer);
    ASSERT_EQ(tables.get_table(old), table) << count;
  }
}

TEST_F(StormWork, CachedEntriesEqualThoseOfACopyOfTheTable) {
  start_storm();
  const ArmingTable copy = get_cached_table()->table;
  ASSERT_EQ(copy.common.entries.get_cache(), nullptr);
  for (const std::uint32_t manual_shed_kw : {0, 100'000}) {
    events.front().manual_shed_kw = manual_shed_kw;
    for (std::size_t count = 0; count <= events.size(); ++count) {
      for (const auto part : {std::span(events).first(count), std::span(events).last(count)}) {
        EXPECT_EQ(list_entry_feeders(get_cached_table()->table, part),
                  list_entry_feeders(copy, part));
      }
    }
  }
}

// If each query decoded every case, this would take over an hour.
TEST(CaseList, QueryForASingleReadsNoLargerCase) {
  constexpr ContingencyId count = 1000;
  std::vector<ContingencySet> cases = {{7}};
  for (ContingencyId first = 0; first < count; ++first) {
    for (ContingencyId second = first + 1; second < count; ++second) {
      cases.push_back({first, second});
    }
  }
  TableDetails details;
  details.alarmed_cases = CaseList(cases);
  for (ContingencyId query = 0; query < 500 * count; ++query) {
    const ContingencyId id = query % count;
    ASSERT_EQ(is_alarmed(details, {&id, 1}), id == 7);
  }
  EXPECT_TRUE(is_alarmed(details, std::vector<ContingencyId>{999, 3}));
}

}  // namespace
}  // namespace ras

// A retired site's events are reported only while a table from before its retirement is in use.

#include "arming/estimation/model_conversion.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/detector_sites.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class RetiredSite : public ControllerCluster {
 protected:
  void SetUp() override {
    run_until_armed();
    contingency = find_large_contingency();
    GridModel proposed = model;
    for (const ContingencyId id :
         list_site_contingencies(model, model.contingencies[contingency].detector_site)) {
      proposed.contingencies[id].is_retired = true;
    }
    proposed = merge_model(model, proposed);
    const Settings settings = convert_settings(model, proposed, make_default_settings(model));
    const ChangeModel change{0, encode_model(proposed), "test", {0, settings}};
    ASSERT_EQ(execute(get_leader(), change).status, CommandStatus::committed);
  }

  bool is_notice_accepted(const TableId& held_default) {
    send_to_controllers(get_substation(0),
                        Heartbeat{.sent_at = get_now(), .default_table = held_default});
    const EventRecord event{{contingency, 1}, get_now()};
    send_to_controllers(get_detector(event.id), EventNotice{event});
    run_for(150ms);
    return get_view(get_leader())->tracked_events.contains(event.id);
  }

  ContingencyId contingency = 0;
};

TEST_F(RetiredSite, LossOnATableOfTheEarlierModelIsReportedAndStored) {
  const EventRecord event = trip_contingency(contingency);
  ASSERT_FALSE(targets.empty());
  run_for(150ms);
  for (const Node& node : nodes) {
    EXPECT_EQ(node.record.get_statuses(event.id).size(), targets.size());
  }
  send_to_controllers(get_detector(event.id), Confirmation{{event}, {}, get_now()});
  run_for(500ms);
  EXPECT_NE(get_history().find_event(event.id), nullptr);
}

TEST_F(RetiredSite, NoticeIsDroppedAlthoughASubstationHoldsTheEarlierDefault) {
  run_for(30s);
  EXPECT_FALSE(is_notice_accepted(provisioned_default->image.id));
  const EventRecord confirmed{{contingency, 1}, get_now()};
  confirm_trip(confirmed, 0);
  // The report of one substation is stored after 10 s.
  for (int repeat = 0; repeat < 12; ++repeat) {
    run_for(1s);
    confirm_trip(confirmed, 0);
  }
  EXPECT_NE(get_history().find_event(confirmed.id), nullptr);
}

TEST_F(RetiredSite, NoticeIsDroppedOnceNoSubstationCanActOnIt) {
  run_for(30s);
  EXPECT_FALSE(is_notice_accepted(get_history().default_table->image.id));
}

}  // namespace
}  // namespace ras

// The shed feeders that a controller lists while the log lacks their trips.

#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class ShedFeeders : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }

  void set_quorum(bool has_quorum) {
    for (Node& node : nodes) {
      node.is_cut_from_peers = !has_quorum;
    }
  }

  void open_and_confirm(const TripRecord& trip, std::vector<EventRecord> events = {}) {
    ASSERT_TRUE(grid.set_feeder_closed(trip.actuator.get_feeder(), false));
    send_to_controllers(get_substation(trip.actuator.get_feeder()),
                        Confirmation{std::move(events), {trip}, get_now()});
  }
};

TEST_F(ShedFeeders, StayListedWhenTheQuorumReturnsBeforeTheirRecords) {
  set_quorum(false);
  run_for(12s);
  const ContingencyId contingency = find_large_contingency();
  grid.trip_element(contingency);
  const EventRecord event{{contingency, 1}, get_now()};
  send_to_controllers(get_detector(event.id), EventNotice{event});
  // A substation's own choice on its local default, which the controllers do not predict.
  const auto feeder = FeederId(model.feeders.size() - 1);
  open_and_confirm({feeder, event.id, default_version, TripCause::local_default,
                    TripOutcome::tripped, get_now(), 5},
                   {event});
  run_for(12s);
  set_quorum(true);
  for (int step = 0; step < 16; ++step) {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      ASSERT_THAT(*get_view(index)->shed_feeders, Contains(feeder)) << "step " << step;
    }
    run_for(500ms);
  }
  ASSERT_TRUE(is_covered(get_history().find_newest_table()->image.id, event));
}

TEST_F(ShedFeeders, IncludeAStagesTripWithoutAQuorumUntilItCloses) {
  set_quorum(false);
  open_and_confirm(
      {.actuator = 0, .cause = TripCause::underfrequency, .commanded_at = get_now(), .load_mw = 5});
  run_for(3s);
  EXPECT_THAT(*get_view(0)->shed_feeders, ElementsAre(0));
  grid.set_feeder_closed(0, true);
  run_for(1s);
  EXPECT_THAT(*get_view(0)->shed_feeders, IsEmpty());
}

}  // namespace
}  // namespace ras

// The audit of a shed on the local default.

#include <fmt/format.h>

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

/// Events 0-1 and 1-1 lose 25 MW each, and the default opens the fixture's three feeders of 40 MW.
class DefaultShedTest : public RecordedRunTest {
 protected:
  DefaultShedTest() {
    const json supply = json::parse(R"({"state": "armed", "loss_permille": 1000,
        "max_loss_kw": 999000, "max_power_kw": 999000, "light_power_kw": 0, "peak_power_kw": 0})");
    json substations;
    for (int id = 0; id < 6; ++id) {
      add_alarm(4000, fmt::format("substation:{}", id), "degraded");
      substations.push_back({{"substation", id},
                             {"share_kw", 10'000},
                             {"feeders", json::array({{{"feeder", id}}})},
                             {"quotas", json::array()}});
    }
    tables_ = {{"0", json::parse(R"({"version": 0, "details": {"alarmed_cases": []}})")}};
    tables_["0"]["local_default"] = {{"headroom_kw", 10'000},
                                     {"contingencies", {supply, supply, supply}},
                                     {"zones", json::array({{{"substations", substations}}})}};
    change_records("breakers", json::object(), {{"version", 0}, {"cause", "default"}});
    set_lost_power(25);
  }

  void set_lost_power(int power_mw) {
    change_records("detections", json::object(), {{"power_mw", power_mw}});
    records_["episodes"][0]["event_powers_kw"] = {1000 * power_mw, 1000 * power_mw};
  }

  json& get_substation(int id) {
    return tables_["0"]["local_default"]["zones"][0]["substations"][id];
  }

  int count_violations(const std::string& rule) {
    list_violated_promises();
    return summary_.at("rules").at(rule).at("violated");
  }
};

TEST_F(DefaultShedTest, ShedMustNotExceedTheLostSupplyAndTheQuotas) {
  change_records("breakers", json::object(), {{"load_mw", 100}});
  set_lost_power(150);
  EXPECT_EQ(count_violations("P6 default upper bound"), 0);
  set_lost_power(10);
  EXPECT_EQ(count_violations("P6 default upper bound"), 1);
  get_substation(0)["quotas"] = json::parse(R"([{"contingency": 0, "amounts_kw": [0, 90000]}])");
  EXPECT_EQ(count_violations("P6 default upper bound"), 0);
}

TEST_F(DefaultShedTest, ShedMustCoverTheLostSupplyBeyondTheHeadroom) {
  EXPECT_EQ(count_violations("P6 default lower bound"), 0);
  set_lost_power(50);
  EXPECT_EQ(count_violations("P6 default lower bound"), 1);
}

TEST_F(DefaultShedTest, MakeupNeedsAnIncompleteShedAndKeepsItsBound) {
  add_trip(5700, 5, "1-1", {{"cause", "makeup"}, {"version", 0}});
  EXPECT_EQ(count_violations("P6 default make-up"), 1);
  change_records("breakers", {{"feeder", 3}}, {{"operated", false}});
  EXPECT_EQ(count_violations("P6 default make-up"), 0);
  change_records("breakers", json::object(), {{"load_mw", 100}});
  set_lost_power(10);
  EXPECT_EQ(count_violations("P6 default make-up"), 1);
}

TEST_F(DefaultShedTest, MakeupBoundCountsTableTripsAndOnlyAnEarlierUnreportedLoss) {
  add_trip(5084, 4, "1-1", {{"cause", "default"}, {"version", 0}, {"operated", false}});
  add_trip(5700, 5, "1-1", {{"cause", "makeup"}, {"version", 0}});
  change_records("breakers", json::object(), {{"load_mw", 100}});
  for (const int feeder : {1, 3}) {
    change_records("breakers", {{"feeder", feeder}}, {{"cause", "table"}, {"version", 7}});
  }
  set_lost_power(10);
  EXPECT_EQ(count_violations("P6 default make-up"), 1);
  add_record("detections", 5500, {{"event_id", "2-1"}, {"contingency", 2}, {"power_mw", 200}});
  EXPECT_EQ(count_violations("P6 default make-up"), 0);
  change_records("detections", {{"contingency", 2}}, {{"time_us", 6'000'000}});
  EXPECT_EQ(count_violations("P6 default make-up"), 1);
}

TEST_F(DefaultShedTest, FeederMustBeListedInSomeDefaultThatWasCommitted) {
  EXPECT_EQ(count_violations("P6 default feeder"), 0);
  const json replaced = tables_["0"];
  get_substation(3)["feeders"].clear();
  EXPECT_EQ(count_violations("P6 default feeder"), 1);
  tables_["0.1"] = replaced;
  EXPECT_EQ(count_violations("P6 default feeder"), 0);
}

TEST_F(DefaultShedTest, SubstationNeedsAShareOrAQuotaAndMustSkipNoFeeder) {
  get_substation(1)["share_kw"] = 0;
  get_substation(3)["feeders"] = json::parse(R"([{"feeder": 4}, {"feeder": 3}])");
  EXPECT_EQ(count_violations("P6 default feeder"), 2);
}

}  // namespace
}  // namespace ras::sim

// The voltage separates a fault's dip in the power from a real change.

#include "tests/detection/site_fixture.hpp"

namespace ras {
namespace {

class VoltageTest : public SiteFixture {
 protected:
  void start_element(bool is_supply) {
    Inputs inputs = all_inputs;
    inputs.emplace_back(voltage, 400);
    start_site(3, inputs);
    site.set_supply(0, is_supply);
  }

  void hold_scan(std::optional<double> voltage_kv, double power_mw, Duration duration) {
    for (std::uint8_t relay = 0; relay < 3; ++relay) {
      publish(relay, {{voltage, voltage_kv}, {value, power_mw}});
    }
    run_for(duration);
  }

  /// The power by which the local default sizes the shed.
  std::optional<std::int32_t> open_breaker() {
    publish(0, opening);
    publish(1, opening);
    return events.at(0).pre_fault_kw;
  }
};

TEST_F(VoltageTest, AFaultOfOneSecondDoesNotReduceTheLostPower) {
  for (const bool is_supply : {true, false}) {
    for (const Duration duration : {100ms, 1000ms, 4000ms}) {
      start_element(is_supply);
      hold_scan(200, 37, duration);
      EXPECT_EQ(open_breaker(), 150'000);
      EXPECT_TRUE(!is_supply || events[0].power_kw == 150'000);
    }
  }
}

TEST_F(VoltageTest, ALineReportsTheFlowThatAShedHasJustLeft) {
  for (const bool has_fault : {false, true}) {
    start_element(false);
    site.get_numbering().add_event({1, 1}, TimePoint(now), TimePoint(now));
    run_for(200ms);
    hold_scan(402, 75, 200ms);
    if (has_fault) {
      hold_scan(200, 20, 100ms);
    }
    EXPECT_EQ(open_breaker(), 75'000);
  }
}

TEST_F(VoltageTest, AnEarlierFaultOrALastingLowVoltageDoesNotEnlargeTheLoss) {
  start_element(true);
  hold_scan(200, 37, 250ms);
  hold_scan(400, 100, 2s);
  EXPECT_EQ(open_breaker(), 100'000);
  start_element(true);
  hold_scan(340, 100, 7s);
  EXPECT_EQ(open_breaker(), 100'000);
}

TEST_F(VoltageTest, AnInvalidVoltageIsAlarmedAndARecentFallIsAgainTakenForAFault) {
  start_element(false);
  hold_scan(std::nullopt, 150, 2s);
  EXPECT_EQ(get_status().faults[0], to_mask(RelayFault::invalid));
  EXPECT_TRUE(get_status().can_detect());
  hold_scan(std::nullopt, 37, 300ms);
  EXPECT_EQ(open_breaker(), 150'000);
}

}  // namespace
}  // namespace ras

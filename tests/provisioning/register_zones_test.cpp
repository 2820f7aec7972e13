#include "tests/provisioning/asset_fixture.hpp"

namespace ras::rasctl {
namespace {

class RegisterZones : public AssetFixture {
 protected:
  static constexpr const char* header = "feeder,substation,load_mw,zone";

  /// By substation.
  std::vector<std::string> list_zone_names() const {
    std::vector<std::string> names;
    names.reserve(model.substations.size());
    for (const Substation& substation : model.substations) {
      names.push_back(model.zones.at(substation.zone).name);
    }
    return names;
  }
};

TEST_F(RegisterZones, NewNamesDefineTheZones) {
  initialize_scheme("Mill,Town,5,North\nShop,Town,5,\nDock,Port,5,South\nQuay,Port,5,SOUTH",
                    header);
  EXPECT_THAT(list_zone_names(), testing::ElementsAre("North", "North", "South", "South"));
  EXPECT_EQ(settings.zone_priorities.size(), 2);
}

TEST_F(RegisterZones, ASubstationWithoutARowStaysInAZoneThatIsNamed) {
  initialize_scheme("Mill,Town,5,Zone 1\nShop,City,5,Centre", header);
  EXPECT_THAT(list_zone_names(), testing::ElementsAre("Zone 1", "Zone 1", "Centre", "Centre"));
}

TEST_F(RegisterZones, TwoZonesAtOneSubstationAreRefused) {
  EXPECT_THAT([&] { initialize_scheme("Mill,Town,5,North\nShop,Town,5,Nroth", header); },
              throws_input_error("feeders.csv:3: zone is 'Nroth', but line 2 puts its substation"));
}

TEST_F(RegisterZones, ANewNameInAChangeOfTheRegisterIsRefused) {
  initialize_scheme("Mill,Town,5,North\nDock,Port,5,South", header);
  EXPECT_THAT([&] { commit_register("Mill,Town,5,West\nDock,Port,5,South", header); },
              throws_input_error("feeders.csv:2: zone is 'West'"));
  commit_register("Mill,Town,5,West\nDock,Port,5,South", header, {"zone:North=West"});
  EXPECT_THAT(list_zone_names(), testing::ElementsAre("West", "West", "South", "South"));
}

}  // namespace
}  // namespace ras::rasctl

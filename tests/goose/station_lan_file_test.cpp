#include "net/goose/station_lan_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/errors.hpp"
#include "grid/measurement_points.hpp"
#include "net/goose/relay_mapping.hpp"
#include "net/goose/standard_mapping.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {
namespace {

constexpr std::string_view valid_text = R"(format = 1
[ethernet]
interface = "eth1"
destination = "01:0c:cd:01:00:2a"
[[subscription]]
reference = "Bay/LLN0$GO$Status"
data_set = "Bay/LLN0$Status"
app_id = 1
revision = 1
member_count = 2
points = [{ kind = "feeder", index = 3, value = 0, position = 1 }]
[[publication]]
reference = "Ras/LLN0$GO$Command"
data_set = "Ras/LLN0$Command"
app_id = 0x8000
revision = 1
feeders = [3]
)";

/// As release 0.1.0 wrote it.
constexpr std::string_view single_relay_text = R"(format = 1
[ethernet]
interface = "eth1"
[[subscription]]
reference = "C4/LLN0$GO$Status"
data_set = "C4/LLN0$Status"
app_id = 0x8100
revision = 1
member_count = 5
points = [
  { kind = "contingency", index = 4, value = 0, position = 1, qualities = [2], time = 3, operation_count = 4 },
]
)";

struct Mistake {
  std::string_view original;
  std::string_view replacement;
  std::string_view expected_message;
};

class StationLanFileTest : public testing::Test {
 protected:
  StationLanConfig load_text(std::string_view text) const {
    const auto path = directory_.get_path() / "station_lan.toml";
    std::ofstream(path) << text;
    return load_station_lan_config(path);
  }

  void expect_refusal(std::string_view original_text, const Mistake& mistake) const {
    std::string text(original_text);
    text.replace(text.find(mistake.original), mistake.original.size(), mistake.replacement);
    EXPECT_THAT([&] { load_text(text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(mistake.expected_message)));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(StationLanFileTest, ReadsCommandStatusesAndRefusesAnUnknownTagSize) {
  std::string text(valid_text);
  text.insert(text.find("points"), "command_statuses = [1]\n");
  const StationLanConfig config = load_text(text);
  EXPECT_THAT(config.subscriptions.at(0).command_statuses, testing::ElementsAre(1));
  EXPECT_EQ(load_text(format_station_lan_config(config)), config);
  expect_refusal(text, {"statuses = [1]", "statuses = [2]", "command_statuses"});
  expect_refusal(valid_text,
                 {"[ethernet]\ninterface = \"eth1\"\ndestination = \"01:0c:cd:01:00:2a\"",
                  R"([udp]
listen = "127.0.0.1:102"
destination = "127.0.0.2:102"
key = "000102030405060708090a0b0c0d0e0f"
key_id = 1
tag_size = 256)",
                  "must be one of 10, 16, 32 bytes, not 256"});
}

TEST_F(StationLanFileTest, ReadsUnitsWithOrWithoutFeeders) {
  const std::string text = std::string(valid_text) + "units = [3]\n";
  StationLanConfig config = load_text(text);
  EXPECT_THAT(config.publications.at(0).list_actuators(),
              testing::ElementsAre(FeederId{3}, UnitId{3}));
  config.publications[0].feeders.clear();
  EXPECT_EQ(load_text(format_station_lan_config(config)), config);
  expect_refusal(text, {"units = [3]", "units = [3, 3]", "repeats unit 3"});
  expect_refusal(text, {"units = [3]", "units = []", "must have 1 to 19 elements"});
}

TEST_F(StationLanFileTest, RoundTripsTheStandardMappingsOnEachKindOfLink) {
  const GridModel grid = sim::generate_grid({12, 2, 300, 6}, 1);
  const std::vector<StationLink> links = {
      UdpLink{{make_address(127, 0, 0, 1), 102}, {make_address(127, 0, 0, 2), 102}},
      UdpLink{{0, 102},
              {make_address(239, 1, 1, 1), 102},
              {make_address(239, 1, 1, 2)},
              "eth1",
              Bytes(16, 0x0F),
              7,
              32,
              1},
      EthernetLink{.interface = "eth1", .vlan_id = 5, .vlan_priority = 6}};
  for (const StationLink& link : links) {
    for (StationLanConfig config :
         {make_substation_lan_config(3, list_substation_points(grid)[3], link),
          make_detector_lan_config(grid, 0, link),
          make_detector_lan_config(grid, 0, link, 2, true)}) {
      if (Subscription& first = config.subscriptions.at(0); first.relays.empty()) {
        first.points.at(0).scale = 1e-6;
      } else {
        first.relays[0].scale = -1e-6;
        first.relays[0].is_inverted[RelayInput::position] = true;
      }
      EXPECT_EQ(load_text(format_station_lan_config(config)), config);
    }
  }
}

TEST(StandardMapping, CoversEveryPointAndFeederWithinTheMessageLimits) {
  const GridModel grid = sim::generate_grid({12, 2, 300, 6}, 1);
  const auto expected_points = list_substation_points(grid);
  std::size_t command_count = 0;
  for (SubstationId substation = 0; substation < grid.substations.size(); ++substation) {
    const StationLanConfig config =
        make_substation_lan_config(substation, list_substation_points(grid)[substation], UdpLink{});
    std::vector<PointId> points;
    for (const Subscription& subscription : config.subscriptions) {
      EXPECT_LE(subscription.points.size(), max_points_per_subscription);
      std::ranges::transform(subscription.points, std::back_inserter(points), &PointMapping::point);
    }
    EXPECT_EQ(points, expected_points[substation]);
    for (const Publication& publication : config.publications) {
      EXPECT_LE(publication.feeders.size(), max_commands_per_publication);
      command_count += publication.feeders.size();
    }
  }
  EXPECT_EQ(command_count, 2 * grid.feeders.size());
}

TEST_F(StationLanFileTest, NamesTheLineAndKeyOfEachMistake) {
  EXPECT_EQ(std::get<EthernetLink>(load_text(valid_text).link).destination.back(), 0x2A);
  for (const Mistake& mistake : {
           Mistake{":00:2a", "", ":4: destination must be a MAC address"},
           Mistake{"position = 1", "position = 2", ":11: position is 2"},
           Mistake{", position = 1", "", "position"},
           Mistake{"\"feeder\"", "\"load\"", ":11: kind must be one of"},
           Mistake{"[3]", "[3, 3]", ":17: feeders repeats feeder 3"},
           Mistake{"Ras/LLN0$GO$Command", "Bay/LLN0$GO$Status", ":13: reference repeats"},
           Mistake{"0x8000", "65536", ":15: app_id is 65536"},
           Mistake{"member_count", "members", "members"},
           Mistake{"[ethernet]", "[udp]\n[ethernet]", "exactly one of"},
       }) {
    expect_refusal(valid_text, mistake);
  }
}

TEST_F(StationLanFileTest, APointWithoutARelayNumberIsTheElementsOnlyRelay) {
  const auto elements = list_monitored_elements(load_text(single_relay_text));
  ASSERT_EQ(elements.size(), 1);
  EXPECT_EQ(elements[0].settings, ElementSettings{4});
  EXPECT_EQ(elements[0].count_relays(), 1);
  EXPECT_EQ(elements[0].relays[0], (RelayInputSet{{true, true, false, false, true}}));
}

TEST_F(StationLanFileTest, NamesEachMistakeInARelayMapping) {
  for (const Mistake& mistake : {
           Mistake{"index = 4", "index = 4, relay = 3", ":11: relay is 3"},
           Mistake{"value = 0", "voltage = 0", "voltage needs value in the same point"},
           Mistake{" position = 1,", "", "relay 0 of contingency 4 no position or loss_signal"},
           Mistake{"time = 3", "inverted = [\"value\"]", ":11: inverted must name"},
           Mistake{"},\n", "}, { kind = \"contingency\", index = 4, position = 1 }",
                   "position repeats contingency 4, relay 0"},
           Mistake{"\n]\n", "]\n[[element]]\ncontingency = 5", ":13: contingency is 5, but no"},
           Mistake{"\n]\n", "]\n[[element]]\ncontingency = 4\ndropout_mw = 2",
                   ":14: dropout_mw must be below pickup_mw"},
       }) {
    expect_refusal(single_relay_text, mistake);
  }
}

}  // namespace
}  // namespace ras

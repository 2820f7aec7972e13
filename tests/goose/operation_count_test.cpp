// A feeder breaker's operation counter, from the mapping file to the sample.

#include <gmock/gmock.h>

#include <fstream>

#include "base/errors.hpp"
#include "net/goose/station_lan_file.hpp"
#include "net/goose/subscriber.hpp"
#include "tests/goose/goose_fixtures.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::goose {
namespace {

class OperationCountTest : public testing::Test {
 protected:
  StationLanConfig load_text(const std::string& text) const {
    const auto path = directory_.get_path() / "station_lan.toml";
    std::ofstream(path) << text;
    return load_station_lan_config(path);
  }

  /// Member 2 is the counter, and member 3 its quality.
  StationLanConfig load_mapping(std::string_view kind) const {
    return load_text(fmt::format(R"(format = 1
ethernet = {{ interface = "eth1" }}
[[subscription]]
reference = "Bay/LLN0$GO$Status"
data_set = "Bay/LLN0$Status"
app_id = 1
revision = 1
member_count = 5
points = [{{ kind = "{}", index = 3, value = 4, position = 0, qualities = [1, 3], operation_count = 2 }}]
)",
                                 kind));
  }

  /// Returns the sample of an open breaker; an invalid one if the message is dropped.
  PointSample read_open_sample(const Member& count, BitString count_quality) const {
    const Subscription subscription = load_mapping("feeder").subscriptions.at(0);
    Subscriber subscriber(subscription, start_time);
    std::vector<Member> members{position_open, quality_good, count, count_quality, 0.0};
    Bytes data;
    encode_members(members, data);
    Pdu pdu{.app_id = 1,
            .reference = subscription.block.reference,
            .time_to_live = 2s,
            .data_set = subscription.block.data_set,
            .revision = 1};
    pdu.entry_count = members.size();
    pdu.data = data;
    return subscriber.handle_message(pdu, start_time, members).samples[0];
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(OperationCountTest, MappingRoundTripsAndIsForFeedersOnly) {
  const StationLanConfig config = load_mapping("feeder");
  EXPECT_EQ(config.subscriptions.at(0).points.at(0).operation_count, 2);
  EXPECT_EQ(load_text(format_station_lan_config(config)), config);
  EXPECT_THAT([&] { load_mapping("generator"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("operation_count")));
}

TEST_F(OperationCountTest, SampleHasOnlyAValidCount) {
  EXPECT_EQ(read_open_sample(std::int64_t{812}, quality_good).operation_count, 812);
  EXPECT_EQ(read_open_sample(std::int64_t{-1}, quality_good).operation_count, std::nullopt);
  const PointSample sample = read_open_sample(std::int64_t{812}, quality_invalid);
  EXPECT_TRUE(sample.is_valid);
  EXPECT_EQ(sample.operation_count, std::nullopt);
  EXPECT_FALSE(read_open_sample(true, quality_good).is_valid);
}

}  // namespace
}  // namespace ras::goose

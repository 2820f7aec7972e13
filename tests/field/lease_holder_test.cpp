#include "field/detector/lease_holder.hpp"

#include <gtest/gtest.h>

#include "field/detector/event_stamper.hpp"
#include "scheme/protocol/lease.hpp"

namespace ras {
namespace {

/// Detector 9 started at 1 s. Version 5 is active from 10 s, and version 6 from 12 s.
class LeaseHolderTest : public testing::Test {
 protected:
  bool add_lease(Duration now = 11500ms) {
    return holder.add_lease(lease, TimePoint(1s), TimePoint(now));
  }

  /// The hold and the candidates of a report that is sent at its detection.
  std::string stamp_report(Version version, Duration time) const {
    EventRecord event{.detected_at = TimePoint(time), .table = {.version = version}, .hold = 85ms};
    const std::uint16_t mask = holder.shorten_hold(event, event.detected_at);
    std::string text = std::to_string(event.hold / 1ms) + " ms:";
    for (Version candidate = 1; candidate < 30; ++candidate) {
      text += (mask & get_candidate_bit(version, candidate)) != 0 ? " " + std::to_string(candidate)
                                                                  : "";
    }
    return text;
  }

  LeaseHolder holder{9};
  Lease lease{
      .id = {2, 7},
      .confirmed_at = TimePoint(2s),
      .valid_until = TimePoint(14s),
      .versions = {{5, TimePoint(10s), TimePoint(12s)}, {6, TimePoint(12s), TimePoint(20s)}}};
};

TEST_F(LeaseHolderTest, OnlyAnEventJustAfterASwitchIsHeld) {
  ASSERT_TRUE(add_lease());
  EXPECT_EQ(stamp_report(5, 11999ms), "0 ms:");
  EXPECT_EQ(stamp_report(6, 12030ms), "55 ms: 5 6");
  EXPECT_EQ(stamp_report(6, 12085ms), "0 ms:");
}

TEST_F(LeaseHolderTest, VersionThatASilentSiteCanNameStaysACandidate) {
  lease.versions.front().retired_at = TimePoint(18s);
  add_lease();
  EXPECT_EQ(stamp_report(6, 13s), "85 ms: 5 6");
}

TEST_F(LeaseHolderTest, DetectorThatLacksTheActiveTableListsIt) {
  lease.versions.front().retired_at = TimePoint(18s);
  add_lease();
  EXPECT_EQ(stamp_report(5, 13s), "85 ms: 5 6");
}

TEST_F(LeaseHolderTest, VersionThatActivatesDuringAHoldIsACandidate) {
  lease.versions.insert(lease.versions.begin(), {4, TimePoint(8s), TimePoint(16s)});
  add_lease();
  EXPECT_EQ(stamp_report(5, 11900ms), "85 ms: 4 5");
  EXPECT_EQ(stamp_report(5, 11950ms), "85 ms: 4 5 6");
}

TEST_F(LeaseHolderTest, CandidatesAreUnknownBeyondThePromise) {
  lease.versions.front().retired_at = TimePoint(18s);
  add_lease();
  EXPECT_EQ(stamp_report(6, 13950ms), "85 ms:");
}

TEST_F(LeaseHolderTest, CandidatesAreUnknownIfOneIsOutOfTheMasksRange) {
  lease.versions.back().version = 25;
  add_lease();
  EXPECT_EQ(stamp_report(25, 12030ms), "55 ms:");
}

TEST_F(LeaseHolderTest, DisputedReportHasCandidatesOnlyIfItsPowerChangesNoEntry) {
  ArmingTable table;
  table.common.contingencies = {{}, {.loss = 10}, {.max_power_kw = INT32_MAX}};
  TableStore tables;
  tables.add({{TimePoint(10'600ms), 6},
              {.activation_time = TimePoint(12s), .format_level = FormatLevel::level_1},
              std::make_shared<const ArmingTable>(table)});
  EventStamper stamper(9);
  stamper.get_lease_holder().add_lease(lease, TimePoint(1s), TimePoint(11'500ms));
  const auto find_candidates = [&](ContingencyId id, Duration time) {
    const Detection detection{
        .id = {id, 1}, .detected_at = TimePoint(time), .is_power_disputed = true};
    const EventRecord event = stamper.stamp(detection, tables, TimePoint(1s), TimePoint(time));
    EXPECT_TRUE(yields_to_partner(event));
    return event.candidate_mask;
  };
  EXPECT_EQ(find_candidates(0, 13s), get_candidate_bit(6, 6));
  EXPECT_EQ(find_candidates(1, 13s), 0) << "a supply";
  EXPECT_EQ(find_candidates(2, 13s), 0) << "a radial line with no flow";
  EXPECT_EQ(find_candidates(0, 12'030ms), 0) << "the detector lacks candidate 5";
}

TEST_F(LeaseHolderTest, ExpiredLeaseShortensNoHold) {
  add_lease();
  EXPECT_EQ(stamp_report(6, 14s), "85 ms:");
}

TEST_F(LeaseHolderTest, ExcludedDetectorHoldsInFull) {
  lease.excluded_detectors = {0, 2};
  add_lease();
  EXPECT_EQ(stamp_report(6, 13s), "85 ms:");
}

TEST_F(LeaseHolderTest, RevokedLeaseIsNotAcceptedAgain) {
  const Lease revoked = lease;
  lease.id = {3, 1};
  lease.valid_until = TimePoint(12500ms);
  add_lease();
  lease = revoked;
  EXPECT_FALSE(add_lease(13s));
  EXPECT_EQ(stamp_report(6, 13s), "85 ms:");
  EXPECT_EQ(holder.find_lease_id(), (LeaseId{3, 1}));
}

TEST_F(LeaseHolderTest, ForgedTermOrPromiseHasNoLastingEffect) {
  const Lease real = lease;
  lease.id.term = UINT64_MAX;
  lease.valid_until = TimePoint(1h);
  EXPECT_FALSE(add_lease(7s));
  lease.valid_until = TimePoint(8s);
  EXPECT_TRUE(add_lease(7s));
  lease = real;
  EXPECT_TRUE(add_lease());
}

}  // namespace
}  // namespace ras

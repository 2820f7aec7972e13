#include "controller/tracking/event_summary.hpp"

#include <gmock/gmock.h>

namespace ras {
namespace {

using testing::ElementsAre;

/// An entry of feeders 1 and 2 with 24 MW. Feeder 2 is unreachable, and feeder 4 replaces it.
EpisodeSummary summarize_episode_on_version(Version version) {
  StoredEvent event;
  event.entry = {{.version = version}, true, {1, 2}, 24};
  event.trips = {{{.actuator = 1, .cause = TripCause::local_default, .load_mw = 8}},
                 {{.actuator = 3, .cause = TripCause::local_default, .load_mw = 5}},
                 {{.actuator = 4, .cause = TripCause::makeup, .load_mw = 9}}};
  return summarize_episode(std::array{std::make_shared<const StoredEvent>(event)});
}

TEST(EventSummary, TheDefaultsEntryHasEveryFeederThatASubstationSelected) {
  const EpisodeSummary summary = summarize_episode_on_version(default_version);
  EXPECT_THAT(summary.whole_entries.back(), ElementsAre(1, 2, 3));
  EXPECT_DOUBLE_EQ(summary.prefix_entries.back().load_mw, 8 + 12 + 5);
}

TEST(EventSummary, ALaterEventNeverLowersTheDefaultsEntry) {
  StoredEvent first;
  first.entry = {{}, true, {1, 2}, 24};
  first.trips = {{{.actuator = 1, .cause = TripCause::local_default, .load_mw = 8}},
                 {{.actuator = 2, .cause = TripCause::local_default, .load_mw = 8}}};
  StoredEvent second = first;
  second.trips = {{{.actuator = 3, .cause = TripCause::local_default, .load_mw = 5}}};
  const EpisodeSummary summary = summarize_episode(std::array{
      std::make_shared<const StoredEvent>(first), std::make_shared<const StoredEvent>(second)});
  EXPECT_DOUBLE_EQ(summary.prefix_entries[1].load_mw - summary.prefix_entries[0].load_mw, 5);
}

TEST(EventSummary, ADegradedSubstationDoesNotChangeATablesEntry) {
  const EpisodeSummary summary = summarize_episode_on_version(7);
  EXPECT_THAT(summary.whole_entries.back(), ElementsAre(1, 2));
  EXPECT_DOUBLE_EQ(summary.prefix_entries.back().load_mw, 24);
}

}  // namespace
}  // namespace ras

// The files in tests/controller/stored were written by release 0.1.0. Its log has three tables, an
// episode of three events across two of them, and a later event, each with up to three trips.

#include <fstream>

#include "base/codec.hpp"
#include "field/substation/journal.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

Bytes read_stored_file(const std::string& name) {
  std::ifstream file(RAS_STORED_DIRECTORY "/" + name, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

TEST(StoredFormats, ReleasedLogReplaysToTheReleasedSnapshotsHistory) {
  const GridModel& model = *get_test_model();
  ReplicatedState state(model, make_default_settings(model), get_test_default_table());
  const auto payloads = decode<std::vector<Bytes>>(read_stored_file("log.bin")).value();
  for (const Bytes& payload : payloads) {
    state.apply_command(decode_log_command(payload));
  }
  const SnapshotContent expected = decode_snapshot(read_stored_file("snapshot.bin")).value();
  const SnapshotContent replayed = decode_snapshot(encode_snapshot(state.take_snapshot())).value();
  ASSERT_THAT(expected.history.get_episodes(), ElementsAre(SizeIs(3), SizeIs(1)));
  ASSERT_THAT(replayed.history.get_episodes(), ElementsAre(SizeIs(3), SizeIs(1)));
  for (const EventPointer& event : expected.history.events) {
    const EventPointer other = replayed.history.find_event(event->record.id);
    EXPECT_EQ(event->record.hold, 85ms);
    EXPECT_EQ(other->record, event->record);
    EXPECT_EQ(other->entry, event->entry);
    EXPECT_EQ(encode(other->trips), encode(event->trips));
  }
  EXPECT_THAT(replayed.ledger.get_shed_feeders(),
              AllOf(Not(IsEmpty()), Eq(expected.ledger.get_shed_feeders())));
  const TableHeader& header = replayed.history.find_newest_table()->image.header;
  EXPECT_THAT(header.covered_counts, ElementsAre(Pair(5, 41)));
  EXPECT_TRUE(header.recloses_feeders);
}

TEST(StoredFormats, ReleasedJournalKeepsItsUnacknowledgedTrip) {
  ConfirmationQueue confirmations;
  Journal journal(confirmations);
  ASSERT_TRUE(journal.load_file(read_stored_file("journal.bin"), {}));
  ASSERT_THAT(confirmations.get_items(), SizeIs(1));
  const ConfirmationQueue::Item& item = confirmations.get_items().front();
  EXPECT_EQ(item.event.value().id, (EventId{0, 42}));
  EXPECT_EQ(item.trip.value().load_mw, 2.5F);
}

}  // namespace
}  // namespace ras

#include "field/file_state.hpp"

#include <gtest/gtest.h>

#include <map>

#include "field/substation/journal.hpp"

namespace ras {
namespace {

constexpr TimePoint changed_at{1000s};
constexpr std::uint32_t node_count = 2000;

FileState make_changed_file(std::uint32_t index, std::uint32_t count = node_count) {
  FileState file;
  file.assign_slot(index, count, count);
  file.set_has_table(true);
  file.mark_common_change(changed_at);
  return file;
}

TEST(FileState, CommonChangeOfALargeSchemeIsWrittenAtAnEvenRate) {
  std::map<std::int64_t, int> counts_by_second;
  for (std::uint32_t index = 0; index < node_count; ++index) {
    const Duration delay = make_changed_file(index).get_deadline() - changed_at;
    ASSERT_GE(delay, 0s);
    ASSERT_LE(delay, 10s);
    EXPECT_LE(++counts_by_second[delay / 1s], 340);
  }
}

TEST(FileState, CommonChangeOfASmallSchemeDoesNotWait) {
  EXPECT_EQ(make_changed_file(7, 100).get_deadline(), changed_at);
}

TEST(FileState, CommonChangeStopsWaitingWhenTheTableExpires) {
  FileState file = make_changed_file(7);
  ASSERT_GT(file.get_deadline(), changed_at + 1s);
  file.set_has_table(false);
  EXPECT_EQ(file.get_deadline(), changed_at);
}

TEST(FileState, OwnChangeIsWrittenAtOnceAndTakesTheCommonOneAlong) {
  FileState file = make_changed_file(7);
  file.mark_changed(changed_at);
  ASSERT_TRUE(file.start_write(changed_at));
  file.finish_write(true, changed_at);
  EXPECT_EQ(file.get_deadline(), no_deadline);
}

TEST(FileState, OnlyAnUnacknowledgedStatementIsWrittenBeforeTheSlot) {
  for (const bool is_acknowledged : {false, true}) {
    ConfirmationQueue confirmations;
    Journal journal(confirmations);
    journal.get_file_state().assign_slot(7, node_count, node_count);
    journal.get_file_state().set_has_table(true);
    confirmations.add_statement(Selection{}, changed_at - 4s);
    journal.mark_new_statement(changed_at);
    if (is_acknowledged) {
      confirmations.erase_statements();
    }
    ASSERT_EQ(journal.get_deadline(), changed_at);
    EXPECT_NE(journal.start_write(changed_at), is_acknowledged);
  }
}

}  // namespace
}  // namespace ras

// One node's rules, with its peers played by the test.

#include "raft/consensus.hpp"

#include <gtest/gtest.h>

namespace ras::raft {
namespace {

StoredState make_disk(Term term, const std::vector<Term>& entry_terms) {
  StoredState disk{{term, std::nullopt}};
  for (const Term entry_term : entry_terms) {
    disk.entries.push_back({{entry_term, disk.entries.size() + 1}, share_bytes({1})});
  }
  return disk;
}

/// Node 0 of five.
class ConsensusTest : public testing::Test {
 protected:
  void start(const StoredState& disk) {
    node_.emplace(Config{.peer_count = 5}, disk, [](ByteView /*payload*/) { return true; });
  }

  void start_recovered(const StoredState& disk) {
    start(disk);
    for (const PeerId peer : {1, 2, 3, 4}) {
      receive(peer, {.term = disk.hard_state.term, .role = NodeRole::follower});
    }
    ASSERT_EQ(node_->get_status().role, NodeRole::follower);
  }

  void start_as_leader(const StoredState& disk) {
    start_recovered(disk);
    now_ += 25ms;
    advance();
    for (const PeerId peer : {1, 2}) {
      receive(peer, {.term = disk.hard_state.term + 1,
                     .role = NodeRole::follower,
                     .votes_for_recipient = true,
                     .is_vote_durable = true});
    }
    ASSERT_EQ(node_->get_status().role, NodeRole::leader);
  }

  /// Delivers a status from a peer that has heard the node's current round.
  void receive(PeerId peer, PeerStatus status) {
    status.hears_recipient = true;
    status.echoed_round = node_->make_status(peer).round;
    node_->handle_status(peer, status, now_);
    advance();
  }

  void receive_segment(PeerId peer, LogSegment segment) {
    segment.request_id = node_->make_status(peer).log_request.value().id;
    node_->handle_segment(peer, std::move(segment));
    advance();
  }

  void advance() {
    node_->advance(now_);
    while (is_disk_working_ && node_->get_log().take_write(now_)) {
      node_->get_log().handle_write_result(true, now_);
      node_->advance(now_);
    }
  }

  std::optional<Consensus> node_;
  Duration now_{};
  bool is_disk_working_ = true;
};

TEST_F(ConsensusTest, DoesNotCommitAnEarlierTermByCountingReplicas) {
  start_as_leader(make_disk(3, {1, 2}));
  for (const PeerId peer : {1, 2}) {
    receive(peer, {.term = 4, .role = NodeRole::follower, .match_index = 2});
  }
  EXPECT_EQ(node_->get_status().commit_index, 0);
  for (const PeerId peer : {1, 2}) {
    receive(peer, {.term = 4, .role = NodeRole::follower, .match_index = 3});
  }
  EXPECT_EQ(node_->get_status().commit_index, 3);
}

TEST_F(ConsensusTest, CandidateOfASplitVoteDoesNotWaitForAFaultyDisk) {
  start_recovered(make_disk(1, {1}));
  now_ += 25ms;
  advance();
  ASSERT_EQ(node_->get_status().role, NodeRole::candidate);
  now_ += 800ms;
  PeerStatus status{.term = 2, .role = NodeRole::follower, .hears_recipient = true};
  for (const PeerId peer : {1, 2, 3, 4}) {
    status.has_disk_fault = peer == 1;
    status.votes_for_recipient = peer <= 2;
    status.is_vote_durable = peer == 2;
    node_->handle_status(peer, status, now_);
  }
  advance();
  EXPECT_EQ(node_->get_status().role, NodeRole::follower);
}

TEST_F(ConsensusTest, AcknowledgesAndCommitsOnlyWhatTheLeaderHasChecked) {
  start_recovered(make_disk(2, {1, 2, 2}));
  receive(1, {.term = 3, .role = NodeRole::leader, .last = {3, 3}, .commit_index = 3});
  EXPECT_EQ(node_->make_status(1).match_index, 0);
  receive_segment(1, {.term = 3, .previous = {1, 1}});
  EXPECT_EQ(node_->make_status(1).match_index, 1);
  EXPECT_EQ(node_->get_status().commit_index, 1);
}

TEST_F(ConsensusTest, RequestsAnEarlierPositionAfterAMismatch) {
  start_recovered(make_disk(3, {1, 3, 3}));
  receive(1, {.term = 4, .role = NodeRole::leader});
  receive_segment(1, {.term = 4, .previous = {2, 3}, .entries = {{4, {}}}});
  EXPECT_EQ(node_->make_status(1).log_request->position, (LogPosition{1, 1}));
  receive_segment(1, {.term = 4, .previous = {1, 1}, .entries = {{2, {1}}}});
  EXPECT_EQ(node_->make_status(1).last, (LogPosition{2, 2}));
}

TEST_F(ConsensusTest, AcknowledgesNeitherVoteNorEntryBeforeItIsDurable) {
  start_recovered(make_disk(1, {}));
  is_disk_working_ = false;
  receive(1, {.term = 2, .role = NodeRole::candidate});
  receive_segment(1, {.term = 2, .entries = {{2, {}}}});
  EXPECT_FALSE(node_->make_status(1).is_vote_durable);
  EXPECT_EQ(node_->make_status(1).match_index, 0);
  is_disk_working_ = true;
  advance();
  EXPECT_TRUE(node_->make_status(1).is_vote_durable);
  EXPECT_EQ(node_->make_status(1).match_index, 1);
}

TEST_F(ConsensusTest, CopiesOnlyABetterLogFromAFollowerAndAcknowledgesNothing) {
  start_recovered(make_disk(3, {1, 2}));
  for (const PeerId peer : {1, 2, 3, 4}) {
    receive(peer, {.term = 3, .role = NodeRole::follower, .last = {3, 3}});
  }
  ASSERT_TRUE(node_->make_status(1).log_request);
  receive_segment(1, {.term = 3, .source_last = {1, 2}, .previous = {1, 1}, .entries = {{1, {}}}});
  EXPECT_EQ(node_->make_status(1).last, (LogPosition{2, 2}));
  receive_segment(1, {.term = 3, .source_last = {3, 3}, .previous = {1, 1}, .entries = {{3, {}}}});
  const PeerStatus status = node_->make_status(1);
  EXPECT_EQ(status.last, (LogPosition{3, 2}));
  EXPECT_EQ(status.match_index, 0);
  EXPECT_FALSE(status.refuses_pre_vote);
}

TEST_F(ConsensusTest, VotesOnceAndOnlyForALogThatIsNotBehind) {
  start_recovered(make_disk(2, {1, 2}));
  receive(1, {.term = 3, .role = NodeRole::candidate, .last = {1, 5}});
  receive(2, {.term = 3, .role = NodeRole::candidate, .last = {2, 2}});
  receive(3, {.term = 3, .role = NodeRole::candidate, .last = {2, 3}});
  EXPECT_EQ(node_->get_log().get_hard_state(), (HardState{3, 2}));
}

TEST_F(ConsensusTest, WaitsForTheCandidateOfATermThatOthersRelay) {
  start_recovered(make_disk(1, {}));
  for (const PeerId peer : {3, 4}) {
    receive(peer, {.term = 2, .role = NodeRole::follower});
  }
  now_ += 75ms;
  advance();
  receive(2, {.term = 2, .role = NodeRole::candidate});
  EXPECT_EQ(node_->get_log().get_hard_state(), (HardState{2, 2}));
}

TEST_F(ConsensusTest, RecoveryNeedsThreeRecoveredPeersAndTheBestLog) {
  start({});
  receive(1, {.term = 1, .role = NodeRole::recovering});
  receive(2, {.term = 1, .role = NodeRole::follower});
  receive(3, {.term = 1, .role = NodeRole::follower});
  EXPECT_EQ(node_->get_status().role, NodeRole::recovering);
  receive(1, {.term = 1, .role = NodeRole::follower, .last = {1, 1}});
  EXPECT_EQ(node_->get_status().role, NodeRole::recovering);
  receive_segment(1, {.term = 1, .source_last = {1, 1}, .entries = {{1, {}}}});
  EXPECT_EQ(node_->get_status().role, NodeRole::follower);
}

TEST_F(ConsensusTest, AbstainsInTheTermOfItsRecovery) {
  start_recovered(make_disk(2, {}));
  receive(1, {.term = 2, .role = NodeRole::candidate});
  EXPECT_FALSE(node_->make_status(1).votes_for_recipient);
}

TEST_F(ConsensusTest, DiscardsAnAcknowledgementThatARestartMayHaveErased) {
  start_as_leader(make_disk(1, {}));
  receive(1, {.term = 2, .role = NodeRole::follower, .match_index = 1});
  // Peer 1 has restarted on an empty disk and recovered from peer 2, before 2 had the entry.
  const PeerStatus witness{
      .term = 2, .role = NodeRole::follower, .match_index = 1, .restart_count = 1};
  receive(2, witness);
  receive(2, witness);
  EXPECT_EQ(node_->get_status().commit_index, 0);
  receive(3, {.term = 2, .role = NodeRole::follower, .match_index = 1});
  EXPECT_EQ(node_->get_status().commit_index, 1);
}

TEST_F(ConsensusTest, ArbitraryStatusesAndSegmentsNeverAbortOrLowerTheCommitIndex) {
  std::mt19937 random(1);
  const auto draw_position = [&] { return LogPosition{random() % 6, random() % 8}; };
  for (int run = 0; run < 300; ++run) {
    start_recovered(make_disk(2, {1, 2}));
    for (int step = 0; step < 60; ++step) {
      const LogIndex commit_index = node_->get_status().commit_index;
      const auto peer = static_cast<PeerId>(1 + random() % 4);
      receive(peer, {.term = node_->get_status().term + random() % 2,
                     .role = static_cast<NodeRole>(random() % 4),
                     .last = draw_position(),
                     .commit_index = random() % 10,
                     .log_request = LogRequest{random() % 3, draw_position()}});
      node_->take_segment(peer);
      if (node_->make_status(peer).log_request) {
        receive_segment(peer, {.source_last = draw_position(),
                               .previous = draw_position(),
                               .snapshot = random() % 4 == 0 ? std::make_shared<Bytes>() : nullptr,
                               .entries = {random() % 4, {random() % 6, {1}}}});
      }
      ASSERT_GE(node_->get_status().commit_index, commit_index);
    }
  }
}

TEST_F(ConsensusTest, NamesTheHistoryOnlyIfEveryPeerWouldKeepTheIdAndHasNone) {
  start_recovered(make_disk(1, {}));
  for (const PeerId peer : {1, 2, 3, 4}) {
    EXPECT_FALSE(node_->get_status().may_name_history);
    receive(peer, {.term = 1, .role = NodeRole::follower, .stores_history_id = true});
  }
  EXPECT_TRUE(node_->get_status().may_name_history);
  receive(4, {.term = 1, .role = NodeRole::follower, .history_id = 7, .stores_history_id = true});
  EXPECT_FALSE(node_->get_status().may_name_history);
}

TEST_F(ConsensusTest, RefusesProposalsBeyondTheUncommittedLimit) {
  start_as_leader(make_disk(1, {}));
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(node_->propose(Bytes(max_entry_size)));
  }
  EXPECT_FALSE(node_->propose({1}));
}

}  // namespace
}  // namespace ras::raft

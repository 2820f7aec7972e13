// One request has one result, whichever copy or leader decides it.

#include "base/codec.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class RequestDecision : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }
};

TEST_F(RequestDecision, RefusalHoldsForALaterCopyAfterEveryControllerRestarts) {
  const StartFunctionalTest test{find_large_contingency()};
  ASSERT_EQ(execute(0, test).status, CommandStatus::committed);
  ASSERT_EQ(execute(1, test, "second").status, CommandStatus::refused);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_for(10s);
  run_until_armed();
  EXPECT_EQ(execute(2, test, "second").status, CommandStatus::refused);
  EXPECT_THAT(get_history().actions, SizeIs(1));
  EXPECT_EQ(execute(2, test, "third").status, CommandStatus::committed);
}

TEST_F(RequestDecision, ConflictHoldsOnceTheExpectedRevisionExists) {
  const Settings settings = make_default_settings(model);
  ASSERT_EQ(execute(0, ChangeSettings{1, settings}, "early").status, CommandStatus::conflict);
  ASSERT_EQ(execute(0, ChangeSettings{0, settings}).status, CommandStatus::committed);
  EXPECT_EQ(execute(1, ChangeSettings{1, settings}, "early").status, CommandStatus::conflict);
}

TEST_F(RequestDecision, LeaderThatCannotCommitRefusesNothing) {
  const std::uint32_t leader = get_leader();
  nodes[leader].is_cut_from_peers = true;
  EXPECT_EQ(execute(leader, ShedManually{1e9}).status, CommandStatus::unavailable);
  EXPECT_EQ(execute(leader, AcknowledgeAlarm{"none"}).status, CommandStatus::unavailable);
}

TEST_F(RequestDecision, LogoutWithoutAQuorumIsCommittedAfterThePartition) {
  const std::uint32_t follower = get_follower();
  nodes[follower].is_cut_from_peers = true;
  ASSERT_EQ(execute(follower, EndSession{"session"}).status, CommandStatus::unavailable);
  run_for(10s);
  nodes[follower].is_cut_from_peers = false;
  run_for(10s);
  EXPECT_TRUE(get_history().ended_sessions->contains("session", "engineer"));
  EXPECT_THAT(get_history().actions, IsEmpty());
}

TEST_F(RequestDecision, LogoutWithoutAQuorumSurvivesARestart) {
  const std::uint32_t follower = get_follower();
  nodes[follower].is_cut_from_peers = true;
  ASSERT_EQ(execute(follower, EndSession{"session"}).status, CommandStatus::unavailable);
  start_controller(follower);
  EXPECT_TRUE(get_view(follower)->history->ended_sessions->contains("session", "engineer"));
  nodes[follower].is_cut_from_peers = false;
  run_for(20s);
  EXPECT_TRUE(get_history().ended_sessions->contains("session", "engineer"));
}

TEST_F(RequestDecision, LeaderRefusesACredentialThatWasRevokedDuringAPartition) {
  Node& follower = nodes[get_follower()];
  follower.is_cut_from_peers = true;
  nodes[get_leader()].controller->add_accounts({2, {{"demoted", 0}, {"kept", 2}}});
  for (const Credential& credential :
       {Credential{1, "removed", 1}, {1, "demoted", 1}, {1, "kept", 1}, {3, "added", 1}}) {
    follower.controller->submit_request(
        {credential.digest, {"kim"}, ShedManually{1}, {}, credential},
        get_now() - follower.controller->get_time({}));
  }
  run_for(1s);
  follower.is_cut_from_peers = false;
  run_until([&] { return follower.record.answers.size() == 4; });
  EXPECT_EQ(follower.record.answers.at("removed").status, CommandStatus::refused);
  EXPECT_EQ(follower.record.answers.at("demoted").status, CommandStatus::refused);
  EXPECT_EQ(follower.record.answers.at("kept").status, CommandStatus::committed);
  EXPECT_EQ(follower.record.answers.at("added").status, CommandStatus::committed);
}

TEST_F(RequestDecision, AccountsSpreadWithoutAQuorum) {
  nodes[2].is_cut_from_peers = true;
  start_controller(0);
  start_controller(1);
  nodes[0].controller->add_accounts({2, {{"kept", 2}}});
  run_for(1s);
  EXPECT_FALSE(get_view(1)->status.consensus.leader);
  EXPECT_THAT(get_view(1)->accounts->roles, ElementsAre(Pair("kept", 2)));
}

TEST_F(RequestDecision, RefusalThatIsNotYetCommittedHoldsForALaterCopy) {
  const std::uint32_t leader = get_leader();
  const StartFunctionalTest test{find_large_contingency()};
  ASSERT_EQ(execute(leader, test).status, CommandStatus::committed);
  for (Node& node : nodes) {
    node.is_disk_full = &node != &nodes[leader];
  }
  // The forwarder repeats it after the first test has ended.
  const CommandStatus status = execute(leader, test, "second").status;
  EXPECT_NE(status, CommandStatus::committed);
  for (Node& node : nodes) {
    node.is_disk_full = false;
  }
  run_for(15s);
  EXPECT_THAT(get_history().actions, SizeIs(1));
}

TEST(LogFormat, BuildThatLacksRefusalsAndLogoutsIgnoresThem) {
  using EarlierCommand =
      std::variant<CommitTable, RecordTrips, CommitMakeup, RecordClosedFeeders,
                   CommitOperatorRequest, RecordCommandOutcome, RemoveAcknowledgement>;
  for (const LogCommand& command :
       {LogCommand(RefuseOperatorRequest{"id", {CommandStatus::refused, "no"}}),
        LogCommand(CommitOperatorRequest{{"id", {"kim"}, EndSession{"session"}}})}) {
    const Bytes payload = encode_log_command(command);
    const auto earlier = decode<EarlierCommand>(ByteView(payload).subspan(1));
    ASSERT_TRUE(earlier && std::holds_alternative<RemoveAcknowledgement>(*earlier));
    EXPECT_EQ(std::get<RemoveAcknowledgement>(*earlier).alarm_key, "");
    EXPECT_EQ(encode(decode_log_command(payload)), encode(command));
  }
}

TEST_F(RequestDecision, LogoutsOfOneUserEndNoSessionOfAnother) {
  ReplicatedState state(model, make_default_settings(model), get_test_default_table(), {});
  state.apply_command(RaiseFormatLevel{FormatLevel::level_2});
  for (std::size_t index = 0; index < EndedSessions::max_count + 10; ++index) {
    const std::string id = std::to_string(10'000 + index);
    state.apply_command(CommitOperatorRequest{{id, {"viewer"}, EndSession{id}}});
  }
  const EndedSessions& sessions = *state.get_history().ended_sessions;
  EXPECT_TRUE(sessions.contains("10000", "viewer"));
  EXPECT_FALSE(sessions.contains("09999", "operator"));
}

TEST(EndedSessions, ForgottenSessionStaysEnded) {
  EndedSessions sessions;
  for (std::size_t index = 0; index < EndedSessions::max_count + 10; ++index) {
    sessions.insert(std::to_string(10'000 + index), std::nullopt);
  }
  EXPECT_THAT(sessions.session_ids, SizeIs(EndedSessions::max_count));
  EXPECT_TRUE(sessions.contains("10000", "kim"));
  EXPECT_FALSE(sessions.contains("20000", "kim"));
  EXPECT_FALSE(sessions.contains("", "kim"));
}

}  // namespace
}  // namespace ras

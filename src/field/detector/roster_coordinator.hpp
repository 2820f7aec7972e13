#pragma once

#include <map>

#include "config/node_config.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Polls the field nodes, and makes a roster of those that reply; see
/// scheme/protocol/roster_messages.hpp. A round sends one poll to each node, detectors first. The
/// round after a new roster carries its shares, and the one after that announces it. After a
/// round with no member, the rounds give way to a slow search for a node that replies.
class RosterCoordinator {
 public:
  /// layout must outlive this.
  RosterCoordinator(NodeId self, const SchemeLayout& layout) : self_(self), layout_(layout) {}

  /// Forgets every member. The next handle_timer starts a round.
  void reset() { state_ = {}; }
  void add_reply(NodeId sender, const RosterReply& reply, TimePoint now);
  /// latest_loss_at is the detection time of the latest loss that is known.
  void handle_timer(TimePoint now, TimePoint latest_loss_at,
                    std::vector<OutgoingMessage>& messages);
  TimePoint get_deadline() const { return state_.due_at; }

  /// Of the roster that the current round announces.
  const std::optional<RosterSummary>& get_summary() const { return state_.announced; }
  /// From a round's start until its last reply has arrived.
  Duration compute_round_time() const;
  /// From one round's start to the next, while the roster stays the same.
  Duration compute_round_period() const;

 private:
  struct Member {
    RosterReply reply;
    /// The round in which the reply arrived.
    std::uint32_t round = 0;
  };

  struct Roster {
    RosterSummary summary;
    std::map<NodeId, RosterShare> shares;
  };

  struct State {
    std::map<NodeId, Member> members;
    std::optional<Roster> newest;
    std::optional<RosterSummary> announced;
    std::uint32_t round = 0;
    /// The number of nodes that this round has polled.
    std::uint32_t polled_count = 0;
    TimePoint round_started_at{};
    TimePoint due_at{};
    bool is_searching = false;
  };

  std::uint32_t count_nodes() const { return layout_.detector_count + layout_.substation_count; }
  RosterPoll make_poll(NodeId node, TimePoint now) const;
  /// index counts the detectors first.
  void send_poll(std::uint32_t index, TimePoint now, std::vector<OutgoingMessage>& messages) const;
  void search_for_member(TimePoint now, std::vector<OutgoingMessage>& messages);
  void finish_round(TimePoint now, TimePoint latest_loss_at);
  Roster make_roster() const;

  const NodeId self_;
  const SchemeLayout& layout_;
  State state_;
  std::uint64_t search_poll_count_ = 0;
};

}  // namespace ras

#include "field/detector/roster_coordinator.hpp"

#include <algorithm>
#include <ranges>

#include "base/codec.hpp"
#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/digest.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {
namespace {

/// Polls take about half of a link of 10 Mbit/s, and one batch delays an event by its signatures.
constexpr std::uint32_t poll_batch_size = 8;
/// Prime, so that a few polls of the search span the zones, and it reaches every node.
constexpr std::uint64_t search_stride = 104'729;
/// One lost poll must not look like a split.
constexpr std::uint32_t min_round_count = 2;
constexpr std::uint32_t max_unanswered_round_count = 3;
/// Of a member's load. The rest lets it meet its share after a small fall of that load.
constexpr std::int64_t roster_share_permille = 970;
/// A share that differs by more than this part of itself needs a new roster.
constexpr std::int64_t max_share_change_permille = 100;
/// A side that lacks under a tenth of the substations leaves too few for a leader on another.
constexpr std::int64_t min_reach_permille = 900;

using MemberReplies = std::vector<std::pair<NodeId, RosterReply>>;

bool is_reached(std::int64_t member_share_kw, std::int64_t total_share_kw) {
  return 1000 * member_share_kw >= min_reach_permille * total_share_kw;
}

std::vector<bool> mark_reached_zones(const MemberReplies& replies) {
  std::map<ZoneId, std::int64_t> member_shares_kw;
  std::vector<bool> reached_zones;
  for (const RosterReply& reply : std::views::values(replies)) {
    if (reply.zone < RosterSummary::max_zone_count) {
      reached_zones.resize(std::max<std::size_t>(reached_zones.size(), reply.zone + 1));
      reached_zones[reply.zone] =
          is_reached(member_shares_kw[reply.zone] += reply.planned_share_kw, reply.zone_share_kw);
    }
  }
  return reached_zones;
}

bool is_share_unchanged(const std::pair<const NodeId, RosterShare>& earlier,
                        const std::pair<const NodeId, RosterShare>& later) {
  return earlier.first == later.first &&
         1000 * std::abs(std::int64_t{later.second.share_kw} - earlier.second.share_kw) <=
             max_share_change_permille * earlier.second.share_kw;
}

}  // namespace

Duration RosterCoordinator::compute_round_time() const {
  return DetectorParameters::poll_batch_interval * (count_nodes() / poll_batch_size) +
         timing::round_trip + DetectorParameters::reply_margin;
}

Duration RosterCoordinator::compute_round_period() const {
  return std::max(DetectorParameters::min_round_period, 2 * compute_round_time());
}

void RosterCoordinator::add_reply(NodeId sender, const RosterReply& reply, TimePoint now) {
  if (reply.recipient == self_ && reply.poll_sent_at <= now &&
      reply.poll_sent_at >= now - timing::scale_to_network(roster_poll_life)) {
    if (state_.is_searching) {
      reset();
    }
    state_.members[sender] = {reply, state_.round};
  }
}

RosterPoll RosterCoordinator::make_poll(NodeId node, TimePoint now) const {
  RosterPoll poll{now, node, state_.members.contains(node)};
  if (node.role == Role::detector) {
    poll.summary = poll.is_member ? state_.announced : std::nullopt;
  } else if (state_.newest && state_.newest->shares.contains(node)) {
    poll.share = state_.newest->shares.at(node);
  }
  return poll;
}

void RosterCoordinator::send_poll(std::uint32_t index, TimePoint now,
                                  std::vector<OutgoingMessage>& messages) const {
  const NodeId node = index < layout_.detector_count
                          ? NodeId{Role::detector, index}
                          : NodeId{Role::substation, index - layout_.detector_count};
  if (node != self_) {
    messages.push_back({Destination::to_node(node), make_poll(node, now)});
  }
}

// If the network delivers nothing, every detector is a coordinator. Their rounds would be a
// quadratic load, which can keep that network or their hosts from recovering.
void RosterCoordinator::search_for_member(TimePoint now, std::vector<OutgoingMessage>& messages) {
  state_.is_searching = true;
  state_.announced.emplace();
  send_poll((self_.index + search_poll_count_++) * search_stride % count_nodes(), now, messages);
  state_.due_at = now + DetectorParameters::search_poll_interval;
}

void RosterCoordinator::handle_timer(TimePoint now, TimePoint latest_loss_at,
                                     std::vector<OutgoingMessage>& messages) {
  if (now < state_.due_at) {
    return;
  }
  if (state_.polled_count >= count_nodes()) {
    return state_.members.empty() ? search_for_member(now, messages)
                                  : finish_round(now, latest_loss_at);
  }
  if (state_.polled_count == 0) {
    state_.round_started_at = now;
  }
  const std::uint32_t end = std::min(state_.polled_count + poll_batch_size, count_nodes());
  for (std::uint32_t& index = state_.polled_count; index < end; ++index) {
    send_poll(index, now, messages);
  }
  state_.due_at =
      now + (end < count_nodes() ? DetectorParameters::poll_batch_interval
                                 : timing::round_trip + DetectorParameters::reply_margin);
}

void RosterCoordinator::finish_round(TimePoint now, TimePoint latest_loss_at) {
  state_.polled_count = 0;
  state_.due_at = now;
  ++state_.round;
  std::erase_if(state_.members, [&](const auto& member) {
    return state_.round - member.second.round > max_unanswered_round_count;
  });
  if (state_.round < min_round_count) {
    return;
  }
  Roster roster = make_roster();
  std::optional<Roster>& newest = state_.newest;
  const bool is_announced =
      newest && state_.announced && state_.announced->roster == newest->summary.roster;
  if (newest) {
    newest->summary.table_time = roster.summary.table_time;
    state_.announced = newest->summary;
  }
  if (!newest || latest_loss_at >= newest->summary.base_time ||
      roster.summary.is_complete != newest->summary.is_complete ||
      !std::ranges::equal(newest->shares, roster.shares, is_share_unchanged)) {
    newest = std::move(roster);
  } else if (is_announced) {
    state_.due_at = state_.round_started_at + compute_round_period();
  }
}

RosterCoordinator::Roster RosterCoordinator::make_roster() const {
  MemberReplies replies;
  for (const auto& [node, member] : state_.members) {
    if (node.role == Role::substation) {
      replies.emplace_back(node, member.reply);
    }
  }
  const auto id = static_cast<RosterId>(
      get_digest_prefix(compute_digest(encode(std::pair(self_, state_.round_started_at)))));
  Roster roster{{id, state_.round_started_at - timing::trip_deadline}};
  if (replies.empty()) {
    return roster;
  }
  // A median, so that one faulty member changes neither value.
  const auto select_median = [&](auto member) {
    const auto middle = replies.begin() + std::ssize(replies) / 2;
    std::ranges::nth_element(replies, middle, {}, [&](auto& item) { return item.second.*member; });
    return middle->second.*member;
  };
  roster.summary.table_time = select_median(&RosterReply::table_time);
  const std::int64_t held_stack_kw = std::max(1, select_median(&RosterReply::held_stack_kw));
  std::int64_t held_kw = 0;
  for (const RosterReply& reply : std::views::values(replies)) {
    held_kw += reply.held_share_kw;
  }
  roster.summary.is_complete = held_kw >= held_stack_kw;
  roster.summary.reached_zones = mark_reached_zones(replies);
  const bool has_headroom = is_reached(held_kw, held_stack_kw);
  std::ranges::sort(replies, {}, [](const auto& item) {
    return std::pair(item.second.planned_start_kw, item.first);
  });
  std::int32_t& stack_kw = roster.summary.stack_kw;
  for (const auto& [node, reply] : replies) {
    const auto share_kw = static_cast<std::int32_t>(std::clamp<std::int64_t>(
        reply.load_kw * roster_share_permille / 1000, 0, max_default_kw - stack_kw));
    roster.shares[node] = {id, stack_kw, share_kw, has_headroom};
    stack_kw += share_kw;
  }
  return roster;
}

}  // namespace ras

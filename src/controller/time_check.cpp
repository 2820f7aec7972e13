#include "controller/time_check.hpp"

#include <algorithm>

namespace ras {
namespace {

constexpr std::uint32_t max_batch_size = 32;
/// Prime, so that a batch spans the zones and the batches reach every node.
constexpr std::uint64_t node_stride = 104'729;
/// One node that has just started may share the controllers' error, and a trip takes two nodes.
constexpr std::size_t min_unconfirmed_vote_count = 2;
/// After the first reply: the longest round trip, and a repeat of lost requests.
constexpr Duration collection_time = 300ms;

/// Returns the bounds that more than half of all overlap, if there are any.
std::optional<OffsetBounds> find_majority(std::vector<OffsetBounds> all_bounds) {
  const auto median = all_bounds.begin() + std::ssize(all_bounds) / 2;
  std::ranges::nth_element(all_bounds, median, {}, &OffsetBounds::get_middle);
  const auto overlap_count = std::ranges::count_if(all_bounds, [&](const OffsetBounds& bounds) {
    return bounds.lower <= median->upper && median->lower <= bounds.upper;
  });
  return 2 * overlap_count > std::ssize(all_bounds) ? std::optional(*median) : std::nullopt;
}

}  // namespace

void TimeCheck::handle_reply(NodeId sender, const TimeReply& reply, Duration monotonic) {
  const auto bounds = compute_offset_bounds(reply, monotonic);
  if (has_ended_ || !bounds) {
    return;
  }
  if (samples_.empty()) {
    first_reply_at_ = monotonic;
  }
  samples_[sender] = {*bounds, reply.is_confirmed};
}

void TimeCheck::advance(Duration monotonic, NodeClock& clock,
                        std::vector<OutgoingMessage>& messages) {
  has_ended_ = has_ended_ || clock.is_confirmed() ||
               (!samples_.empty() && monotonic >= first_reply_at_ + collection_time &&
                try_decide(monotonic, clock));
  if (has_ended_) {
    samples_.clear();
  } else {
    send_requests(monotonic, clock.get_time(monotonic), messages);
  }
}

bool TimeCheck::try_decide(Duration monotonic, NodeClock& clock) const {
  // A confirmed node has kept the scheme's time. The others have only their own wall clocks.
  const bool has_confirmed_sample =
      std::ranges::any_of(samples_, [](const auto& sample) { return sample.second.is_confirmed; });
  std::vector<OffsetBounds> votes;
  for (const auto& [node, sample] : samples_) {
    if (sample.is_confirmed == has_confirmed_sample) {
      votes.push_back(sample.bounds);
    }
  }
  if (!has_confirmed_sample && votes.size() < min_unconfirmed_vote_count) {
    return false;
  }
  const Duration offset = clock.get_time(monotonic).time_since_epoch() - monotonic;
  const auto support_count = std::ranges::count_if(
      votes, [&](const OffsetBounds& bounds) { return bounds.contains(offset); });
  if (2 * support_count > std::ssize(votes)) {
    return true;
  }
  if (!has_confirmed_sample && votes.size() <= std::min(node_count_ / 2, max_batch_size)) {
    return false;
  }
  // A field that has no common time follows the controllers.
  if (const auto majority = find_majority(std::move(votes))) {
    clock.correct_unconfirmed_time(*majority);
  }
  return true;
}

void TimeCheck::send_requests(Duration monotonic, TimePoint now,
                              std::vector<OutgoingMessage>& messages) {
  for (std::uint32_t count = 0; count < std::min(node_count_, max_batch_size); ++count) {
    const auto index = static_cast<std::uint32_t>(request_count_++ * node_stride % node_count_);
    const NodeId node = index < detector_count_ ? NodeId{Role::detector, index}
                                                : NodeId{Role::substation, index - detector_count_};
    messages.push_back({Destination::to_node(node), Heartbeat{now, monotonic}});
  }
}

}  // namespace ras

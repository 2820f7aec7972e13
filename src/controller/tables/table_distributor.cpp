#include "controller/tables/table_distributor.hpp"

#include <ranges>

#include "controller/tables/unicast_push.hpp"
#include "controller/types/ticks.hpp"
#include "scheme/protocol/certificates.hpp"
#include "scheme/protocol/fragment_relay.hpp"
#include "scheme/protocol/push_pacing.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A late tick sends the fragments of at most this many, which a detector's link can queue.
constexpr std::int64_t max_joined_tick_count = 10;

/// Half of a 1 Gbit/s link on each plane, and about half of the main thread.
constexpr std::size_t max_datagrams_per_tick = 600;

constexpr std::size_t max_unserved_table_count = 8;

/// The fragments of a push can queue for as long again as its pacing.
constexpr Duration max_push_duration = 2 * timing::push_pacing;

/// For how long after its start a push yields to events.
Duration get_max_push_wait() {
  return timing::push_pacing + timing::trip_deadline;
}

/// On both planes together. In an extended push, the common section is no burst: it counts more,
/// since it also crosses the substations' thinner links.
std::size_t count_datagrams(const OutgoingMessage& message, bool is_extended) {
  if (is_extended && message.destination == Destination::to_everyone()) {
    return 4 * plane_count;
  }
  return message.recipients.empty() ? plane_count : message.recipients.size();
}

/// The common section goes last and in one burst, so that it wakes each substation only once.
std::deque<OutgoingMessage> plan_multicast_push(std::span<const TableFragment> fragments) {
  std::deque<OutgoingMessage> messages;
  for (const TableFragment& fragment : fragments) {
    if (fragment.section != 0) {
      messages.push_back({Destination::to_zone(fragment.section - 1), fragment});
      messages.push_back({Destination::to_detectors(), fragment});
    }
  }
  for (const TableFragment& fragment : fragments) {
    if (fragment.section == 0) {
      messages.push_back({Destination::to_everyone(), fragment});
    }
  }
  return messages;
}

}  // namespace

void TableDistributor::endorse_table(const TableImage& image, TimePoint now) {
  // A controller that catches up stores many versions that no node needs.
  if (endorser_.is_enabled() &&
      (image.id.version == default_version || now < image.id.snapshot_time + timing::table_life)) {
    endorser_.endorse(make_table_statement(get_unserved_fragments(image).front().manifest), now);
  }
}

std::optional<VersionPushed> TableDistributor::advance(TimePoint now) {
  update_served_tables(now);
  const TimePoint previous_tick_at = std::exchange(advanced_at_, now);
  const TablePointer newest = context_.get_history().find_newest_table();
  if (context_.consensus.is_ready_leader && newest && served_.contains(newest->image.id) &&
      pushed_ != std::pair(context_.consensus.term, newest->image.id) &&
      now < newest->image.id.snapshot_time + timing::table_life) {
    start_push(*newest, now);
    push_started_at_ = now;
  }
  // A fragment wakes every substation, so it waits until their trips are past the deadline. A storm
  // has no such pause, and every node would fetch the table by itself.
  const bool may_wait = now < push_started_at_ + get_max_push_wait();
  if (queue_.empty() || (may_wait && registry_.has_event_within(timing::trip_deadline, now))) {
    return std::nullopt;
  }
  // Late ticks must not stretch the push: the nodes request what it has not delivered in its time.
  const Duration elapsed = now - std::max(previous_tick_at, push_started_at_);
  const auto tick_count = static_cast<std::size_t>(std::clamp<std::int64_t>(
      (elapsed + ticks::fast / 2) / ticks::fast, 1, max_joined_tick_count));
  for (std::size_t count = 0; count < tick_count * datagrams_per_tick_ && !queue_.empty();) {
    count += count_datagrams(queue_.front(), push_extension_ > Duration{});
    context_.outbox.messages.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  return std::exchange(unannounced_, std::nullopt);
}

void TableDistributor::update_served_tables(TimePoint now) {
  const History& history = context_.get_history();
  const TablePointer newest = history.find_newest_table();
  if (!first_version_ && context_.consensus.is_caught_up) {
    first_version_ = (newest ? newest->image.id.version : default_version) + 1;
  }
  const auto is_servable = [&](const TableId& id) {
    return first_version_ && id.version >= *first_version_ && is_retained(id, newest->image.id);
  };
  if (!is_any_table_uncertified_ && served_.contains(history.default_table->image.id) &&
      (!newest || served_.contains(newest->image.id) || !is_servable(newest->image.id))) {
    endorser_.endorse(default_statement_, now);
    return;
  }
  if (newest && is_servable(newest->image.id) && !server_.find_fragments(newest->image.id)) {
    newest_served_at_ = now;
    push_extension_ = get_push_extension(newest->image);
  }
  std::set<TableId> served;
  is_any_table_uncertified_ = false;
  const auto serve = [&](const TableImage& image) {
    if (served_.contains(image.id) || serve_table(image, now)) {
      served.insert(image.id);
    } else {
      is_any_table_uncertified_ = true;
    }
  };
  serve(history.default_table->image);
  endorser_.endorse(default_statement_, now);
  for (const auto& [id, table] : history.tables) {
    if (is_servable(id)) {
      serve(table->image);
    }
  }
  served_ = std::move(served);
}

std::vector<TableFragment>& TableDistributor::get_unserved_fragments(const TableImage& image) {
  if (!unserved_.contains(image.id)) {
    if (unserved_.size() == max_unserved_table_count) {
      unserved_.erase(unserved_.begin());
    }
    unserved_.emplace(image.id, split_into_fragments(image));
  }
  return unserved_.at(image.id);
}

bool TableDistributor::serve_table(const TableImage& image, TimePoint now) {
  std::vector<TableFragment>& fragments = get_unserved_fragments(image);
  const Bytes statement = make_table_statement(fragments.front().manifest);
  if (image.id.version == default_version) {
    default_statement_ = statement;
  }
  std::optional<std::vector<ControllerSignature>> signatures;
  if (endorser_.is_certificate_required()) {
    signatures = endorser_.collect_signatures(statement, now);
    if (!signatures) {
      return false;
    }
  } else {
    endorser_.endorse(statement, now);
  }
  sign_fragments_(fragments);
  if (signatures) {
    add_table_certificate(fragments, {signatures->begin() + 1, signatures->end()});
  }
  server_.add_table(std::move(unserved_.extract(image.id).mapped()));
  return true;
}

void TableDistributor::start_push(const StoredTable& table, TimePoint now) {
  // No node can use a delta without the rest of its base.
  if (!table.image.delta || table.image.delta->base_digest_prefix != pushed_.second.digest_prefix) {
    queue_.clear();
  }
  pushed_ = {context_.consensus.term, table.image.id};
  unannounced_ = {table.image.id.version, table.image.header.activation_time,
                  table.image.id.snapshot_time, table.settings_revision};
  const std::vector<TableFragment>& served = *server_.find_fragments(table.image.id);
  const std::span fragments(
      served.begin(), std::ranges::lower_bound(served, served.front().manifest.section_count, {},
                                               &TableFragment::section));
  std::deque<OutgoingMessage> messages =
      unicast_rate_mbit_s_ ? plan_unicast_push(fragments,
                                               make_push_topology(context_.get_model(), health_,
                                                                  table.image.header, now),
                                               *unicast_rate_mbit_s_)
                           : plan_multicast_push(fragments);
  push_extension_ = get_push_extension(table.image);
  std::size_t datagram_count = 0;
  for (const OutgoingMessage& message : messages) {
    datagram_count += count_datagrams(message, push_extension_ > Duration{});
  }
  const auto tick_count =
      static_cast<std::size_t>((timing::push_pacing + push_extension_) / ticks::fast);
  datagrams_per_tick_ =
      std::clamp((datagram_count + tick_count - 1) / tick_count,
                 queue_.empty() ? 0 : datagrams_per_tick_, max_datagrams_per_tick);
  std::ranges::move(messages, std::back_inserter(queue_));
}

bool TableDistributor::is_push_in_progress(TimePoint now) const {
  const Duration elapsed = std::chrono::abs(now - newest_served_at_);
  const Duration duration =
      max_push_duration + push_extension_ + (unicast_rate_mbit_s_ ? get_relay_delay() : 0ms);
  return !queue_.empty() || elapsed < duration ||
         (elapsed < duration + get_max_push_wait() &&
          registry_.has_event_within(elapsed + timing::trip_deadline, now));
}

void TableDistributor::answer_request(NodeId requester, const TableRequest& request,
                                      TimePoint now) {
  if (!server_.record_request(requester, request)) {
    return;
  }
  auto& messages = context_.outbox.messages;
  const bool is_discovery = request.sections.empty();
  const std::size_t fragment_count = server_.answer_request(
      requester, request, now, messages, is_discovery && is_push_in_progress(now));
  // A detector asks all controllers at once, and a fragment does not name its sender.
  if (fragment_count > 0 && is_discovery && requester.role == Role::detector) {
    messages.push_back({Destination::to_node(requester), Acknowledgement{}});
  }
}

void TableDistributor::offer_default_table(NodeId node, const TableId& held_default,
                                           TimePoint now) const {
  const History& history = context_.get_history();
  const TableId& current = history.default_table->image.id;
  if (!context_.consensus.is_ready_leader || held_default.snapshot_time >= current.snapshot_time) {
    return;
  }
  // The other half of the newest version's life is left for the fetch.
  const TablePointer newest = history.find_newest_table();
  const auto* const fragments = server_.find_fragments(current);
  if (fragments != nullptr &&
      (!newest || now > newest->image.id.snapshot_time + timing::table_life / 2)) {
    context_.outbox.messages.push_back({Destination::to_node(node), fragments->front()});
  }
}

}  // namespace ras

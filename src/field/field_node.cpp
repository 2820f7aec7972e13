#include "field/field_node.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "field/field_node_parameters.hpp"
#include "scheme/protocol/episode_digests.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::uint32_t heartbeats_per_time_request = 8;
constexpr std::uint32_t substation_time_request_count = 4;
/// Prime, so that one round of time requests spans the zones and the rounds reach every substation.
constexpr std::uint64_t substation_stride = 104'729;
/// Keeps a Telemetry message within one datagram.
constexpr std::size_t max_samples_per_message = 36;
/// Bounds the log while no table arrives.
constexpr std::size_t max_event_count = 2048;

}  // namespace

FieldNode::FieldNode(NodeId self, SchemeLayout layout, std::optional<ZoneId> zone,
                     const ClockReading& clocks)
    : self_(self),
      layout_(std::move(layout)),
      clock_(self.role, layout_.controller_count, clocks),
      table_receiver_(self, layout_.controller_count, layout_.detector_count, zone, clocks.wall),
      zone_(zone),
      first_table_deadline_(clocks.monotonic +
                            timing::scale_to_network(FieldNodeParameters::first_table_timeout)),
      heartbeat_at_(clocks.wall),
      status_change_at_(clocks.wall),
      heartbeat_count_(self.index),
      substation_request_count_(std::uint64_t{self.index} * substation_time_request_count) {}

void FieldNode::handle_message(const ReceivedMessage& received, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  const Message& message = received.message;
  if (const auto* const history = std::get_if<LossHistory>(&message)) {
    if (!std::ranges::all_of(history->events,
                             std::bind_front(&FieldNode::has_valid_origin, this))) {
      return count_drop(DropCause::unauthorized);
    }
    add_missed_events(*history, now);
  }
  if (const auto* const notice = std::get_if<EventNotice>(&message)) {
    handle_notice(received.sender, *notice, now);
  } else if (const auto* const fragment = std::get_if<TableFragment>(&message)) {
    handle_fragment(*fragment, now);
  } else if (const auto* const reply = std::get_if<TimeReply>(&message)) {
    handle_time_reply(received.sender, *reply, monotonic);
  } else if (const auto* const relayed = std::get_if<DetectorTimeReply>(&message);
             relayed != nullptr && relayed->recipient == self_ &&
             (received.sender.role == Role::detector || self_.role == Role::detector)) {
    handle_time_reply(received.sender, relayed->reply, monotonic);
  } else if (const auto* const heartbeat = std::get_if<Heartbeat>(&message);
             heartbeat != nullptr && heartbeat->time_request) {
    actions_.messages.push_back({Destination::to_node(received.sender),
                                 clock_.make_reply(*heartbeat->time_request, monotonic)});
    // A controller on an empty or old disk must know the version before it numbers its first one.
    if (const CachedTable* const newest = tables_.find_newest();
        newest != nullptr && newest->id.version > heartbeat->newest_table.version &&
        heartbeat_at_ <= now + FieldNodeParameters::heartbeat_interval -
                             FieldNodeParameters::first_heartbeat_interval) {
      heartbeat_at_ = now;
    }
  } else if (const auto* const acknowledgement = std::get_if<Acknowledgement>(&message)) {
    confirmations_.handle_acknowledgement(*acknowledgement);
    table_receiver_.observe_controller(received.sender.index);
  } else if (const auto* const request = std::get_if<TableRequest>(&message);
             request != nullptr && self_.role == Role::substation &&
             received.sender.role == Role::detector) {
    answer_time_request(received.sender, *request, now);
  } else if (!process_message(received, now)) {
    count_drop(DropCause::unauthorized);
  }
}

bool FieldNode::has_valid_origin(const EventRecord& event) const {
  return !event.origin ||
         (event.id.contingency < layout_.contingency_sites.size() &&
          layout_.is_watched_by(event.id.contingency, event.origin->detector / 2U));
}

void FieldNode::handle_notice(NodeId sender, const EventNotice& notice, TimePoint now) {
  const auto& sites = layout_.contingency_sites;
  const auto is_invalid = [&](const EventRecord& event) {
    return event.id.contingency >= sites.size() || !event.stored_standing_contingencies.empty();
  };
  if (is_invalid(notice.event) || !has_valid_origin(notice.event) ||
      std::ranges::any_of(notice.episode, is_invalid) ||
      (sender.role == Role::detector &&
       !layout_.is_watched_by(notice.event.id.contingency, sender.index / 2))) {
    count_drop(DropCause::unauthorized);
    return;
  }
  if (std::chrono::abs(now - notice.event.detected_at) > timing::event_life) {
    count_drop(DropCause::expired);
    // If it is this node's time that is wrong, a round trip corrects it within the event's life.
    const Duration monotonic = clock_.get_monotonic(now);
    if (monotonic >= next_prompted_request_at_ && !notice.event.id.is_test &&
        events_.find_loss(notice.event) == nullptr &&
        !is_covered(covered_counts_, notice.event.id)) {
      next_prompted_request_at_ = monotonic + FieldNodeParameters::min_prompted_request_interval;
      is_time_request_due_ = true;
      heartbeat_at_ = now;
    }
  }
  // In the log it would become live, or count as an open event, once its date had come.
  if (clock_.is_in_future(notice.event.detected_at, now) || lacks_earlier_events(notice)) {
    return;
  }
  if (!notice.event.id.is_test) {
    for (const EventRecord& event : notice.episode) {
      if (!has_valid_origin(event)) {
        count_drop(DropCause::unauthorized);
      } else if (!clock_.is_in_future(event.detected_at, now)) {
        events_.record_arrival(event, now - notice.queue_time);
        events_.add_report(event, get_decision_time(now));
      }
    }
    events_.record_arrival(notice.event, now - notice.queue_time);
    events_.add_report(notice.event, get_decision_time(now));
  }
  process_notice(notice, now);
  if (events_.get_events().size() > max_event_count) {
    erase_distant_events(now);
  }
}

// A node that was stalled reads its queued reports late, but before it ends the hold of the first.
// It must choose among them as the other nodes did.
TimePoint FieldNode::get_decision_time(TimePoint now) const {
  return std::min(now, get_hold_deadline());
}

void FieldNode::add_missed_events(const LossHistory& history, TimePoint now) {
  for (const EventRecord& report : history.events) {
    // A report with no table always has a hold, unless it was shortened for the local default.
    const bool is_complete = report.table.version != default_version || report.hold > 0us;
    if (is_complete && report.id.contingency < layout_.contingency_sites.size() &&
        report.stored_standing_contingencies.empty() &&
        report.detected_at + timing::event_life < now &&
        events_.get_events().size() < max_event_count) {
      events_.add_report(report, now);
    }
  }
  request_carried_tables(now);
}

// The next event must not open again what an open event has opened on its own version.
void FieldNode::request_carried_tables(TimePoint now) {
  if (const CachedTable* const table = tables_.find_usable(now)) {
    for (const EventRecord& event : events_.find_events_since(table->id.snapshot_time)) {
      table_receiver_.request_table(events_.choose_table(event), now);
    }
  }
}

bool FieldNode::may_lack_open_events(TimePoint now) const {
  const CachedTable* const table = tables_.find_usable(now);
  return (table != nullptr ? table->id.snapshot_time : now - timing::table_life) <
         clock_.get_start_time();
}

bool FieldNode::lacks_earlier_events(const EventNotice& notice) const {
  return !has_episode_records(events_, notice.episode_digests);
}

bool FieldNode::is_record_new(const EventRecord& record, Duration monotonic) const {
  return events_.would_change(record, get_decision_time(get_time(monotonic)));
}

bool FieldNode::has_new_record(const EventNotice& notice, Duration monotonic) const {
  const auto is_new = [&](const EventRecord& event) { return is_record_new(event, monotonic); };
  return is_new(notice.event) || std::ranges::any_of(notice.episode, is_new);
}

bool FieldNode::drop_if_redundant(const EventNotice& notice, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  if (!notice.event.id.is_test && has_new_record(notice, monotonic)) {
    return false;
  }
  if (now > notice.event.detected_at + timing::event_life) {
    count_drop(DropCause::expired);
    return true;
  }
  return !needs_notice(notice);
}

void FieldNode::erase_distant_events(TimePoint time) {
  events_.erase_events([&](const EventRecord& event) {
    return std::chrono::abs(event.detected_at - time) > 2 * timing::table_retention;
  });
}

void FieldNode::handle_fragment(const TableFragment& fragment, TimePoint now) {
  if (auto fragments = table_receiver_.add_fragment(fragment, now)) {
    start_decoding(std::move(*fragments), now);
  }
}

void FieldNode::start_decoding(std::vector<TableFragment> fragments, TimePoint now) {
  const TableManifest manifest = fragments.front().manifest;
  std::optional<ZoneId> zone;
  for (const TableFragment& fragment : fragments) {
    zone = zone_ && fragment.section < manifest.section_count ? fragment.section - 1 : zone;
  }
  TableDecoding decoding{std::make_shared<const std::vector<TableFragment>>(std::move(fragments)),
                         zone, table_receiver_.find_base(manifest)};
  if (is_decoding_deferred_) {
    actions_.decodings.push_back(std::move(decoding));
  } else {
    decoding.decode_table();
    handle_decoded_table(std::move(decoding), clock_.get_monotonic(now));
  }
}

void FieldNode::handle_decoded_table(TableDecoding decoding, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  if (decoding.table) {
    add_decoded_table(decoding, now);
  } else {
    count_drop(DropCause::malformed);
  }
  for (std::vector<TableFragment>& successor : table_receiver_.add_contents(
           decoding.fragments->front().manifest.table, decoding.contents, now)) {
    start_decoding(std::move(successor), now);
  }
}

void FieldNode::add_decoded_table(TableDecoding& decoding, TimePoint now) {
  std::optional<CachedTable>& table = decoding.table;
  format_level_ = std::max(format_level_, table->header.format_level);
  if (table->id.version == default_version) {
    set_default_table(table->id);
    adopt_event_sources(table->header);
  } else {
    for (const auto& [contingency, count] : table->header.covered_counts) {
      covered_counts_[contingency] = std::max(covered_counts_[contingency], count);
    }
    table->received_at = now;
    tables_.add(std::move(*table));
    const CachedTable& newest = *tables_.find_newest();
    // A detector that is cut off can still serve an expired version, and its local default.
    if (now <= newest.id.snapshot_time + timing::table_life &&
        newest.header.default_table != TableId{}) {
      table_receiver_.require_default_table(newest.header.default_table, now);
    } else {
      table_receiver_.request_table(newest.header.default_table, now);
    }
    erase_distant_events(newest.id.snapshot_time);
    request_carried_tables(now);
  }
  process_table(decoding, now);
  update_status(now);
}

void FieldNode::handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic) {
  const bool was_checked = clock_.is_checked();
  const bool was_confirmed = clock_.is_confirmed();
  const Duration step = clock_.handle_reply(sender, reply, monotonic);
  const TimePoint now = get_time(monotonic);
  if (step != 0us || clock_.is_checked() != was_checked) {
    heartbeat_at_ = now + FieldNodeParameters::first_heartbeat_interval;
    tables_.limit_receipt_times(now);
    events_.erase_events(
        [&](const EventRecord& event) { return clock_.is_in_future(event.detected_at, now); });
    // The tables would seem younger by the step.
    if (was_confirmed && step < -timing::event_life) {
      discard_tables();
    }
    if (std::chrono::abs(step) > max_dating_error) {
      shift_record_times(step);
    }
    table_receiver_.restart_timers(now);
    confirmations_.restart_timer(now);
    restart_role_timers(now);
    process_timer(now);
    update_status(now);
  }
}

void FieldNode::handle_samples(std::span<const PointSample> samples, Duration age,
                               Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  // The scheme's time does not follow a step of the wall clocks, but the station's devices do.
  std::vector<PointSample> converted;
  if (std::chrono::abs(wall_lag_) > 2 * FieldNodeParameters::max_wall_sample_age) {
    converted.assign(samples.begin(), samples.end());
    for (PointSample& sample : converted) {
      if (std::chrono::abs(sample.measured_at + wall_lag_ - now) <
          FieldNodeParameters::max_wall_sample_age) {
        sample.measured_at += std::chrono::round<std::chrono::milliseconds>(wall_lag_);
      }
    }
    samples = converted;
  }
  process_samples(samples, now - age, now);
}

void FieldNode::handle_timer(const ClockReading& clocks) {
  clock_.observe_wall_clock(clocks.monotonic, clocks.wall);
  const TimePoint now = get_time(clocks.monotonic);
  wall_lag_ = now - clocks.wall;
  process_timer(now);
  if (format_level_ == FormatLevel::level_0 && tables_.find_newest() != nullptr) {
    confirmations_.erase_statements();
  }
  confirmations_.handle_timer(now, format_level_, actions_.messages);
  // No answer says that there are no such events, and one can be lost, so the request is repeated.
  if (now >= heartbeat_at_ && tables_.find_newest() != nullptr && may_lack_open_events(now)) {
    table_receiver_.start_discovery(now);
  }
  send_table_requests(now);
  update_status(now);
  if (now >= heartbeat_at_) {
    send_heartbeat(now);
    request_substation_times(now);
  }
}

// A detector reports nothing without the time, so any substation that would hear it can give it.
void FieldNode::request_substation_times(TimePoint now) {
  if (self_.role != Role::detector || clock_.is_checked() ||
      now < clock_.get_start_time() +
                timing::scale_to_network(FieldNodeParameters::substation_time_search_delay)) {
    return;
  }
  const TableRequest request{.sent_at = now, .time_request = clock_.get_monotonic(now)};
  for (std::uint32_t count = 0;
       count < std::min(substation_time_request_count, layout_.substation_count); ++count) {
    const auto index = static_cast<std::uint32_t>(substation_request_count_++ * substation_stride %
                                                  layout_.substation_count);
    actions_.messages.push_back({Destination::to_node({Role::substation, index}), request});
  }
}

void FieldNode::answer_time_request(NodeId requester, const TableRequest& request, TimePoint now) {
  if (request.time_request) {
    const TimeReply reply = clock_.make_reply(*request.time_request, clock_.get_monotonic(now));
    actions_.messages.push_back(
        {Destination::to_node(requester), DetectorTimeReply{requester, reply}});
  }
}

void FieldNode::send_table_requests(TimePoint now) {
  const std::size_t first_index = actions_.messages.size();
  table_receiver_.handle_timer(now, actions_.messages);
  if (first_index == actions_.messages.size()) {
    return;
  }
  auto& request = std::get<TableRequest>(actions_.messages.back().message);
  if (!clock_.is_confirmed()) {
    request.time_request = clock_.get_monotonic(now);
  }
  complete_request(request);
  for (std::size_t index = first_index;
       index < actions_.messages.size() && may_lack_open_events(now); ++index) {
    std::get<TableRequest>(actions_.messages[index].message).uptime = now - clock_.get_start_time();
  }
}

Duration FieldNode::get_deadline() const {
  return clock_.get_monotonic(
      std::min({heartbeat_at_, status_change_at_, table_receiver_.get_deadline(),
                confirmations_.get_deadline(), get_role_deadline()}));
}

void FieldNode::assign_write_slot(FileState& file) const {
  if (layout_.substation_count != UINT32_MAX) {
    file.assign_slot(
        self_.index,
        self_.role == Role::detector ? layout_.detector_count : layout_.substation_count,
        layout_.detector_count + layout_.substation_count);
  }
}

bool FieldNode::is_degraded(TimePoint time) const {
  return tables_.find_usable(time) == nullptr && clock_.get_monotonic(time) > first_table_deadline_;
}

void FieldNode::declare_degraded() {
  first_table_deadline_ = Duration::min();
  set_alarm(FieldAlarm::degraded, true);
}

void FieldNode::update_status(TimePoint now) {
  // A table from the future is of unknown age, and so are the versions before it.
  if (tables_.find_newest() != nullptr &&
      clock_.is_in_future(tables_.find_newest()->id.snapshot_time, now)) {
    discard_tables();
  }
  set_alarm(FieldAlarm::clock_suspect, clock_.is_suspect());
  set_alarm(FieldAlarm::degraded, is_degraded(now));
  if (const CachedTable* const usable = tables_.find_usable(now)) {
    actions_.has_become_armed |= !std::exchange(is_armed_, true);
    status_change_at_ = usable->id.snapshot_time + timing::table_life + 1us;
    return;
  }
  status_change_at_ = is_degraded(now) ? no_deadline : get_time(first_table_deadline_) + 1us;
  if (const CachedTable* const newest = tables_.find_newest();
      newest != nullptr && newest->header.activation_time > now) {
    status_change_at_ = std::min(status_change_at_, newest->header.activation_time);
  }
}

void FieldNode::set_alarm(FieldAlarm alarm, bool is_active) {
  const std::uint32_t bit = 1U << static_cast<std::uint32_t>(alarm);
  if (((alarm_mask_ & bit) != 0) != is_active) {
    alarm_mask_ ^= bit;
    actions_.alarms.push_back({alarm, is_active});
    heartbeat_at_ = TimePoint{};
  }
}

void FieldNode::set_key_epochs(Bytes epochs) {
  // A detector relays the local default, so it fetches it again with a current signature.
  if (self_.role == Role::detector && epochs != key_epochs_) {
    table_receiver_.set_default_table({});
  }
  key_epochs_ = std::move(epochs);
}

void FieldNode::set_default_table(const TableId& table) {
  default_table_ = table;
  table_receiver_.set_default_table(table);
}

void FieldNode::adopt_event_sources(const TableHeader& local_default) {
  const auto& stated = local_default.event_sources;
  // A default of revision 0 states none, and a stored one can be older than the node's files.
  const EventSources& sources =
      stated && stated->contingency_sites.size() >= provisioned_sources_.contingency_sites.size()
          ? *stated
          : provisioned_sources_;
  if (sources == event_sources_) {
    return;
  }
  event_sources_ = sources;
  // A restore from a backup can lose contingencies that the detectors still list in their notices.
  auto& sites = layout_.contingency_sites;
  sites.resize(std::max(sites.size(), sources.contingency_sites.size()));
  std::ranges::copy(sources.contingency_sites, sites.begin());
  layout_.remote_sites = sources.remote_sites;
  layout_.retired_sites = sources.retired_sites;
  actions_.has_new_event_sources = true;
}

void FieldNode::send_telemetry(std::span<const PointSample> samples, bool is_urgent,
                               Duration monotonic) {
  while (!samples.empty()) {
    const auto part = samples.first(std::min(samples.size(), max_samples_per_message));
    samples = samples.subspan(part.size());
    actions_.messages.push_back({Destination::to_controllers(),
                                 Telemetry{{part.begin(), part.end()}},
                                 plane_selector_.select_planes(part, is_urgent, monotonic)});
  }
}

void FieldNode::send_heartbeat(TimePoint now) {
  Heartbeat heartbeat{.sent_at = now,
                      .default_table = default_table_,
                      .alarm_mask = alarm_mask_,
                      .drop_counts = drop_counts_,
                      .key_epochs = key_epochs_,
                      .failed_paths = failed_paths_,
                      .provisioned_model = provisioned_model_};
  if (const CachedTable* const newest = tables_.find_newest()) {
    heartbeat.newest_table = newest->id;
    heartbeat.newest_table_received_at = newest->received_at;
  }
  const Duration uptime = now - clock_.get_start_time();
  // The first round trips are repeated, since a node that is starting answers slowly.
  // A detector asks every second, since its max_clock_lead limits the hold at every substation. A
  // heartbeat that follows another closely does not: each request has ten replies.
  const Duration monotonic = clock_.get_monotonic(now);
  if (++heartbeat_count_ % heartbeats_per_time_request == 0 ||
      (self_.role == Role::detector &&
       monotonic >= time_requested_at_ + FieldNodeParameters::heartbeat_interval / 2) ||
      uptime < 2 * FieldNodeParameters::first_table_timeout ||
      std::exchange(is_time_request_due_, false) || !clock_.is_confirmed() || clock_.is_suspect()) {
    heartbeat.time_request = time_requested_at_ = monotonic;
  }
  complete_heartbeat(heartbeat);
  actions_.messages.push_back({Destination::to_controllers(), heartbeat});
  const bool is_starting =
      !clock_.is_confirmed() && uptime < FieldNodeParameters::first_table_timeout;
  heartbeat_at_ = now + (is_starting ? FieldNodeParameters::first_heartbeat_interval
                                     : FieldNodeParameters::heartbeat_interval);
}

}  // namespace ras

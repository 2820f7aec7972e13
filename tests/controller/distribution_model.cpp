#include "tests/controller/distribution_model.hpp"

#include <ranges>

#include "net/transport/wan_config.hpp"
#include "scheme/protocol/fragment_relay.hpp"
#include "scheme/protocol/push_pacing.hpp"

namespace ras {
namespace {

constexpr std::uint32_t model_controller_count = 1;
constexpr std::uint32_t model_zone_count = 12;
constexpr double model_link_mbit_s = 100;
/// Compressed. A delta has a third of that, and a decompressed section three times as much.
constexpr std::size_t common_section_size = 100'000;
constexpr std::size_t zone_section_size = 48'000;

std::size_t get_frame_size(std::size_t section) {
  return section == 0 ? common_section_size : zone_section_size;
}

}  // namespace

DistributionModel::DistributionModel(const Settings& settings)
    : settings_(settings), random_(settings.seed) {
  const std::uint32_t detector_count = 780 / settings.scale_divisor * 2;
  const std::uint32_t substation_count = 7900 / settings.scale_divisor;
  topology_.zone_substations.resize(model_zone_count);
  for (std::uint32_t number = 0; number < detector_count + substation_count; ++number) {
    const bool is_detector = number < detector_count;
    const NodeId id{is_detector ? Role::detector : Role::substation,
                    is_detector ? number : number - detector_count};
    std::optional<ZoneId> zone;
    if (!is_detector) {
      zone = id.index * model_zone_count / substation_count;
      topology_.zone_substations[*zone].push_back(id.index);
    }
    (is_detector ? topology_.detectors : topology_.substations).push_back(id.index);
    (is_detector ? health_.detectors : health_.substations).push_back({.node = id});
    nodes_.push_back({id, TableReceiver(id, model_controller_count, detector_count, zone, now_),
                      TableServer(make_detector_repair_budget(model_link_mbit_s))});
    nodes_.back().receiver.disable_multicast();
  }
  controllers_.assign(
      model_controller_count,
      TableServer({5 * controller_repair_budget.fragments_per_s / settings.scale_divisor,
                   controller_repair_budget.burst_count}));
  TableContents contents;
  for (std::uint32_t section = 0; section <= model_zone_count; ++section) {
    contents.sections.push_back(std::make_shared<const Bytes>(3 * get_frame_size(section)));
    contents.trees.push_back(hash_section_content({}, section, *contents.sections.back()));
  }
  contents_ = std::make_shared<const TableContents>(std::move(contents));
  std::size_t copy_count = 0;
  for (const TableFragment& fragment : split_into_fragments(make_image(2))) {
    copy_count += fragment.section == 0 ? nodes_.size()
                  : fragment.section <= model_zone_count
                      ? detector_count + substation_count / model_zone_count
                      : 0;
  }
  link_busy_until_.resize((nodes_.size() + settings.nodes_per_link - 1) / settings.nodes_per_link);
  datagram_time_ = std::chrono::round<Duration>(
      timing::table_period * static_cast<double>(link_busy_until_.size()) /
      (settings.capacity_factor * static_cast<double>(plane_count * copy_count)));
  for (Node& node : nodes_) {
    update_timer(node);
    schedule_task(now_ + std::uniform_int_distribution(0, 999)(random_) * 1ms,
                  [this, &node] { send_heartbeat(node); });
  }
  schedule_task(now_ + 1s, [this] { commit_table(1); });
}

void DistributionModel::schedule_task(TimePoint time, std::function<void()> run) {
  tasks_.push({time, task_count_++, std::move(run)});
}

void DistributionModel::run_for(Duration duration) {
  const TimePoint end = now_ + duration;
  while (tasks_.top().time <= end) {
    const Task task = tasks_.top();
    tasks_.pop();
    now_ = std::max(now_, task.time);
    task.run();
  }
  now_ = end;
}

double DistributionModel::get_current_share() const {
  const auto count = std::ranges::count_if(nodes_, [&](const Node& node) {
    return now_ - node.newest_table.snapshot_time < 3 * timing::table_period;
  });
  return static_cast<double>(count) / static_cast<double>(nodes_.size());
}

std::optional<Duration> DistributionModel::run_until_current(Duration timeout) {
  for (Duration elapsed{}; elapsed <= timeout; elapsed += 100ms) {
    if (get_current_share() == 1) {
      return elapsed;
    }
    run_for(100ms);
  }
  return std::nullopt;
}

TableImage DistributionModel::make_image(Version version) const {
  TableImage image{.id = {now_ - 700ms, version, version},
                   .header = {.activation_time = now_ + 1s, .format_level = FormatLevel::level_2},
                   .common = Bytes(common_section_size),
                   .zones = std::vector(model_zone_count, Bytes(zone_section_size)),
                   .delta = TableDelta{version - 1}};
  for (std::size_t section = 0; section <= model_zone_count; ++section) {
    image.delta->sections.emplace_back(get_frame_size(section) / 3);
    image.delta->content_roots.emplace_back();
  }
  return image;
}

void DistributionModel::commit_table(Version version) {
  schedule_task(now_ + timing::table_period, [this, version] { commit_table(version + 1); });
  topology_.forwarders = {};
  for (auto* const role : {&health_.detectors, &health_.substations}) {
    for (NodeHealth& node : *role) {
      node.is_silent = now_ - node.heard_at[0] > 2200ms;
      if (node.node.role == Role::detector && !node.is_silent) {
        for (std::size_t plane = 0; plane < plane_count; ++plane) {
          if (has_plane(settings_.working_planes, plane)) {
            topology_.forwarders.at(plane).push_back(node.node.index);
          }
        }
      }
    }
  }
  TableImage image = make_image(version);
  policy_.review_delta(image, history_, health_);
  counts.whole_push_count += image.delta ? 0 : 1;
  history_.tables[image.id] = std::make_shared<const StoredTable>(StoredTable{.image = image});
  std::vector<TableFragment> fragments = split_into_fragments(image);
  for (TableFragment& fragment : fragments) {
    fragment.payload = {};
    fragment.proof.resize(fragment.index == 0 ? 1 : 0);
  }
  for (TableServer& controller : controllers_) {
    controller.add_table(fragments);
  }
  push_table(image, std::span(fragments).first(count_pushed_fragments(image)));
}

// Each relay leaves its forwarder at once: only the shared links delay its copies.
void DistributionModel::push_table(const TableImage& image,
                                   std::span<const TableFragment> fragments) {
  const Duration duration = timing::push_pacing + get_push_extension(image);
  push_ends_at_ = now_ + duration + timing::push_pacing + get_relay_delay();
  const auto messages = plan_unicast_push(fragments, topology_, model_link_mbit_s,
                                          default_max_duplicated_count / settings_.scale_divisor);
  for (std::int64_t index = 0; index < std::ssize(messages); ++index) {
    schedule_task(now_ + duration * index / std::ssize(messages), [this, sent = messages[index]] {
      const auto* const relay = std::get_if<FragmentRelay>(&sent.message);
      send_message(relay != nullptr ? sent.destination.node : NodeId{Role::controller, 0},
                   relay != nullptr ? expand_relay(*relay) : sent, &Counts::pushed_count);
    });
  }
}

std::size_t DistributionModel::get_node_number(NodeId node) const {
  return node.index + (node.role == Role::substation ? topology_.detectors.size() : 0);
}

bool DistributionModel::is_cut_off(NodeId node) const {
  const auto& role = node.role == Role::detector ? topology_.detectors : topology_.substations;
  return node.role != Role::controller &&
         node.index < partition_share_ * static_cast<double>(role.size());
}

void DistributionModel::send_datagram(NodeId sender, NodeId recipient, Planes planes,
                                      const std::function<void()>& deliver) {
  std::optional<TimePoint> arrival;
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    if (!has_plane(planes, plane) || !has_plane(settings_.working_planes, plane) ||
        is_cut_off(sender) != is_cut_off(recipient) ||
        std::bernoulli_distribution(settings_.loss_fraction)(random_)) {
      continue;
    }
    TimePoint departure = now_;
    if (recipient.role != Role::controller) {
      TimePoint& busy_until =
          link_busy_until_[get_node_number(recipient) % link_busy_until_.size()];
      // As with random early detection, so that the losses do not depend on the order of a burst.
      if (busy_until - now_ >
          settings_.queue_time * std::uniform_int_distribution(90, 110)(random_) / 100) {
        continue;
      }
      departure = busy_until = std::max(busy_until, now_) + datagram_time_;
    }
    const Duration delay = 5ms + (sender.index * 31 + recipient.index * 17) % 76 * 1ms;
    arrival = arrival.value_or(departure + delay);
  }
  if (arrival) {
    schedule_task(*arrival, deliver);
  }
}

void DistributionModel::send_message(NodeId sender, OutgoingMessage outgoing,
                                     std::size_t Counts::*counter) {
  if (outgoing.destination == Destination::to_controllers()) {
    for (std::uint32_t index = 0; index < model_controller_count; ++index) {
      outgoing.recipients.push_back({Role::controller, index});
    }
  } else if (outgoing.recipients.empty()) {
    outgoing.recipients.push_back(outgoing.destination.node);
  }
  const auto message = std::make_shared<const Message>(std::move(outgoing.message));
  for (const NodeId recipient : outgoing.recipients) {
    counts.*counter += outgoing.planes == Planes::both ? plane_count : 1;
    send_datagram(sender, recipient, outgoing.planes, [this, sender, recipient, message] {
      if (const auto* const request = std::get_if<TableRequest>(message.get())) {
        handle_request(recipient, sender, *request);
      } else if (const auto* const fragment = std::get_if<TableFragment>(message.get())) {
        handle_fragment(nodes_[get_node_number(recipient)], *fragment);
      } else {
        nodes_[get_node_number(recipient)].receiver.observe_controller(sender.index);
      }
    });
  }
}

void DistributionModel::handle_request(NodeId server, NodeId requester,
                                       const TableRequest& request) {
  std::vector<OutgoingMessage> answers;
  if (server.role == Role::detector) {
    Node& node = nodes_[server.index];
    node.server.answer_request(requester, request, now_, answers,
                               now_ < node.newest_received_at + timing::push_pacing,
                               node.receiver.find_partial_sections(request.table));
  } else if (controllers_[server.index].answer_request(requester, request, now_, answers,
                                                       now_ < push_ends_at_) > 0 &&
             request.sections.empty() && requester.role == Role::detector) {
    answers.push_back({Destination::to_node(requester), Acknowledgement{}});
  }
  for (OutgoingMessage& answer : answers) {
    if (auto* const fragment = std::get_if<TableFragment>(&answer.message);
        fragment != nullptr && !fragment->payload.empty()) {
      fragment->payload = Bytes();
      fragment->proof = std::vector<Digest>();
    }
    send_message(server, std::move(answer), &Counts::repair_count);
  }
}

void DistributionModel::handle_fragment(Node& node, const TableFragment& fragment) {
  if (auto fragments = node.receiver.add_fragment(fragment, now_)) {
    add_table(node, std::move(*fragments));
  }
  update_timer(node);
}

void DistributionModel::add_table(Node& node, std::vector<TableFragment> fragments) {
  const TableManifest manifest = fragments.front().manifest;
  if (manifest.table > node.newest_table) {
    node.newest_table = manifest.table;
    node.newest_received_at = now_;
  }
  if (node.id.role == Role::detector) {
    node.server.add_table(std::make_shared<const std::vector<TableFragment>>(std::move(fragments)),
                          manifest.base_digest_prefix ? contents_ : nullptr);
  }
  for (auto& successor : node.receiver.add_contents(manifest.table, contents_, now_)) {
    add_table(node, std::move(successor));
  }
}

void DistributionModel::update_timer(Node& node) {
  const TimePoint deadline = node.receiver.get_deadline();
  if (deadline >= node.timer_at) {
    return;
  }
  node.timer_at = deadline;
  schedule_task(deadline, [this, &node, deadline] {
    if (node.timer_at != deadline) {
      return;
    }
    node.timer_at = no_deadline;
    std::vector<OutgoingMessage> requests;
    node.receiver.handle_timer(now_, requests);
    for (OutgoingMessage& request : requests) {
      send_message(node.id, std::move(request), &Counts::request_count);
    }
    update_timer(node);
  });
}

void DistributionModel::send_heartbeat(Node& node) {
  schedule_task(now_ + 1s, [this, &node] { send_heartbeat(node); });
  if (!is_cut_off(node.id)) {
    NodeHealth& health =
        (node.id.role == Role::detector ? health_.detectors : health_.substations)[node.id.index];
    health.heard_at[0] = now_;
    health.heartbeat = {.sent_at = now_, .newest_table = node.newest_table};
  }
}

}  // namespace ras

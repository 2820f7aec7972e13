#include "sim/emulator/class_pipeline.hpp"

#include <algorithm>

namespace ras::sim {
namespace {

constexpr std::size_t ingress_batch_size = 64;
constexpr std::size_t max_history_size = 200'000;

}  // namespace

ClassPipeline::ClassPipeline(SharedNetwork& network, const ClassPolicy& policy)
    : network_(network), policy_(policy) {
  for (std::size_t index = 0; index < policy.shard_count; ++index) {
    shards_.emplace_back(network, policy, index);
  }
  if (!network.config.hosts.endpoints.empty()) {
    trunk_.emplace(network, policy, [this](const Packets& packets) { submit_to_shards(packets); });
  }
  const auto port = static_cast<std::uint16_t>(network.config.plan.get_emulator_port() +
                                               static_cast<int>(policy.traffic_class));
  const UdpOptions options{.receive_buffer_bytes = 64 << 20,
                           .has_timestamps = true,
                           .has_destination_address = true,
                           .has_receive_offload = policy.traffic_class == TrafficClass::telemetry,
                           .is_shared = true,
                           .interface = "lo"};
  for (std::size_t index = 0; index < policy.ingress_count; ++index) {
    ingresses_.emplace_back(UdpSocket({0, port}, options));
  }
  for (Ingress& ingress : ingresses_) {
    ingress.thread = std::thread([this, &ingress] { run_ingress(ingress); });
  }
}

ClassPipeline::~ClassPipeline() {
  for (Ingress& ingress : ingresses_) {
    ingress.loop.stop();
    ingress.thread.join();
  }
}

void ClassPipeline::run_ingress(Ingress& ingress) {
  configure_thread(policy_, network_.config.plan, "ingress", policy_.ingress_priority);
  // Without multicast an event keeps this thread busy for tens of milliseconds, and the nodes that
  // are pinned to its core would wait for as long.
  if (!policy_.is_batched() && !network_.config.settings.multicast) {
    pin_to_spare_core();
  }
  ReceiveBatch batch(ingress_batch_size, policy_.traffic_class == TrafficClass::telemetry
                                             ? max_udp_payload_size
                                             : ReceiveBatch::default_buffer_size);
  SharedNetwork::ModelCache cache;
  Packets packets;
  ingress.loop.watch(ingress.socket.get_descriptor(), 0, [&] {
    const std::span<const Datagram> datagrams = ingress.socket.receive(batch);
    const auto& model = network_.get_model(cache);
    // A packet's delay runs from the kernel's timestamp, so the time until it is read is hidden.
    const TimePoint wall_time = read_wall_clock();
    const LinkTime now = read_link_clock();
    for (const Datagram& datagram : datagrams) {
      const Duration age = std::clamp<Duration>(wall_time - datagram.received_at - 1us, 0us, 1s);
      if (auto packet = admit_datagram(model, datagram, now - age, ingress.counters)) {
        packets.push_back(std::move(packet));
      }
    }
    if (trunk_) {
      trunk_->forward_packets(packets);
    }
    submit_to_shards(packets);
    record_history(packets);
    packets.clear();
    // While this thread sleeps, a sender does not pay for waking it.
    if (datagrams.size() < ingress_batch_size) {
      std::this_thread::sleep_for(policy_.is_batched()
                                      ? policy_.batch_period + (trunk_ ? policy_.trunk_delay : 0us)
                                      : std::min<Duration>(model->get_min_delay() / 10, 1ms));
    }
  });
  while (!ingress.loop.is_stopped()) {
    ingress.loop.run_once();
  }
}

std::shared_ptr<const Packet> ClassPipeline::admit_datagram(
    const std::shared_ptr<const NetworkModel>& model, const Datagram& datagram, LinkTime sent_at,
    Counters& counters) {
  counters.received.add();
  const AddressPlan& plan = model->get_plan();
  const auto source = plan.decode_address(datagram.source.address);
  const auto target = plan.decode_address(datagram.destination_address);
  if (!source || !target || source->destination.kind != Destination::Kind::node ||
      source->plane != target->plane ||
      (target->destination.kind != Destination::Kind::node && !model->get_settings().multicast)) {
    counters.unroutable.add();
    return nullptr;
  }
  const std::uint32_t number = plan.get_node_number(source->destination.node);
  const auto departure = network_.uplinks[number][source->plane].transmit(
      policy_.traffic_class, sent_at, datagram.payload.size(), model->get_link_rate_mbit_s(number));
  if (!departure) {
    counters.link_queue_drops.add(plan.count_members(target->destination));
    return nullptr;
  }
  return share_packet(
      {number, source->plane, target->destination, *departure, datagram.payload, model});
}

void ClassPipeline::submit_to_shards(const Packets& packets) {
  const AddressPlan& plan = network_.config.plan;
  thread_local std::vector<Packets> shares;
  shares.resize(shards_.size());
  for (const auto& packet : packets) {
    if (packet->destination.kind == Destination::Kind::node) {
      const std::uint32_t number = plan.get_node_number(packet->destination.node);
      shares[policy_.get_shard_index(plan, number, packet->plane)].push_back(packet);
    } else {
      std::ranges::for_each(shares, [&](Packets& share) { share.push_back(packet); });
    }
  }
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    shards_[index].submit(shares[index]);
    shares[index].clear();
  }
}

void ClassPipeline::record_history(const Packets& packets) {
  if (policy_.traffic_class != TrafficClass::protection) {
    return;
  }
  const std::lock_guard lock(history_mutex_);
  history_.insert(history_.end(), packets.begin(), packets.end());
  while (history_.size() > max_history_size) {
    history_.pop_front();
  }
}

// The copies are paced, because seconds of multicast at once would overload the host.
void ClassPipeline::replay_packets(Duration age) {
  constexpr LinkTime time_per_delivery = 4us;
  const LinkTime now = read_link_clock();
  Packets packets;
  {
    const std::lock_guard lock(history_mutex_);
    std::ranges::copy_if(history_, std::back_inserter(packets),
                         [&](const auto& packet) { return packet->departure >= now - age; });
  }
  SharedNetwork::ModelCache cache;
  LinkTime departure = now;
  for (auto& packet : packets) {
    Packet copy = *packet;
    copy.departure = departure;
    copy.model = network_.get_model(cache);
    const bool is_for_everyone = copy.destination.kind == Destination::Kind::everyone;
    const AddressPlan& plan = network_.config.plan;
    departure +=
        time_per_delivery * (is_for_everyone ? plan.get_node_count() : plan.controller_count);
    packet = share_packet(std::move(copy));
  }
  submit_to_shards(packets);
}

ClassStatistics ClassPipeline::get_statistics() const {
  std::vector<const Counters*> counters;
  std::vector<const Counters*> repeat_counters;
  std::uint64_t overflow_count = trunk_ ? trunk_->get_drop_count() : 0;
  for (const Ingress& ingress : ingresses_) {
    counters.push_back(&ingress.counters);
    overflow_count += ingress.socket.get_overflow_count();
  }
  for (const Shard& shard : shards_) {
    std::ranges::copy(shard.get_counters(), std::back_inserter(counters));
    std::ranges::copy(shard.get_repeat_counters(), std::back_inserter(repeat_counters));
    overflow_count += shard.get_inbox_drop_count();
  }
  ClassStatistics statistics = sum_counters(counters);
  const ClassStatistics repeats = sum_counters(repeat_counters);
  statistics.delivered_count += repeats.delivered_count;
  statistics.overload_drop_count += overflow_count + repeats.overload_drop_count;
  statistics.repeat_lateness_p99 = repeats.lateness_p99;
  statistics.repeat_lateness_max = repeats.lateness_max;
  for (std::uint32_t number = 0; number < network_.uplinks.size(); ++number) {
    const auto role = static_cast<std::size_t>(network_.config.plan.get_node(number).role);
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      statistics.sent_byte_counts.at(role) +=
          network_.uplinks[number][plane].get_byte_count(policy_.traffic_class);
      statistics.received_byte_counts.at(role) +=
          network_.downlinks[number][plane].get_byte_count(policy_.traffic_class);
    }
  }
  return statistics;
}

}  // namespace ras::sim

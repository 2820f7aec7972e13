#include "sim/multihost/breaker_exchange.hpp"

#include <algorithm>
#include <functional>

#include "base/codec.hpp"
#include "base/scheduling.hpp"
#include "sim/emulator/placement.hpp"

namespace ras::sim {
namespace {

constexpr Duration poll_interval = 10ms;
constexpr Duration repeat_interval = 250ms;
constexpr std::uint32_t exchange_format_version = 2;

struct UnitOpening {
  std::uint32_t generator = 0;
  TimePoint time{};

  bool operator==(const UnitOpening&) const = default;
  RAS_FIELDS(generator, time)
};

struct Positions {
  std::uint32_t format_version = exchange_format_version;
  std::uint32_t host = 0;
  TimePoint sent_at{};
  /// When a breaker of the host last moved.
  TimePoint moved_at{};
  /// For the host's feeders, in order.
  std::vector<bool> is_closed;
  /// The units that the host's substations have tripped, and that no step has restored.
  std::vector<UnitOpening> unit_openings;

  RAS_FIELDS(format_version, host, sent_at, moved_at, is_closed, unit_openings)
};

std::vector<UnitOpening> list_commanded_openings(const SharedGrid& shared) {
  std::vector<UnitOpening> openings;
  for (std::uint32_t generator = 0; generator < shared.get_units().size(); ++generator) {
    const TimePoint time = shared.get_units()[generator].commanded_opening_time;
    if (time == shared.get_unit_opening_time(generator)) {
      openings.push_back({generator, time});
    }
  }
  return openings;
}

}  // namespace

BreakerExchange::BreakerExchange(const GridModel& grid, const EmulatorConfig& config,
                                 const std::filesystem::path& shared_memory_path)
    : hosts_(config.hosts),
      is_relay_(std::ranges::count(hosts_.node_hosts, hosts_.own_host) == 0),
      feeders_(hosts_.endpoints.size()),
      sent_times_(hosts_.endpoints.size()),
      shared_(shared_memory_path),
      unit_opening_times_(shared_.get_units().size()),
      socket_(get_endpoint(hosts_.own_host), {.receive_buffer_bytes = 4 << 20}) {
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    const NodeId substation{Role::substation, grid.get_feeder_substation(feeder)};
    feeders_[hosts_.node_hosts[config.plan.get_node_number(substation)]].push_back(feeder);
  }
  thread_ = std::jthread(std::bind_front(&BreakerExchange::run, this));
}

Endpoint BreakerExchange::get_endpoint(std::uint32_t host) const {
  Endpoint endpoint = hosts_.endpoints[host];
  endpoint.port += traffic_class_count;
  return endpoint;
}

void BreakerExchange::run(const std::stop_token& stop) {
  request_realtime_priority(grid_priority);
  ReceiveBatch batch(64, max_udp_payload_size);
  Positions sent;
  for (TimePoint repeat_at; !stop.stop_requested(); std::this_thread::sleep_for(poll_interval)) {
    Positions positions{.host = hosts_.own_host, .sent_at = read_wall_clock()};
    for (const FeederId feeder : feeders_[hosts_.own_host]) {
      positions.is_closed.push_back(shared_.get_feeders()[feeder].is_closed);
      positions.moved_at =
          std::max(positions.moved_at, shared_.get_feeders()[feeder].moved_at.load());
    }
    positions.unit_openings = list_commanded_openings(shared_);
    if (positions.is_closed != sent.is_closed || positions.unit_openings != sent.unit_openings ||
        (!is_relay_ && positions.sent_at >= repeat_at)) {
      send_to_other_hosts(encode(positions));
      sent = std::move(positions);
      repeat_at = read_wall_clock() + repeat_interval;
    }
    for (const Datagram& datagram : socket_.receive(batch)) {
      apply_positions(datagram.payload);
    }
  }
}

void BreakerExchange::send_to_other_hosts(ByteView datagram) const {
  for (std::uint32_t host = 0; host < hosts_.endpoints.size(); ++host) {
    if (host != hosts_.own_host) {
      socket_.send(get_endpoint(host), datagram);
    }
  }
}

void BreakerExchange::apply_positions(ByteView datagram) {
  const auto positions = decode<Positions>(datagram);
  if (!positions || positions->format_version != exchange_format_version ||
      positions->host >= feeders_.size() || positions->host == hosts_.own_host ||
      positions->is_closed.size() != feeders_[positions->host].size() ||
      positions->sent_at <= sent_times_[positions->host]) {
    return;
  }
  sent_times_[positions->host] = positions->sent_at;
  if (is_relay_) {
    send_to_other_hosts(datagram);
  }
  for (std::size_t index = 0; index < positions->is_closed.size(); ++index) {
    SharedFeeder& feeder = shared_.get_feeders()[feeders_[positions->host][index]];
    if (feeder.is_closed != positions->is_closed[index]) {
      feeder.moved_at = std::min(positions->moved_at, read_wall_clock());
      feeder.is_closed = positions->is_closed[index];
    }
  }
  // Each opening is applied once, because this replica may have restored the unit already.
  for (const auto& [generator, time] : positions->unit_openings) {
    if (generator < unit_opening_times_.size() && time > unit_opening_times_[generator]) {
      unit_opening_times_[generator] = time;
      shared_.schedule_unit_opening(generator, time);
    }
  }
}

}  // namespace ras::sim

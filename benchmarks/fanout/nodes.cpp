// The bare nodes: no signature, table or station LAN. An event's payload starts with its index.

#include <cstring>
#include <map>
#include <thread>

#include "base/scheduling.hpp"
#include "benchmarks/fanout/channel.hpp"
#include "benchmarks/fanout/experiment.hpp"

namespace ras::fanout {
namespace {

constexpr std::size_t telemetry_size_bytes = 50;
/// A substation's feeders report together.
constexpr std::uint32_t telemetry_burst_size = 5;

class Node {
 public:
  Node(const Experiment& experiment, NodeId node)
      : experiment_(experiment),
        options_(experiment.options),
        node_(node),
        channel_(options_.design == Design::nats
                     ? open_nats_channel(options_, node)
                     : open_wan_channel(options_, experiment.emulator.plan, node)),
        has_seen_(options_.get_event_count()) {
    channel_->watch(loop_, [this](ByteView payload) { handle_event(payload); });
  }

  [[noreturn]] void run() {
    wait_for_start();
    while (true) {
      const Duration now = read_monotonic_clock();
      for (; !rounds_.empty() && rounds_.begin()->first <= now; rounds_.erase(rounds_.begin())) {
        Bytes payload(options_.event_size_bytes);
        std::memcpy(payload.data(), &rounds_.begin()->second, sizeof(std::size_t));
        // Like a signature, this makes each sender's copies differ from the other's.
        payload.back() = static_cast<std::uint8_t>(node_.index);
        channel_->send_event(payload);
      }
      if (now >= telemetry_due_at_) {
        handle_telemetry(now);
      }
      loop_.run_once(
          std::min(telemetry_due_at_, rounds_.empty() ? Duration::max() : rounds_.begin()->first));
    }
  }

 private:
  void wait_for_start() {
    for (std::size_t event = 0; node_.role == Role::substation && event < has_seen_.size();
         ++event) {
      // Takes the page fault now.
      experiment_.get_arrival_time(event, node_.index) = 0us;
    }
    ++experiment_.progress.ready_count;
    while (experiment_.progress.start_time.load() == 0us) {
      std::this_thread::sleep_for(100ms);
    }
    // A controller reads telemetry on this thread, and so has priority only if it relays events.
    if (options_.is_realtime &&
        (node_.role != Role::controller || options_.design == Design::central)) {
      request_realtime_priority();
    }
    for (std::size_t event = 0; node_.role == Role::detector && event < has_seen_.size(); ++event) {
      if (experiment_.get_detector_site(event) == node_.index / 2) {
        schedule_rounds(event, experiment_.get_detection_time(event));
      }
    }
    if (node_.role != Role::detector && options_.telemetry_per_s > 0) {
      telemetry_due_at_ = experiment_.progress.start_time.load() - 300ms +
                          get_telemetry_period() * node_.index / options_.receiver_count;
    }
  }

  Duration get_telemetry_period() const {
    return node_.role == Role::controller ? 1ms
                                          : Duration(1s) * telemetry_burst_size *
                                                options_.receiver_count / options_.telemetry_per_s;
  }

  void schedule_rounds(std::size_t event, Duration first_time) {
    for (const double offset_ms : options_.repeat_offsets_ms) {
      rounds_.emplace(first_time + from_milliseconds(offset_ms), event);
    }
  }

  void handle_event(ByteView payload) {
    std::size_t event = 0;
    std::memcpy(&event, payload.data(), sizeof event);
    if (has_seen_.at(event)) {
      return;
    }
    has_seen_[event] = true;
    if (node_.role == Role::substation) {
      experiment_.get_arrival_time(event, node_.index) = read_monotonic_clock();
    } else if (node_.role == Role::controller && options_.design == Design::central) {
      schedule_rounds(event, read_monotonic_clock());
    }
  }

  void handle_telemetry(Duration now) {
    telemetry_due_at_ += get_telemetry_period();
    if (node_.role == Role::substation) {
      for (std::uint32_t count = 0; count < telemetry_burst_size; ++count) {
        channel_->send_telemetry(telemetry_payload_);
      }
      return;
    }
    const std::size_t count = channel_->collect_telemetry();
    if (node_.index == 0 && now >= experiment_.progress.start_time.load() &&
        now < experiment_.get_end_time()) {
      experiment_.progress.telemetry_count += count;
    }
  }

  const Experiment& experiment_;
  const Options& options_;
  NodeId node_;
  EventLoop loop_;
  std::unique_ptr<Channel> channel_;
  std::vector<bool> has_seen_;
  /// The events to send, by time.
  std::multimap<Duration, std::size_t> rounds_;
  Duration telemetry_due_at_ = Duration::max();
  const Bytes telemetry_payload_ = Bytes(telemetry_size_bytes);
};

}  // namespace

void run_node(const Experiment& experiment, NodeId node) {
  Node(experiment, node).run();
}

}  // namespace ras::fanout

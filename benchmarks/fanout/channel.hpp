#pragma once

#include "benchmarks/fanout/options.hpp"
#include "net/transport/event_loop.hpp"
#include "sim/emulator/address_plan.hpp"

namespace ras::fanout {

/// One node's connection to the distribution design under test.
class Channel {
 public:
  using EventHandler = std::function<void(ByteView)>;

  virtual ~Channel() = default;

  virtual void send_event(ByteView payload) = 0;
  virtual void send_telemetry(ByteView payload) = 0;
  /// A controller also receives telemetry, and counts it.
  virtual void watch(EventLoop& loop, const EventHandler& handler) = 0;
  /// Returns how many telemetry messages have arrived since the last call. Controllers call it
  /// each millisecond.
  virtual std::size_t collect_telemetry() = 0;
};

std::unique_ptr<Channel> open_wan_channel(const Options& options, const sim::AddressPlan& plan,
                                          NodeId node);
std::unique_ptr<Channel> open_nats_channel(const Options& options, NodeId node);

}  // namespace ras::fanout

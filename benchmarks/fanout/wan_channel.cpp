#include <fcntl.h>
#include <sched.h>

#include "benchmarks/fanout/channel.hpp"
#include "net/transport/wan.hpp"

namespace ras::fanout {
namespace {

/// Moves the process to the node's network namespace, and returns its configuration there.
WanConfig enter_namespace(const Options& options, std::uint32_t node_number) {
  const std::uint32_t index = node_number % options.namespace_count;
  const std::string path = "/run/netns/fanout-" + std::to_string(index);
  const FileDescriptor file(check_system_call(open(path.c_str(), O_RDONLY), "open " + path));
  check_system_call(setns(file.get(), CLONE_NEWNET), "enter " + path);
  const auto make_endpoints = [](std::uint32_t first_octet, std::uint32_t host, std::size_t port) {
    return PlaneEndpoints{
        Endpoint{make_address(first_octet, 1, 0, host), static_cast<std::uint16_t>(port)},
        Endpoint{make_address(first_octet, 2, 0, host), static_cast<std::uint16_t>(port)}};
  };
  const std::size_t listen_port =
      8000 + node_number / options.namespace_count * traffic_class_count;
  return {.listen = make_endpoints(10, index + 1, listen_port),
          .groups = {{Destination::to_everyone(), make_endpoints(239, 1, 7400)},
                     {Destination::to_controllers(), make_endpoints(239, 2, 7400)}}};
}

Wan open_wan(const Options& options, const sim::AddressPlan& plan, NodeId node) {
  WanConfig config = options.design == Design::bridge
                         ? enter_namespace(options, plan.get_node_number(node))
                         : plan.make_wan_config(node, options.design != Design::unicast);
  if (node.role == Role::controller) {
    return {node, std::move(config), {TrafficClass::protection, TrafficClass::telemetry}};
  }
  return {node, std::move(config), {TrafficClass::protection}};
}

class WanChannel final : public Channel {
 public:
  WanChannel(const Options& options, const sim::AddressPlan& plan, NodeId node)
      : wan_(open_wan(options, plan, node)),
        event_destination_(options.design == Design::central && node.role == Role::detector
                               ? Destination::to_controllers()
                               : Destination::to_everyone()) {}

  void send_event(ByteView payload) override {
    wan_.send(TrafficClass::protection, event_destination_, Planes::both, payload);
  }

  void send_telemetry(ByteView payload) override {
    telemetry_plane_ = telemetry_plane_ == Planes::a ? Planes::b : Planes::a;
    wan_.send(TrafficClass::telemetry, Destination::to_controllers(), telemetry_plane_, payload);
  }

  void watch(EventLoop& loop, const EventHandler& handler) override {
    wan_.watch(loop, TrafficClass::protection,
               [handler](const Datagram& datagram) { handler(datagram.payload); });
  }

  std::size_t collect_telemetry() override {
    std::size_t count = 0;
    while (wan_.poll(TrafficClass::telemetry, batch_, [&](const Datagram&) { ++count; }) > 0) {
    }
    return count;
  }

 private:
  Wan wan_;
  Destination event_destination_;
  Planes telemetry_plane_ = Planes::a;
  ReceiveBatch batch_ = Wan::make_batch(TrafficClass::telemetry);
};

}  // namespace

std::unique_ptr<Channel> open_wan_channel(const Options& options, const sim::AddressPlan& plan,
                                          NodeId node) {
  return std::make_unique<WanChannel>(options, plan, node);
}

}  // namespace ras::fanout

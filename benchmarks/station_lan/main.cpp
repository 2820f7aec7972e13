// The CPU cost of GOOSE on the trip path, without system calls. The argument is the key's size.

#include <benchmark/benchmark.h>

#include "net/goose/command_publisher.hpp"
#include "net/goose/routable_session.hpp"
#include "net/goose/subscriber.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::goose {
namespace {

void encode_five_trips(benchmark::State& state) {
  const Publication publication{make_relay_block(), false, {0, 1, 2, 3, 4}};
  CommandPublisher publisher(publication, 8ms, 5s, start_time);
  RoutableSession session(Bytes(state.range(0), 1), 1);
  Bytes datagram;
  for ([[maybe_unused]] auto iteration : state) {
    for (const FeederId feeder : publication.feeders) {
      publisher.set_command(
          {.actuator = feeder, .event = EventId{7, 1}, .expires_at = start_time + 1s});
    }
    session.encode_datagram(publisher.poll_message(start_time).value(), datagram);
  }
  state.counters["datagram_bytes"] = static_cast<double>(datagram.size());
}
BENCHMARK(encode_five_trips)->Arg(0)->Arg(32);

void decode_relay_message(benchmark::State& state) {
  Publisher relay(make_relay_block(), 5, {4ms, 1s});
  relay.set_state(make_relay_members(0, position_open), start_time);
  RoutableSession session(Bytes(state.range(0), 1), 1);
  Bytes datagram;
  session.encode_datagram(relay.emit_message(start_time), datagram);
  Subscriber subscriber(make_relay_subscription(), start_time);
  std::vector<Pdu> pdus;
  std::vector<Member> members;
  TimePoint now = start_time;
  for ([[maybe_unused]] auto iteration : state) {
    pdus.clear();
    session.decode_datagram(datagram, pdus);
    // Past the time-to-live, the same message is accepted again.
    now += pdus.at(0).time_to_live;
    if (subscriber.handle_message(pdus[0], now, members).drop) {
      state.SkipWithError("the message was dropped");
      break;
    }
  }
  state.counters["datagram_bytes"] = static_cast<double>(datagram.size());
}
BENCHMARK(decode_relay_message)->Arg(0)->Arg(32);

}  // namespace
}  // namespace ras::goose

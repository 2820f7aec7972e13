#include "tests/fuzz/targets/sample_data.hpp"

#include "scheme/protocol/timing.hpp"
#include "scheme/table/compression.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras::fuzz {

const GridModel& get_sample_grid() {
  static const GridModel grid = sim::generate_grid({sample_node_count, 2, 12, 3}, 1);
  return grid;
}

ArmingTable make_sample_table() {
  const ContingencyRule rule{.loss = 3, .credits = {{0, 1}}};
  return {{.feeder_count = 10,
           .zone_count = 1,
           .segment_sizes = {2, 4},
           .contingencies = {rule, rule, {}}},
          {{.feeders = {0, 1, 2, 5},
            .balance_feeders = {{3, 0}, {0, 2}},
            .constraints = {{0, {{{0}, 1}}, {{0, 0}}}, {2, {{{0, 1}, 2}}, {{1, 0}, {2, 1}}}}}}};
}

TableId make_sample_table_id(Version version) {
  return {TimePoint(timing::table_period * static_cast<int>(version) - timing::snapshot_lead),
          version, version};
}

std::vector<Message> make_sample_messages() {
  const TableId table = make_sample_table_id(5);
  const EventRecord first{{0, 1}, sample_time, table};
  const EventRecord second{{1, 1}, sample_time + 5ms, table, 85ms};
  const EventRecord test{{0, 1, true}, sample_time, table};
  const TripRecord trip{.event = first.id, .version = 5, .commanded_at = sample_time};
  return {EventNotice{first, {}, {5, 0, compress_bytes(Bytes{0x03})}},
          EventNotice{second, {first}, {5, 0, compress_bytes(Bytes{0x07})}},
          EventNotice{test},
          EventNotice{second, {first}},
          Telemetry{{{.value = 2, .measured_at = sample_time}}},
          Confirmation{{first}, {trip}, sample_time},
          Acknowledgement{{first.id}, {trip}},
          BreakerOrder{
              BreakerAction::trip, TripCause::makeup, {7}, sample_time, sample_time + 1s, first, 5},
          BreakerOrder{
              BreakerAction::close, {}, {0, 1}, sample_time + 1s, sample_time + 9s, {}, 0, table},
          TestOrder{{1, 2, true}, sample_time + 200ms},
          Heartbeat{sample_time, 1s, table},
          TimeReply{sample_time.time_since_epoch(), sample_time},
          Lease{table,
                sample_time - 1s,
                {1, 2},
                sample_time,
                sample_time + 2s,
                {{table.version, sample_time - 1s, sample_time + 8s}},
                {4},
                true},
          TableRequest{sample_time, table, {{0, {0}}, {1, {}}}},
          PeerPacket{{1, 2, 3}},
          DetectorTimeReply{{Role::substation, 0}, {sample_time.time_since_epoch(), sample_time}},
          LossHistory{{EventRecord{.id = {0, 1}, .detected_at = sample_time, .power_kw = 1000}}},
          PowerReadings{sample_time, {Role::detector, 0}, {{0, 100, 100}}},
          Endorsement{{0, 1}, {{2, Signature{}}}, true},
          ManualShedNotice{1, sample_time, 5000},
          RosterPoll{sample_time, {Role::substation, 0}, true, RosterShare{7, 0, 5000, true}},
          RosterPoll{sample_time,
                     {Role::detector, 0},
                     true,
                     {},
                     RosterSummary{7, sample_time, 5000, false, sample_time, {true, false}}},
          RosterReply{sample_time, {Role::detector, 0}, 0, 4000, 4000, 8000, 5000}};
}

KeyRing make_sample_keys(NodeId node) {
  const SecretKey master{42};
  const auto get_public_key = [&](NodeId owner) {
    return derive_public_key(derive_node_secret(master, owner));
  };
  KeyEpoch epoch{1, node.role == Role::controller ? master : derive_node_secret(master, node),
                 get_public_key({})};
  for (std::uint32_t index = 0; index < sample_node_count; ++index) {
    epoch.detector_public_keys.push_back(get_public_key({Role::detector, index}));
    epoch.substation_public_keys.push_back(get_public_key({Role::substation, index}));
  }
  return {1, {epoch}};
}

}  // namespace ras::fuzz

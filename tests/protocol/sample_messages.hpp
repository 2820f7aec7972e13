#pragma once

// One message of each type of the previous release, in which no two members of one type are equal.
// previous_release_datagrams.txt has what that release's encode_frame_content makes of each, with
// epoch 1 and the sender detector:2.

#include "scheme/protocol/messages.hpp"

namespace ras {

inline std::vector<Message> make_previous_release_messages() {
  const auto make_time = [](int offset_ms) { return TimePoint(1'800'000'000s + offset_ms * 1ms); };
  const TableId table{make_time(-900), 5000, 0xfedc'ba98'7654'3210};
  const TableId default_table{make_time(-90'000), 0, 77};
  const EventRecord event{.id = {7, 3},
                          .detected_at = make_time(0),
                          .table = table,
                          .hold = 85ms,
                          .power_kw = -200'000,
                          .max_clock_lead = 900us,
                          .is_disarmed = true,
                          .clock_correction = 4ms};
  const EventRecord earlier{.id = {6, 2}, .detected_at = make_time(-50), .table = table};
  const TripRecord trip{
      11, event.id, 4999, TripCause::makeup, TripOutcome::breaker_failed, make_time(9), 2.5F};
  const TimeReply reply{1s, make_time(1), 2ms, true, 3ms, 1};
  const StackRange range{default_table, make_time(2), 100, 200, StackInterval{1, 2, 3, true}};
  return {
      EventNotice{event, {earlier}, {5000, 8, {1, 2, 3}, true}, 210'000},
      Telemetry{{{{PointKind::contingency, 4}, 1.5F, false, true, make_time(3)}}},
      Confirmation{{event}, {trip}, make_time(4)},
      Acknowledgement{{event.id}, {trip}},
      BreakerOrder{.action = BreakerAction::close,
                   .cause = TripCause::manual,
                   .feeders = {12, 13},
                   .issued_at = make_time(5),
                   .expires_at = make_time(6),
                   .event = event,
                   .version = 4998,
                   .table = table,
                   .min_frequency_hz = 48.75F,
                   .opened_at = {make_time(7), make_time(8)},
                   .latest_loss_at = make_time(10)},
      TestOrder{{7, 1, true}, make_time(11)},
      Heartbeat{.sent_at = make_time(12),
                .time_request = 2s,
                .newest_table = table,
                .newest_table_received_at = make_time(13),
                .default_table = default_table,
                .alarm_mask = 5,
                .drop_counts = {1, 2, 3, 4, 5, 6},
                .key_epochs = {2, 1},
                .failed_paths = {9},
                .timing_digest = 1234,
                .elements = {{7, 3, 2, 1, {0, 1, 4}, true, 3.5F}},
                .provisioned_model = {2, 4321, 6},
                .openings = {{14, OpeningCause::local, make_time(14), make_time(15)}},
                .is_close_blocked = true,
                .journal_version = 4997,
                .failed_restoration_at = make_time(16),
                .unclosed_feeders = {15}},
      reply,
      Lease{table, make_time(17)},
      TableFragment{{table, {1, 2}, 3}, 1, {3, 4}, 2, 5, 6, {7, 8}, 9, {{5, 6}}},
      TableRequest{make_time(18), table, {{1, {2, 3}}}, 3s, LossCount{make_time(19), 2}, 4s, range},
      PeerPacket{{1, 2, 3}},
      DetectorTimeReply{{Role::substation, 17}, reply},
      LossHistory{{earlier}, range}};
}

}  // namespace ras

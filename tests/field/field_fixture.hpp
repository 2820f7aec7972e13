#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "field/field_node.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// Drives one node in virtual time. Monotonic and true time are equal, and version n activates
/// at 2n seconds.
class FieldFixture : public testing::Test {
 protected:
  static constexpr NodeId controller{Role::controller, 0};
  static constexpr NodeId detector_a{Role::detector, 0};
  static constexpr NodeId detector_b{Role::detector, 1};
  static inline const SchemeLayout layout{1, 4, 10, {0, 0, 1}};

  static TableId get_table_id(Version version) {
    return version == default_version
               ? TableId{}
               : TableId{TimePoint(2s * version - timing::snapshot_lead), version, version};
  }

  /// Contingency c selects feeder base + c, and 0 and 1 together also base + 2. The base is 0 for
  /// odd versions, 3 for even ones and 6 for the default.
  static ArmingTable make_table(Version version) {
    const std::uint32_t base = version == default_version ? 6 : (version % 2 == 1 ? 0 : 3);
    ArmingTable table{{.feeder_count = 10, .zone_count = 1, .contingencies = {{}, {}, {}}}};
    table.zones.push_back(
        {.feeders = {base, base + 1, base + 2},
         .constraints = {
             {0, {{{0}, 1}}, {{0, 0}}}, {1, {{{1}, 1}}, {{1, 0}}}, {2, {{{0, 1}, 1}}, {{2, 0}}}}});
    if (version == default_version) {
      // No feeder is protected, so the balance list has all of them.
      ZoneSection& zone = table.zones.front();
      for (Constraint& constraint : zone.constraints) {
        constraint.feeders.front().feeder_index += base;
      }
      zone.feeders.clear();
      for (FeederId feeder = 0; feeder < table.common.feeder_count; ++feeder) {
        zone.feeders.push_back(feeder);
        zone.balance_feeders.push_back({feeder, 0});
      }
    }
    return table;
  }

  static TableImage make_image(Version version, const ArmingTable& table,
                               const OperationCounts& covered = {}) {
    TableImage image = make_table_image(table);
    image.id = get_table_id(version);
    image.header = {TimePoint(2s * version), covered};
    return image;
  }

  static constexpr UnitId fast_unit{3};
  static constexpr UnitId slow_unit{4};

  /// Line 0 trips fast_unit and feeder 0, and line 1 trips slow_unit. monitor is the contingency of
  /// fast_unit, and selects feeder 2. Each unit generates 40 MW.
  static TableImage make_unit_image(Version version, std::uint32_t cap_kw = 1'000'000,
                                    ContingencyId monitor = 2) {
    ArmingTable table{
        {.feeder_count = 10,
         .zone_count = 1,
         .balance_headroom = 1000,
         .contingencies = {{.units = {0}}, {.units = {1}}, {}},
         .uses_running_maximum = true,
         .unit_w = 1'000'000,
         .units = {{fast_unit, 0, 40'000, 40, 40, monitor}, {slow_unit, 0, 40'000, 40, 40}},
         .max_generation_trip_kw = cap_kw}};
    table.common.contingencies[monitor] = {.loss = 40, .supply = 40};
    table.zones.push_back(
        {.feeders = {0, 2},
         .constraints = {{0, {{{0}, 1}}, {{0, 0}}}, {1, {{{monitor}, 1}}, {{1, 0}}}}});
    TableImage image = make_image(version, table);
    image.header.format_level = FormatLevel::level_1;
    return image;
  }

  void deliver(NodeId sender, const Message& message) {
    const auto* const notice = std::get_if<EventNotice>(&message);
    if (notice == nullptr || !node->drop_if_redundant(*notice, now)) {
      node->handle_message({sender, message}, now);
    }
  }

  /// Completes a round trip to the controller, which has the true time.
  void confirm_time() { deliver(controller, TimeReply{now, TimePoint(now), 0us, true}); }

  void deliver_image(const TableImage& image) {
    for (const TableFragment& fragment : split_into_fragments(image)) {
      deliver(controller, fragment);
    }
  }

  /// Advances to the version's push and delivers it.
  void push_table(Version version, const OperationCounts& covered = {}) {
    advance_to(2s * version - 1s);
    deliver_image(make_image(version, make_table(version), covered));
  }

  /// A lease for which every detector has just acknowledged the version.
  Lease make_lease(Version version) const {
    const TimePoint activation_time(2s * version);
    return {
        .id = {1, static_cast<std::uint32_t>(version)},
        .confirmed_at = TimePoint(now + 1us),
        .valid_until = activation_time + 2s,
        .versions = {{version - 1, activation_time - 2s, std::max(activation_time, TimePoint(now))},
                     {version, activation_time, activation_time + 8600ms}}};
  }

  void deliver_sample(const PointSample& sample, Duration age = {}) {
    node->handle_samples({&sample, 1}, age, now);
  }

  void advance_to(Duration time) {
    while (node->get_deadline() <= time) {
      now = std::max(now, node->get_deadline());
      node->handle_timer({now, TimePoint(now)});
    }
    now = std::max(now, time);
  }

  template <typename T>
  std::vector<T> take_messages() {
    std::vector<T> messages;
    for (const auto& outgoing : std::exchange(node->get_actions().messages, {})) {
      if (const auto* const message = std::get_if<T>(&outgoing.message)) {
        messages.push_back(*message);
      }
    }
    return messages;
  }

  bool has_alarm(FieldAlarm alarm) {
    bool is_active = false;
    for (const AlarmChange& change : node->get_actions().alarms) {
      is_active = change.alarm == alarm ? change.is_active : is_active;
    }
    return is_active;
  }

  std::uint32_t get_drop_count(DropCause cause) {
    return node->get_drop_counts()[static_cast<std::size_t>(cause)];
  }

  Duration now = 8s;
  std::unique_ptr<FieldNode> node;
};

}  // namespace ras

// No value in an authenticated message of a field node ends a controller.

#include <random>

#include "base/codec.hpp"
#include "grid/measurement_points.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

constexpr Duration century = 100 * 365 * 24h;

/// Replaces some members of a message with values at or beyond the ends of their ranges.
class MessageMutator {
 public:
  explicit MessageMutator(std::uint64_t seed) : random_(seed), mean_interval_(8 << seed % 4) {}

  template <typename T>
  void mutate_value(T& value) {
    if constexpr (requires { value.tie_fields(); }) {
      std::apply([&](auto&... members) { (mutate_value(members), ...); }, value.tie_fields());
    } else if constexpr (requires { value.index(); }) {
      std::visit([&](auto& alternative) { mutate_value(alternative); }, value);
    } else if constexpr (requires { value.has_value(); }) {
      if (is_selected()) {
        value = value ? T{} : T{typename T::value_type{}};
      }
      if (value) {
        mutate_value(*value);
      }
    } else if constexpr (requires { value.emplace_back(), value.data(); }) {
      if (is_selected()) {
        value.resize(random_() % 4, value.empty() ? typename T::value_type{} : value.front());
      }
      std::ranges::for_each(value, [&](auto& element) { mutate_value(element); });
    } else if (is_selected()) {
      replace_scalar(value);
    }
  }

 private:
  bool is_selected() { return random_() % mean_interval_ == 0; }

  template <typename T>
  T draw_value(std::initializer_list<T> values) {
    return std::span(values)[random_() % values.size()];
  }

  Duration draw_offset() {
    return draw_value({-1, 1}) * draw_value<Duration>({1us, 400ms, 3s, 20s, 1h, century});
  }

  template <typename T>
  void replace_scalar(T& value) {
    using Limits = std::numeric_limits<T>;
    if constexpr (std::is_same_v<T, TimePoint> || std::is_same_v<T, Duration>) {
      value = draw_value({T{}, value + draw_offset(), value + draw_offset()});
    } else if constexpr (std::is_same_v<T, bool>) {
      value = !value;
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(draw_value({0, 1, 2, 3, 4, 5, 6, 255}));
    } else if constexpr (std::is_floating_point_v<T>) {
      value = draw_value<T>(
          {0, -value, Limits::max(), Limits::lowest(), Limits::infinity(), Limits::quiet_NaN()});
    } else if constexpr (std::is_integral_v<T>) {
      value = draw_value<T>({0, 1, static_cast<T>(random_() % 400), Limits::max(), Limits::min()});
    }
  }

  std::mt19937_64 random_;
  /// One in so many members is replaced.
  std::uint64_t mean_interval_;
};

class ExtremeMessages : public ControllerCluster, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    run_until_armed();
    do_detectors_acknowledge = true;
  }

  /// What a detector and the feeder's substation send during the event.
  std::vector<ReceivedMessage> make_messages(const EventRecord& event, FeederId feeder) const {
    const TimePoint now = get_now();
    const NodeId detector = get_detector(event.id);
    const NodeId substation = get_substation(feeder);
    const TripRecord trip{feeder, event.id, event.table.version, TripCause::table, {}, now, 5};
    const TripRecord stage_trip{feeder, {}, default_version, TripCause::underfrequency, {}, now, 5};
    Heartbeat heartbeat{now, 1s, event.table, now, get_history().default_table->image.id};
    heartbeat.elements = {{event.id.contingency}};
    heartbeat.openings = {{feeder}};
    heartbeat.exemptions = {heartbeat.default_table, {feeder}, {feeder}};
    const Selection selection{event, event.table.version, {}, {{feeder}}};
    return {
        {detector, EventNotice{event, {event}}},
        {detector, Confirmation{{event}, {}, now}},
        {detector, heartbeat},
        {detector, Telemetry{{{.point = {PointKind::contingency, event.id.contingency},
                               .measured_at = now}}}},
        {detector, TableRequest{now, event.table, {{0, {0}}}, 1s, LossCount{now}, 1s}},
        {substation, Confirmation{{event}, {trip}, now}},
        {substation, Confirmation{{}, {stage_trip}, now}},
        {substation, Confirmation{{}, {}, now, {selection, UncommandedOpening{feeder, now, now}}}},
        {substation, heartbeat},
        {substation, Telemetry{{grid.measure_point({PointKind::feeder, feeder})}}},
        {substation, TimeReply{1s, now, 0us, true}}};
  }
};

TEST_F(ExtremeMessages, UncommittedTripFromBeforeTheEpochIsListed) {
  const FeederId feeder = 7;
  const TripRecord trip{.actuator = feeder,
                        .cause = TripCause::underfrequency,
                        .commanded_at = get_now() - century,
                        .load_mw = 5};
  nodes[0].is_cut_from_peers = true;
  send_to_controllers(get_substation(feeder), Confirmation{{}, {trip}, get_now()});
  run_for(1s);
  EXPECT_THAT(*get_view(0)->openings,
              testing::ElementsAre(testing::Field(&Opening::feeder, feeder)));
}

TEST(RevisedEpisode, HasItsMemberWhileTheEventThatNamesItIsLater) {
  const EventId member{0, 1};
  const EventId former_first{1, 1};
  const EventId other{2, 1};
  History history;
  for (const StoredEvent& event : {StoredEvent{{member, TimePoint(1s)}, former_first},
                                   StoredEvent{{former_first, TimePoint(2s)}, other}}) {
    history.insert_event(std::make_shared<const StoredEvent>(event));
  }
  EXPECT_THAT(history.find_episode(member), testing::ElementsAre(history.find_event(member)));
}

TEST_P(ExtremeMessages, LeaveTheControllersCommitting) {
  MessageMutator mutator(GetParam());
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event);
  // It keeps its records uncommitted.
  const std::uint32_t isolated = get_follower();
  nodes[isolated].is_cut_from_peers = true;
  for (std::size_t round = 0; round < 100; ++round) {
    const FeederId feeder = round % 2 == 0 ? targets[round % targets.size()] : FeederId(round);
    for (auto& [sender, message] : make_messages(event, feeder)) {
      mutator.mutate_value(message);
      if (const auto decoded = decode<Message>(encode(message))) {
        send_to_controllers(sender, *decoded);
      }
    }
    run_for(50ms);
    get_view(isolated);
    get_view(get_leader());
  }
  nodes[isolated].is_cut_from_peers = false;
  run_for(2s);
  start_controller(isolated);
  const TimePoint restarted_at = get_now();
  run_until(
      [&] {
        const TablePointer newest = get_view(isolated)->history->find_newest_table();
        return newest && newest->image.id.snapshot_time > restarted_at;
      },
      20s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExtremeMessages, testing::Range(0, 4));

}  // namespace
}  // namespace ras

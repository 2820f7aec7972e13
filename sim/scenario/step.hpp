#pragma once

// One step of a scenario; docs/reference/scenarios.md describes each action.

#include <nlohmann/json.hpp>
#include <variant>

#include "base/time.hpp"
#include "base/unit_id.hpp"
#include "scheme/protocol/routing.hpp"
#include "sim/emulator/network_settings.hpp"
#include "sim/equipment/shared_grid.hpp"
#include "sim/scenario/contingency_selection.hpp"
#include "sim/scenario/node_selector.hpp"

namespace ras::sim {

namespace action {

struct Trip {
  TripSelection selection = TripSelection::listed;
  std::vector<ContingencyId> contingencies;
  std::size_t count = 1;
  /// Empty if every element trips at once.
  std::vector<Duration> offsets;
  TripMode mode = TripMode::both_ends;
  /// Positive in a run_down step.
  Duration run_down_time{};
};

struct ReturnSupply {
  std::vector<ContingencyId> contingencies;
  Duration ramp_time{};
};

/// A set_meters, oscillate or phase_jump step.
struct ChangeMeters {
  MeterChange change;
};

struct Restore {
  /// Whether to ask again, while feeders are open, after the controllers have accepted a request.
  bool repeats = true;
};
struct CloseByHand {};

struct SetSettings {
  enum class Priorities : std::uint8_t { reverse, shuffle };
  std::optional<double> gain_scale;
  std::optional<Priorities> priorities;
  /// In addition to those that are protected already.
  std::vector<FeederId> protected_feeders;

  void reorder_priorities(std::vector<std::uint32_t>& zone_priorities,
                          std::mt19937_64& random) const;
};

struct StepLoad {
  double percent = 0;
};

struct Kill {};
struct Pause {};
struct Resume {};

/// The nodes' host is short of CPU time.
struct Starve {
  Duration duration{};
  /// The nodes stall and run in turn, each for a random time of up to this.
  Duration max_stall{};
  /// Multiplies the time of a controller's computations.
  double slowdown = 1;
};

struct PowerLoss {
  /// Whether a part of the unsynced writes survives. Otherwise all are lost.
  bool has_torn_writes = false;
};

struct SlowDisk {
  Duration sync_time{};
};

struct FillDisk {};
struct SnapshotDisk {};

struct Restart {
  enum class Disk : std::uint8_t { intact, empty, old };
  Disk disk = Disk::intact;
};

struct Partition {
  NodeSelectors from{NodeSelector{}};
  Planes planes = Planes::both;
  bool is_one_way = false;
};

struct Heal {};

/// The [network] keys that are present.
struct SetNetwork {
  std::vector<std::pair<double NetworkSettings::*, double>> numbers;
  std::optional<bool> multicast;

  void apply_to(NetworkSettings& settings) const {
    for (const auto& [member, value] : numbers) {
      settings.*member = value;
    }
    settings.multicast = multicast.value_or(settings.multicast);
  }
};

struct SetTelemetry {
  double telemetry_per_s = 0;
};

struct SkewClock {
  Duration offset{};
};

/// Multiplies every analogue value that a detector receives from its relays.
struct ScaleInputs {
  double scale = 1;
};

struct JamBreakers {
  /// Absent if the feeders are listed.
  std::optional<double> percent;
  std::vector<FeederId> feeders;
  UnitSet units;
};

struct FalseSignal {
  std::vector<ContingencyId> contingencies;
  sim::FalseSignal kind = sim::FalseSignal::contact;
};

struct FailRelay {
  std::vector<ContingencyId> contingencies;
  std::uint32_t relay = 0;
  RelayFailure kind = RelayFailure::false_trip;
};

struct TestBreaker {
  std::vector<ContingencyId> contingencies;
};

struct CorruptTelemetry {
  double percent = 0;
  Corruption kind = Corruption::frozen;
};

struct ReplayPackets {
  Duration age{};
};

}  // namespace action

using Action =
    std::variant<action::Trip, action::Restore, action::SetSettings, action::StepLoad, action::Kill,
                 action::Pause, action::Resume, action::PowerLoss, action::SlowDisk,
                 action::FillDisk, action::SnapshotDisk, action::Restart, action::Partition,
                 action::Heal, action::SetNetwork, action::SetTelemetry, action::SkewClock,
                 action::JamBreakers, action::FalseSignal, action::CorruptTelemetry,
                 action::ReplayPackets, action::FailRelay, action::TestBreaker, action::CloseByHand,
                 action::ReturnSupply, action::ChangeMeters, action::ScaleInputs, action::Starve>;

enum class Alignment : std::uint8_t { none, table_switch, table_push };

/// How long after at_s an aligned step waits for its table switch or push.
inline constexpr Duration alignment_timeout = 10s;

struct Step {
  /// at_s.
  Duration time{};
  Alignment alignment = Alignment::none;
  Duration alignment_offset{};
  Action action;
  /// Empty for an action that takes no nodes.
  NodeSelectors nodes;
  /// The keys as written, for steps.jsonl.
  nlohmann::json keys;
  /// "FILE:LINE" of the step and of each of its keys, for errors.
  std::string location;
  std::map<std::string, std::string, std::less<>> key_locations;

  bool has_selector(NodeSelector::Kind kind) const;
};

}  // namespace ras::sim

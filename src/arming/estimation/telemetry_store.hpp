#pragma once

#include <map>
#include <span>

#include "arming/estimation/frequency_meter.hpp"
#include "base/points.hpp"
#include "grid/islands.hpp"

namespace ras {

/// The latest state of one point.
struct PointRecord {
  /// The latest value that passed screening.
  float value = 0;
  /// The position in the latest valid sample.
  bool is_closed = true;
  /// Of the latest sample, whatever its quality; see base/doubtful_position.hpp.
  bool is_doubtfully_closed = false;
  /// When value and is_closed were measured.
  TimePoint value_at{};
  TimePoint position_at{};
  /// The latest time at which the breaker can have been closed. One that is open when it is first
  /// heard can have opened just before.
  TimePoint closed_at{};
  /// When the latest opening and the latest closing were received; the epoch if none was.
  TimePoint opened_at{};
  TimePoint reclosed_at{};
  /// Absent if the last value before that opening was not to be trusted.
  std::optional<float> value_before_opening;
  /// When a believed value last exceeded a tenth of scale; the epoch if none has.
  TimePoint powered_at{};
  /// When the latest sample was received, whatever its quality; the epoch if none was.
  TimePoint received_at{};

  // Screening state.
  TimePoint measured_at{};
  /// For a contingency point, whose samples are not dated: when the change was received.
  TimePoint changed_at{};
  /// When the value last stepped by more than drift and noise do, and in which direction.
  TimePoint stepped_at{};
  bool has_stepped_up = false;
  /// When the present jump began, or the breaker last moved.
  TimePoint suspect_since{};
  /// Present while the latest sample is a plausible jump that is not yet believed.
  std::optional<float> suspect_value;
  /// While the contact reads open: what the meter reads, and when that last changed and fell.
  float open_value = 0;
  TimePoint open_value_changed_at{};
  TimePoint open_value_fell_at{};
  /// After a reclose, until a value is believed: its magnitude when it last rose, and that time.
  TimePoint pickup_rose_at{};
  float pickup_value = 0;
  /// Nominal magnitude, against which a jump is judged.
  float scale = 0;
  /// False where a constant value is normal.
  bool can_freeze = false;
  /// Of the latest sample. The EMS reports by exception, and states itself which values are stale.
  bool is_from_ems = false;
  /// A branch end: the other branches' flows have shown it open, and it has carried no power since.
  bool is_inferred_open = false;
  std::optional<ArmingAlarmKind> fault;
  SubstationId substation = 0;
};

/// How a substation's own files compare with the model.
enum class EquipmentState : std::uint8_t {
  current,
  /// It can open only the feeders that it reports.
  outdated,
  /// It reads another zone's part of each table, so it opens none.
  other_zone,
};

/// Every substation sends telemetry at least four times a second, or at each slower scan.
Duration get_max_telemetry_gap();
/// A value that was measured longer ago than this is late.
Duration get_max_value_age();
/// A live measurement of a load or a unit never repeats bit for bit for this long.
Duration get_frozen_time();
/// A point that is live has changed within this time.
Duration get_max_report_gap();

/// Screens samples as they arrive, in constant time and with no allocation. Not thread-safe.
class TelemetryStore {
 public:
  /// The model must outlive the store.
  explicit TelemetryStore(const GridModel& model);

  /// Keeps what is known of each point. The successor must outlive the store.
  void adopt_model(const GridModel& successor);

  /// Ignores an unknown point, and a sample older than the point's latest.
  void add_sample(const PointSample& sample, TimePoint now);
  /// The same for a point that its substation's node does not report. It ignores the feeders of a
  /// substation that has a node, since only that node can say what it is able to open.
  void add_ems_sample(const PointSample& sample, TimePoint now);
  /// Starts to load the record of a sample that is a few positions into upcoming_samples. The
  /// records of a large grid exceed the cache, and a miss costs more than add_sample itself.
  void prefetch_record(std::span<const PointSample> upcoming_samples) const;
  /// Opens, in later snapshots, the branches that find_open_branches finds. Call it often: it works
  /// only for some seconds after a branch has become idle or the topology has changed.
  void infer_open_branches(TimePoint now);
  /// Call after the time has been set forward, so that a recent switching stays recent.
  void advance_switching_times(Duration step);
  /// From the substation's heartbeat.
  void set_health(SubstationId substation, SubstationHealth health);
  void set_equipment_state(SubstationId substation, EquipmentState state) {
    equipment_states_.at(substation) = state;
  }

  EquipmentState get_equipment_state(SubstationId substation) const {
    return equipment_states_.at(substation);
  }
  const GridModel& get_model() const { return *model_; }
  /// nullptr for an unknown point. PointRecord::substation is the only one that may report it,
  /// except for a contingency point, which the detectors at that substation report.
  const PointRecord* find_point(PointId point) const;
  /// When a sample of the substation was last received; the epoch if none was.
  TimePoint get_last_heard(SubstationId substation) const { return heard_at_[substation]; }
  /// The same for a sample that was newer than its point's last one, which a replay is not.
  TimePoint get_last_updated(SubstationId substation) const { return updated_at_[substation]; }
  /// When such samples last began to arrive after a gap, in which a switching can have been missed.
  TimePoint get_resumption_time(SubstationId substation) const { return resumed_at_[substation]; }
  const FrequencyMeter& get_frequency_meter() const { return frequency_meter_; }
  /// When the latest change of any point's position was first measured; the epoch if none was.
  TimePoint get_last_switching_time() const { return switched_at_; }

  GridSnapshot take_snapshot(TimePoint now) const;

 private:
  void assign_island_meters(const Islands& islands);
  FrequencyMeter& get_local_meter(SubstationId substation);
  void store_sample(const PointSample& sample, bool is_from_ems, TimePoint now);
  /// When most of the live feeders stepped in one direction; the epoch if they have not lately.
  TimePoint find_load_step(TimePoint now) const;
  /// Adds the points' alarms to snapshot, whose time and substations are set.
  std::vector<PointState> screen_points(PointKind kind, TimePoint load_stepped_at,
                                        GridSnapshot& snapshot) const;
  /// A frozen frequency is no fault, but the points that move outvote those that do not.
  void prefer_live_frequencies(TimePoint now, std::vector<PointState>& frequencies) const;

  const GridModel* model_;
  /// Indexed by PointKind, then by PointId::index.
  std::array<std::vector<PointRecord>, 6> points_;
  std::vector<TimePoint> heard_at_;
  std::vector<TimePoint> updated_at_;
  std::vector<TimePoint> resumed_at_;
  std::vector<SubstationHealth> stated_health_;
  std::vector<EquipmentState> equipment_states_;
  TimePoint switched_at_{};
  /// When a branch end that reads closed last lost its power, or was first heard without any.
  TimePoint branch_idled_at_{};
  TimePoint branches_checked_at_{};
  FrequencyMeter frequency_meter_;
  /// For each substation outside the main island: the first bus of its island, and that one's
  /// meter.
  std::map<SubstationId, BusIndex> island_buses_;
  std::map<BusIndex, FrequencyMeter> island_meters_;
};

}  // namespace ras

#pragma once

#include <unordered_map>
#include <utility>

#include "controller/ems/ems_config.hpp"
#include "controller/iec104/monitor_objects.hpp"

namespace ras::ems {

/// The latest value of each mapped address, from one connection. A server reports by exception, so
/// a value stands until the next one. Times are monotonic.
class PointValues {
 public:
  /// config must outlive this.
  explicit PointValues(const Config& config);

  /// wall is the host's wall clock at now. Ignores an address that is not mapped.
  void store_object(std::uint16_t common_address, const iec104::MonitorObject& object, Duration now,
                    TimePoint wall);

  /// The values that are late in earlier, which has the same config, are late here too: the cause
  /// of a backlog can be common to both servers, and outlasts a connection.
  void inherit_late_times(const PointValues& earlier, Duration now);

  /// Whether list_samples has any.
  bool has_samples() const;
  /// One for each point whose addresses have all been received. Undated.
  std::vector<PointSample> list_samples() const;
  /// When a good measurement last differed from the one before.
  std::optional<Duration> get_change_time() const { return changed_at_; }
  /// Since when no measurement has been good. Absent if one is, or none has been received.
  std::optional<Duration> get_failure_time() const { return failed_at_; }
  /// When an interrogation can replace the values that were late. Absent if none has been since the
  /// last call.
  std::optional<Duration> take_refresh_time() { return std::exchange(refresh_at_, std::nullopt); }

 private:
  struct Value {
    bool is_position = false;
    bool is_received = false;
    bool is_good = false;
    /// 1 for a position that is on.
    float number = 0;
    /// After a late value, one with no time tag is as late until this time.
    Duration late_until{};
  };

  const Config* config_;
  std::vector<Value> values_;
  /// By common address and object address.
  std::unordered_map<std::uint64_t, std::size_t> value_indices_;
  /// By element of Config::points: the indices of its measurement and its position.
  std::vector<std::pair<std::size_t, std::optional<std::size_t>>> point_indices_;
  std::size_t good_measurement_count_ = 0;
  std::optional<Duration> failed_at_;
  std::optional<Duration> changed_at_;
  std::optional<Duration> refresh_at_;
};

}  // namespace ras::ems

#pragma once

// What an operator sees before a restoration. It only advises and selects: the leader decides the
// command, and RestorationPlanner checks each step again.

#include "controller/types/controller_view.hpp"

namespace ras {

/// Why a shed feeder would not close by an ordinary restoration. The first that applies.
enum class CloseObstacle : std::uint8_t {
  none,
  inhibited,
  /// Another restoration is still to close it.
  ordered,
  needs_confirmation,
  /// Its cold-load pickup alone exceeds any step.
  needs_force,
};
inline constexpr std::array<std::string_view, 5> close_obstacle_names = {
    "none", "inhibited", "ordered", "needs_confirmation", "needs_force"};

struct ShedFeeder {
  Opening opening;
  /// Before its opening.
  double load_mw = 0;
  CloseObstacle obstacle = CloseObstacle::none;
};

struct RestorationReserve {
  /// What the governed units in service can still supply.
  double reserve_mw = 0;
  /// The load that can close at once, at the present frequency.
  double step_mw = 0;
};

class RestorationPreview {
 public:
  /// Both must outlive this.
  RestorationPreview(const GridModel& model, const ControllerView& view);

  /// Absent unless the controller has a snapshot from after the latest event and shed.
  const std::optional<RestorationReserve>& get_reserve() const { return reserve_; }
  /// In the order of their restoration: the zone that is shed last first, and large ones first.
  const std::vector<ShedFeeder>& get_feeders() const { return feeders_; }
  /// Takes each feeder with no obstacle that keeps the sum within max_mw, in that order.
  std::vector<const ShedFeeder*> select_feeders(std::optional<ZoneId> zone, double max_mw) const;
  /// Why the feeders would not close at present. get_reserve must have a value.
  std::optional<std::string> find_hold(std::span<const FeederId> feeders) const;

 private:
  const GridModel& model_;
  const ControllerView& view_;
  std::optional<RestorationReserve> reserve_;
  std::vector<ShedFeeder> feeders_;
};

}  // namespace ras

#pragma once

#include "sim/runner/cluster.hpp"

namespace ras::sim {

/// The steps that an operator performs through the API. They are retried in the background while
/// the controllers refuse them or are down.
class OperatorActions {
 public:
  explicit OperatorActions(Cluster& cluster);
  ~OperatorActions() { is_stopping_ = true; }

  /// Changes are committed in the order of the calls.
  void change_settings(const action::SetSettings& change);
  /// Recloses feeders until none is open.
  void start_restoration(bool repeats);
  /// An operator does not reclose feeders after a new loss.
  void cancel_restoration();
  bool is_restoring() const { return restoration_deadline_.has_value(); }

  /// Abandons every request.
  void stop_actions() {
    cancel_restoration();
    is_stopping_ = true;
  }

  /// Returns when to call it again.
  TimePoint handle_timers(TimePoint now);

 private:
  void commit_settings(const action::SetSettings& change);
  nlohmann::json make_changes(const action::SetSettings& change, const nlohmann::json& settings);
  void request_restoration();
  /// Confirms every unproven opening: no crew works on the simulated feeders. It blocks.
  void confirm_openings();

  Cluster& cluster_;
  /// Only settings_worker_ uses it.
  std::mt19937_64 random_;
  std::optional<TimePoint> restoration_deadline_;
  bool repeats_restoration_ = true;
  /// Whether the last request was accepted, or was refused for an earlier one that still stands.
  bool has_standing_restoration_ = false;
  /// no_deadline while a request is in progress.
  TimePoint next_request_time_{};
  std::string last_refusal_;
  std::atomic<bool> is_stopping_ = false;
  BackgroundWorker settings_worker_;
  BackgroundWorker restoration_worker_;
};

}  // namespace ras::sim

#pragma once

#include "controller/context.hpp"

namespace ras {

/// Turns the conditions that hold now into alarms that are raised, acknowledged and cleared.
class AlarmBoard {
 public:
  explicit AlarmBoard(const ControllerContext& context) : context_(context) {}

  /// Each condition has its name, subject and detail set. Publishes the changes.
  void update(const std::vector<Alarm>& conditions, TimePoint now);

  bool is_active(const std::string& key) const;
  /// In order of key.
  std::shared_ptr<const std::vector<Alarm>> get_alarms() const { return alarms_; }

 private:
  const Alarm* find_alarm(const std::string& key) const;

  const ControllerContext& context_;
  std::shared_ptr<const std::vector<Alarm>> alarms_ = std::make_shared<const std::vector<Alarm>>();
};

}  // namespace ras

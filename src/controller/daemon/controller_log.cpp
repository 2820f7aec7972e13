#include "controller/daemon/controller_log.hpp"

#include <nlohmann/json.hpp>

namespace ras {
namespace {

struct MilestoneWriter {
  Log& log;

  void operator()(const VersionStored& stored) const {
    log.write("version_stored",
              {{"version", stored.version}, {"digest", format_digest(stored.digest)}});
  }
  void operator()(const VersionPushed& pushed) const {
    log.write("version_pushed",
              {{"version", pushed.version},
               {"activation_time_us", pushed.activation_time.time_since_epoch().count()},
               {"snapshot_time_us", pushed.snapshot_time.time_since_epoch().count()},
               {"settings_revision", pushed.settings_revision}});
  }
  void operator()(const BecameLeader& leader) const {
    log.write("leader", {{"term", leader.term}});
  }
  void operator()(const BecameArmed& /*armed*/) const { log.write("armed"); }
};

void log_alarm(Log& log, const Alarm& alarm) {
  // An acknowledgement changes no condition.
  if (!alarm.is_active || !alarm.acknowledgement) {
    const bool has_both = !alarm.subject.empty() && !alarm.detail.empty();
    log.write_alarm(alarm.name, alarm.is_active,
                    alarm.subject + (has_both ? ": " : "") + alarm.detail);
  }
}

}  // namespace

void log_controller_output(Log& log, const ControllerOutput& output) {
  for (const Milestone& milestone : output.milestones) {
    std::visit(MilestoneWriter{log}, milestone);
  }
  for (const FeedContent& content : output.feed) {
    if (const auto* const batch = std::get_if<AlarmBatch>(&content)) {
      for (const Alarm& alarm : batch->alarms) {
        log_alarm(log, alarm);
      }
    }
  }
}

}  // namespace ras

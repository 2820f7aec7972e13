#pragma once

#include <vector>

#include "base/points.hpp"
#include "scheme/protocol/output_switch.hpp"

namespace ras {

/// The only way from a substation's functions to its breakers. It passes no command while the
/// substation is monitor-only, and stores none for later.
class OutputGate {
 public:
  /// commands must outlive this.
  explicit OutputGate(std::vector<BreakerCommand>& commands) : commands_(commands) {}

  /// Returns false if the command is blocked.
  bool send_command(const BreakerCommand& command) {
    if (!is_blocking()) {
      commands_.push_back(command);
    }
    return !is_blocking();
  }
  /// Of the commands that the shell has not taken yet.
  std::size_t get_command_count() const { return commands_.size(); }
  void reserve_commands(std::size_t count) { commands_.reserve(count); }

  bool is_blocking() const { return switch_.is_monitor_only; }
  const OutputSwitch& get_switch() const { return switch_; }
  /// Returns false, and changes nothing, unless position is later than the present one.
  bool adopt_switch(const OutputSwitch& position) {
    if (position <= switch_) {
      return false;
    }
    switch_ = position;
    return true;
  }

 private:
  std::vector<BreakerCommand>& commands_;
  OutputSwitch switch_;
};

}  // namespace ras

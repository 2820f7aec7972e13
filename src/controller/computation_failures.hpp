#pragma once

#include <map>

#include "controller/types/computation.hpp"

namespace ras {

/// Makes the computation return an exception as ComputationResult::error. Every controller has the
/// same settings and measurements, so an exception that ended one would end all. Does nothing for
/// the encoding and decoding of snapshots, without which a controller cannot continue.
void catch_computation_errors(Computation& computation);

/// The kinds of computation whose latest run has failed, and the main thread's steps that have
/// failed recently.
class ComputationFailures {
 public:
  /// See ControllerSetup::catches_step_errors.
  explicit ComputationFailures(bool catches_step_errors)
      : catches_step_errors_(catches_step_errors) {}

  /// Calls step, and turns its exception into an alarm with the name as its subject. Every
  /// controller has the same inputs, so the other steps must go on, above all consensus.
  void run_step(std::string_view name, Duration monotonic, const auto& step) {
    try {
      step();
    } catch (const std::bad_alloc&) {
      // It would make the replicas differ.
      throw;
    } catch (const std::exception& error) {
      if (!catches_step_errors_) {
        throw;
      }
      record_failure(name, error.what(), monotonic);
    }
  }

  void record_result(const ComputationResult& result, Duration monotonic);
  void add_alarms(Duration monotonic, std::vector<Alarm>& alarms) const;

 private:
  struct Failure {
    std::string error;
    Duration expires_at{};
  };

  void record_failure(std::string_view name, std::string error, Duration monotonic);

  bool catches_step_errors_;
  /// By the alarm's subject.
  std::map<std::string, Failure> failures_;
};

}  // namespace ras

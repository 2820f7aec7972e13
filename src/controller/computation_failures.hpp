#pragma once

#include <map>

#include "controller/types/computation.hpp"

namespace ras {

/// Makes the computation return an exception as ComputationResult::error. Every controller has the
/// same settings and measurements, so an exception that ended one would end all. Does nothing for
/// the encoding and decoding of snapshots, without which a controller cannot continue.
void catch_computation_errors(Computation& computation);

/// The kinds of computation whose latest run has failed.
class ComputationFailures {
 public:
  void record_result(const ComputationResult& result, Duration monotonic);
  void add_alarms(Duration monotonic, std::vector<Alarm>& alarms) const;

 private:
  struct Failure {
    std::string error;
    Duration expires_at{};
  };

  std::map<ComputationKind, Failure> failures_;
};

}  // namespace ras

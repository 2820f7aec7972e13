#pragma once

// Plays a trace to a StateEstimator. A line of input is "MILLISECONDS COMMAND ARGUMENTS":
//
//     set KIND INDEX open|closed|invalid VALUE  changes a point, which is reported at once
//     link SUBSTATION up|down|replay|slow       slow reports all of its points once a second
//     loss CONTINGENCY MW                       stores an event
//     step CONTINGENCY MW REMAINING_MW          stores a partial loss
//     command FEEDER                            adds a command to the shed of the first loss
//     confirm FEEDER tripped|failed MW [stage]  delivers a substation's record
//     commit FEEDER                             stores that record
//     record_close FEEDER                       stores the feeder's close in the ledger
//     watch KIND INDEX                          node, loss, element, command, opening, uncommanded
//     end
//
// Each change of a watched answer is written below the input, indented and with its time.
//
// Substation 0 has feeder 0, of 10 MW, and feeder 1, of 90 MW and on the first stage. Contingency 0
// is the generator at substation 1, and contingency 1 is the line from there.

#include <sstream>

#include "controller/estimation/state_estimator.hpp"

namespace ras {

class TracePlayer {
 public:
  TracePlayer();

  /// Returns the trace with its indented lines replaced by the estimator's answers.
  std::string play_trace(const std::string& trace);

 private:
  struct Watch {
    std::string kind;
    std::uint32_t index = 0;
    std::string answer;
  };

  void run_until(TimePoint time);
  void execute_command(std::istringstream& line);
  void edit_state(const std::function<void(SnapshotContent&)>& edit);
  void send_sample(PointSample& sample);
  std::string describe_answer(const Watch& watch);
  void write_changes();

  const GridModel model_;
  TelemetryStore telemetry_{model_};
  ReplicatedState state_{model_, make_default_settings(model_), nullptr};
  StateEstimator estimator_{telemetry_, state_};
  TimePoint now_;
  std::vector<PointSample> points_;
  /// By substation.
  std::vector<std::string> links_{"up", "up"};
  std::map<ContingencyId, EventRecord> losses_;
  CommandedShed shed_;
  std::map<FeederId, TripRecord> trips_;
  std::vector<Watch> watches_;
  std::string output_;
};

}  // namespace ras

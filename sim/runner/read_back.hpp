#pragma once

#include "sim/runner/step_player.hpp"

namespace ras::sim {

/// After the scenario: undoes the faults that would keep the controllers from answering, by steps
/// that are marked automatic, and writes episodes.jsonl and tables/ from what they have stored.
void read_back_history(Cluster& cluster, StepPlayer& player);

/// Writes paths.jsonl for the events in detections.jsonl.
void write_paths(Cluster& cluster);

}  // namespace ras::sim

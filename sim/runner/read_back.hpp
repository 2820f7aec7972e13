#pragma once

#include "sim/runner/step_player.hpp"

namespace ras::sim {

/// Skips a last line that is still being written.
std::vector<nlohmann::json> read_records(const std::filesystem::path& directory, const char* name);

/// After the scenario: undoes the faults that would keep the controllers from answering, by steps
/// that are marked automatic, and writes episodes.jsonl and tables/ from what they have stored.
void read_back_history(Cluster& cluster, StepPlayer& player);

/// The lines of paths.jsonl for one of detections.jsonl.
std::vector<nlohmann::json> list_paths(const nlohmann::json& detection, const GridModel& grid,
                                       const AvailabilityHistory& availability);
/// Writes paths.jsonl for the events in detections.jsonl.
void write_paths(const std::filesystem::path& directory, const GridModel& grid,
                 const AvailabilityHistory& availability);

}  // namespace ras::sim

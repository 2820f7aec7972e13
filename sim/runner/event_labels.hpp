#pragma once

#include <filesystem>

namespace ras::sim {

/// Gives each physical loss one event_id in every record of a finished run.
///
/// The equipment numbers an element's trips from 1. The scheme numbers its events itself, and its
/// detectors can differ. An event that first appears within a second of a loss of its element names
/// that loss. No line is added, removed or moved in time.
void unify_event_ids(const std::filesystem::path& directory);

}  // namespace ras::sim

#pragma once

// run.json, which tells the audit the conditions of a run.

#include "sim/runner/load_meter.hpp"

namespace ras::sim {

nlohmann::json describe_run(const Scenario& scenario, const LoadReport& load);
void write_run_description(const std::filesystem::path& directory,
                           const nlohmann::json& description);

}  // namespace ras::sim

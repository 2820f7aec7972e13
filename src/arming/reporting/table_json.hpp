#pragma once

#include <nlohmann/json_fwd.hpp>

#include "arming/reporting/explain.hpp"

namespace ras {

/// The whole table as JSON text; see docs/reference/table-format.md. members is an object with
/// the further members, such as those that name the version.
std::string serialize_table(const ComputedTable& computed, nlohmann::json members);

/// The rule of a table in that form. Throws nlohmann::json::exception if a member is missing, and
/// InputError if the table breaks an invariant.
ArmingTable convert_table_from_json(const nlohmann::json& document);

/// {"feeders": [ids], "load_mw", "is_alarmed", "assurance", "is_secure", "max_loading_percent",
///  "min_frequency_hz", "zones": [{"zone", "load_mw", "feeders": [{"feeder", "load_mw",
///  "constraint"}]}]}
nlohmann::json convert_explanation_to_json(const EntryExplanation& explanation);

void to_json(nlohmann::json& json, const AcFinding& finding);

/// {"overloads", "generator_changes", "advice"}
nlohmann::json convert_advice_to_json(const GridModel& model,
                                      const std::vector<BranchOverload>& overloads,
                                      const std::vector<GeneratorChange>& changes);

/// Without the limit itself.
nlohmann::json convert_import_limit_to_json(const ImportLimit& limit);

}  // namespace ras

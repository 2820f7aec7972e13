#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras::sim {

using RecordHandler = std::function<void(const nlohmann::json&)>;

/// Calls the handler for each record of a kind: a file's name without ".jsonl", "run" for run.json,
/// "tables" for the files in tables/, or "defaults" for the replaced local defaults among them.
using RecordSource = std::function<void(const std::string& kind, const RecordHandler&)>;

// Both throw InputError, naming the file and line, if the file is missing or is not JSON, or if
// the handler fails on a member.

/// Calls the handler for each line of a JSON Lines file.
void read_json_lines(const std::filesystem::path& path, const RecordHandler& handle);
/// Calls the handler for the file's one value.
void read_json_file(const std::filesystem::path& path, const RecordHandler& handle);

inline TimePoint read_time(const nlohmann::json& record, const char* key = "time_us") {
  return TimePoint(Duration(record.at(key).get<std::int64_t>()));
}

/// Throws InputError unless the value is a name such as "substation:17".
NodeId read_node(const nlohmann::json& name);

/// Throws InputError, with the name, unless the value is an integer from 0 to count - 1.
std::uint32_t read_index(const nlohmann::json& value, std::string_view name, std::size_t count);

/// nullopt for a member that is absent or null.
template <typename T>
std::optional<T> read_optional(const nlohmann::json& record, const char* key) {
  const auto member = record.find(key);
  return member == record.end() || member->is_null() ? std::nullopt
                                                     : std::optional(member->get<T>());
}

}  // namespace ras::sim

#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "base/file_descriptor.hpp"

namespace ras::sim {

namespace record_names {
inline constexpr const char* detections = "detections.jsonl";
inline constexpr const char* breakers = "breakers.jsonl";
inline constexpr const char* actuators = "actuators.jsonl";
inline constexpr const char* physics = "physics.jsonl";
inline constexpr const char* frequency = "frequency.jsonl";
}  // namespace record_names

/// A JSON Lines file to which many processes append. Throws std::system_error.
class RecordFile {
 public:
  RecordFile(const std::filesystem::path& directory, const char* name);

  void add_record(const nlohmann::ordered_json& record);
  /// Appends the added records with one write, so that no other process's line splits them.
  void flush_records();

 private:
  std::string path_;
  FileDescriptor descriptor_;
  std::string pending_;
};

}  // namespace ras::sim

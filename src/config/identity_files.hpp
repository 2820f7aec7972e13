#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace ras {

/// The files that state which deployment and which element IDs a data directory belongs to. A start
/// refuses stored data without them, so a node whose directory is deleted while it runs must write
/// them again with its data.
class IdentityFiles {
 public:
  explicit IdentityFiles(const std::filesystem::path& data_directory);

  /// Reads each file that has appeared, and writes each that has disappeared. Ignores a failure,
  /// which the write of the data reports. Only one thread may call it.
  void restore_missing_files();

 private:
  std::map<std::filesystem::path, std::optional<std::string>> contents_;
};

}  // namespace ras

#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/file_descriptor.hpp"

namespace ras {

/// A new, empty directory that is removed with its content on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "ras-test-XXXXXX";
    check_system_call(mkdtemp(name.data()) == nullptr ? -1 : 0, "create " + name);
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace ras

#include "sim/runner/data_directory.hpp"

#include <fstream>
#include <map>
#include <sstream>

#include "sim/runner/output_directory.hpp"

namespace ras::sim {
namespace {

namespace fs = std::filesystem;

constexpr int max_attempt_count = 1000;

using FileContents = std::map<fs::path, std::string>;

/// A file that vanishes meanwhile reads as empty, which the next reading contradicts.
FileContents read_files(const fs::path& directory) {
  FileContents contents;
  std::error_code error;
  for (const auto& entry : fs::recursive_directory_iterator(directory, error)) {
    if (entry.is_regular_file(error)) {
      std::ostringstream content;
      content << std::ifstream(entry.path()).rdbuf();
      contents[entry.path().lexically_relative(directory)] = std::move(content).str();
    }
  }
  return contents;
}

// Two equal readings show a state that existed between them. Pausing the writer instead would be
// a fault that the scenario did not ask for.
FileContents read_consistent_files(const fs::path& directory) {
  FileContents previous = read_files(directory);
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    FileContents current = read_files(directory);
    if (current == previous) {
      return current;
    }
    previous = std::move(current);
  }
  throw std::runtime_error(directory.string() + " changed during every attempt to copy it");
}

}  // namespace

void copy_data_directory(const fs::path& source, const fs::path& destination) {
  const FileContents contents = read_consistent_files(source);
  fs::remove_all(destination);
  fs::create_directories(destination);
  for (const auto& [name, content] : contents) {
    fs::create_directories((destination / name).parent_path());
    write_text_file(destination / name, content);
  }
}

}  // namespace ras::sim

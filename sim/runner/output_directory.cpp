#include "sim/runner/output_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <fstream>

#include "base/errors.hpp"

namespace ras::sim {
namespace {

namespace fs = std::filesystem;

/// Shows that the subdirectories were made by a run, so that they may be removed.
constexpr const char* marker_name = ".ras-sim";

constexpr std::array output_file_names = {
    "acknowledgements.jsonl", "actuators.jsonl", "alarms.jsonl",   "breakers.jsonl",
    "detections.jsonl",       "drops.jsonl",     "episodes.jsonl", "feeders.jsonl",
    "frequency.jsonl",        "log.jsonl",       "paths.jsonl",    "physics.jsonl",
    "reports.jsonl",          "stalls.jsonl",    "steps.jsonl",    "versions.jsonl"};
constexpr std::array other_result_names = {"cluster",     "tables",       "cluster.json",
                                           "grid.json",   "report.html",  "run.json",
                                           "summary.txt", "summary.json", "control.socket"};

}  // namespace

OutputDirectory::OutputDirectory(const fs::path& path) {
  try {
    fs::create_directories(path);
    path_ = fs::canonical(path);
    lock_ = FileDescriptor(
        check_system_call(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open"));
    if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
      throw InputError("the output directory {} is in use by another run", path.string());
    }
    remove_earlier_results();
    write_text_file(path_ / marker_name, "");
    fs::create_directory(get_cluster_path());
    fs::create_directory(get_tables_path());
    for (const char* name : output_file_names) {
      write_text_file(path_ / name, "");
    }
  } catch (const std::system_error& error) {
    throw InputError("cannot use {} as the output directory: {}", path.string(),
                     error.code().message());
  }
}

void OutputDirectory::remove_earlier_results() const {
  const bool has_marker = fs::exists(path_ / marker_name);
  for (const char* name : other_result_names) {
    const fs::path result = path_ / name;
    if (!has_marker && fs::is_directory(result) && !fs::is_empty(result)) {
      throw InputError("{} was not made by ras-sim; choose another output directory",
                       result.string());
    }
    fs::remove_all(result);
  }
}

void write_text_file(const fs::path& path, std::string_view text, Access access) {
  const fs::path temporary = path.string() + ".tmp";
  std::ofstream file(temporary);
  if (file && access == Access::owner_only) {
    fs::permissions(temporary, fs::perms::owner_read | fs::perms::owner_write);
  }
  file << text;
  file.close();
  check_system_call(file ? 0 : -1, "cannot write " + path.string());
  fs::rename(temporary, path);
}

}  // namespace ras::sim

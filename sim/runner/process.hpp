#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ras::sim {

struct ProcessCommand {
  /// The first is the path of the program.
  std::vector<std::string> arguments;
  /// NAME=VALUE entries that precede, and so override, the runner's own environment.
  std::vector<std::string> environment;
  /// Standard error is appended to this file.
  std::filesystem::path error_file;
  /// If set, the only core that the process runs on.
  std::optional<int> core;
};

/// Starts a process in its own process group, so that a terminal's signals reach the runner only.
/// The kernel kills it when the calling THREAD ends, which covers every way that the runner can
/// die. Throws std::system_error.
pid_t spawn_process(const ProcessCommand& command, int output_descriptor);

/// "exited with status 2" or "was killed by signal 6 (Aborted)", from the status of waitpid.
std::string describe_wait_status(int wait_status);

/// Raises the soft limits on descriptors and processes to the hard limits.
void raise_resource_limits();

/// The directory of the running program, in the build tree or in an installation.
std::filesystem::path get_program_directory();
/// Resolves a path relative to that directory. Throws std::runtime_error if it does not exist.
std::filesystem::path find_installed_file(const std::filesystem::path& relative_path);

}  // namespace ras::sim

#include "sim/runner/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/file_descriptor.hpp"
#include "base/scheduling.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t child_stack_size = std::size_t{256} << 10;

#if defined(RAS_THREAD_SANITIZER)
/// ThreadSanitizer treats every clone as a fork, and the child would reset the parent's state. A
/// failed execve is then reported only as the child's exit.
constexpr int clone_flags = SIGCHLD;
#else
constexpr int clone_flags = CLONE_VM | CLONE_VFORK | SIGCHLD;
#endif

struct ChildContext {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int output_descriptor = -1;
  int error_descriptor = -1;
  pid_t parent = 0;
  std::optional<int> core;
  int exec_error = 0;
};

/// Shares the parent's memory until execve, so it makes system calls only.
__attribute__((no_sanitize("address", "thread"))) int execute_child(void* argument) {
  auto& context = *static_cast<ChildContext*>(argument);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != context.parent) {
    return 1;
  }
  setpgid(0, 0);
  // Processes of one program that share a core also share its branch predictor only if their
  // code is at the same addresses; journal/trip-path.md has the gain. A refusal costs only speed.
  personality(ADDR_NO_RANDOMIZE);
  if (context.core) {
    pin_to_core(*context.core);
  }
  dup2(context.output_descriptor, STDOUT_FILENO);
  dup2(context.error_descriptor, STDERR_FILENO);
  // A child that kept one of the runner's sockets or locks would hold it open.
  closefrom(STDERR_FILENO + 1);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execve(context.arguments[0], context.arguments.data(), context.environment.data());
  context.exec_error = errno;
  return 1;
}

std::vector<char*> get_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  return pointers;
}

std::vector<char*> merge_environment(const std::vector<std::string>& overrides) {
  std::vector<char*> entries = get_pointers(overrides);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view prefix(*entry, std::strcspn(*entry, "=") + 1);
    if (std::ranges::none_of(overrides, [&](auto& text) { return text.starts_with(prefix); })) {
      entries.push_back(*entry);
    }
  }
  return entries;
}

}  // namespace

// posix_spawn cannot set the parent-death signal, and fork would copy the runner's page tables
// for each of thousands of processes.
pid_t spawn_process(const ProcessCommand& command, int output_descriptor) {
  const FileDescriptor error_file(check_system_call(
      open(command.error_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
      "cannot open " + command.error_file.string()));
  ChildContext context{get_pointers(command.arguments),
                       merge_environment(command.environment),
                       output_descriptor,
                       error_file.get(),
                       getpid(),
                       command.core};
  context.arguments.push_back(nullptr);
  context.environment.push_back(nullptr);

  thread_local std::vector<char> stack(child_stack_size);
  const std::string description = "cannot start " + command.arguments[0];
  const pid_t pid = check_system_call(
      clone(execute_child, stack.data() + stack.size(), clone_flags, &context), description);
  if (context.exec_error != 0) {
    throw std::system_error(context.exec_error, std::generic_category(), description);
  }
  return pid;
}

std::string describe_wait_status(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    const int signal = WTERMSIG(wait_status);
    return fmt::format("was killed by signal {} ({})", signal, strsignal(signal));
  }
  return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

void raise_resource_limits() {
  for (const auto resource : {RLIMIT_NOFILE, RLIMIT_NPROC}) {
    rlimit limit{};
    check_system_call(getrlimit(resource, &limit), "getrlimit");
    limit.rlim_cur = limit.rlim_max;
    check_system_call(setrlimit(resource, &limit), "setrlimit");
  }
}

std::filesystem::path get_program_directory() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

std::filesystem::path find_installed_file(const std::filesystem::path& relative_path) {
  auto path = (get_program_directory() / relative_path).lexically_normal();
  if (!std::filesystem::exists(path)) {
    throw std::runtime_error(path.string() + " is missing from this build or installation");
  }
  return path;
}

}  // namespace ras::sim

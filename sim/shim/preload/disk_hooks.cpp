// Applies the disk faults to calls that change the data directory, and keeps its undo log.

#include <sys/stat.h>
#include <sys/uio.h>

#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <limits>
#include <optional>
#include <thread>

#include "sim/shim/preload/node_faults.hpp"

namespace {

namespace fs = std::filesystem;
using ras::sim::node_faults;

constexpr std::uint64_t whole_file = std::numeric_limits<std::uint64_t>::max();

/// Set while a hook runs, so that the undo log's own calls go straight to libc.
thread_local bool is_inside_hook = false;

/// Held for each disk operation, so it is also where a scheduled crash happens.
class DiskLock {
 public:
  DiskLock() : lock_(node_faults->disk_mutex) {
    auto& remaining_count = node_faults->state.operations_until_crash;
    if (remaining_count > 0 && remaining_count.fetch_sub(1) == 1) {
      kill(getpid(), SIGKILL);
    }
    is_inside_hook = true;
  }
  ~DiskLock() { is_inside_hook = false; }

 private:
  std::lock_guard<std::mutex> lock_;
};

/// The canonical form of a path in the data directory, and nullopt for any other.
std::optional<fs::path> find_data_path(const char* path) {
  if (node_faults == nullptr || is_inside_hook) {
    return std::nullopt;
  }
  std::error_code error;
  fs::path canonical = fs::weakly_canonical(fs::absolute(path, error), error);
  if (error || !node_faults->undo_log.contains(canonical) ||
      !fs::exists(canonical.parent_path(), error)) {
    return std::nullopt;
  }
  return canonical;
}

std::optional<fs::path> find_data_path(int descriptor) {
  struct stat status {};
  if (node_faults == nullptr || is_inside_hook || fstat(descriptor, &status) != 0 ||
      !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) {
    return std::nullopt;
  }
  std::error_code error;
  fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  return node_faults->undo_log.contains(path) ? std::optional(std::move(path)) : std::nullopt;
}

/// An absent offset is the descriptor's own.
template <typename Call>
ssize_t hook_write(int descriptor, std::optional<off_t> offset, std::size_t size, Call call) {
  if (!find_data_path(descriptor)) {
    return call();
  }
  if (node_faults->state.is_disk_full) {
    errno = ENOSPC;
    return -1;
  }
  const DiskLock lock;
  node_faults->undo_log.record_content(descriptor, offset.value_or(lseek(descriptor, 0, SEEK_CUR)),
                                       size);
  return call();
}

int hook_sync(int descriptor, int (*call)(int)) {
  const auto path = find_data_path(descriptor);
  if (!path) {
    return call(descriptor);
  }
  std::this_thread::sleep_for(std::chrono::microseconds(node_faults->state.sync_delay_us));
  const DiskLock lock;
  const int result = call(descriptor);
  if (result == 0 && fs::is_directory(*path)) {
    node_faults->undo_log.commit_names(*path);
  } else if (result == 0) {
    node_faults->undo_log.commit_content(descriptor);
  }
  return result;
}

int hook_open(const char* path, int flags, mode_t mode) {
  const auto data_path = (flags & (O_CREAT | O_TRUNC)) != 0 ? find_data_path(path) : std::nullopt;
  if (!data_path) {
    return RAS_NEXT(open)(path, flags, mode);
  }
  const DiskLock lock;
  const bool is_new = !fs::exists(*data_path);
  if (is_new) {
    node_faults->undo_log.record_name(*data_path);
  }
  const int descriptor = RAS_NEXT(open)(path, flags & ~O_TRUNC, mode);
  if (descriptor >= 0 && is_new) {
    node_faults->undo_log.commit_content(descriptor);
  } else if (descriptor >= 0 && (flags & O_TRUNC) != 0) {
    node_faults->undo_log.record_content(descriptor, 0, whole_file);
    RAS_NEXT(ftruncate)(descriptor, 0);
  }
  return descriptor;
}

template <typename Call>
int hook_name_change(std::initializer_list<const char*> paths, Call call) {
  for (const char* path : paths) {
    if (const auto data_path = find_data_path(path)) {
      const DiskLock lock;
      node_faults->undo_log.record_name(*data_path);
    }
  }
  return call();
}

}  // namespace

extern "C" {

ssize_t write(int descriptor, const void* data, size_t size) {
  return hook_write(descriptor, std::nullopt, size,
                    [&] { return RAS_NEXT(write)(descriptor, data, size); });
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return hook_write(descriptor, offset, size,
                    [&] { return RAS_NEXT(pwrite)(descriptor, data, size, offset); });
}

ssize_t writev(int descriptor, const iovec* vectors, int count) {
  std::size_t size = 0;
  for (int index = 0; index < count; ++index) {
    size += vectors[index].iov_len;
  }
  return hook_write(descriptor, std::nullopt, size,
                    [&] { return RAS_NEXT(writev)(descriptor, vectors, count); });
}

int ftruncate(int descriptor, off_t size) noexcept {
  if (!find_data_path(descriptor)) {
    return RAS_NEXT(ftruncate)(descriptor, size);
  }
  const DiskLock lock;
  node_faults->undo_log.record_content(descriptor, size, whole_file);
  return RAS_NEXT(ftruncate)(descriptor, size);
}

int fsync(int descriptor) {
  return hook_sync(descriptor, RAS_NEXT(fsync));
}

int fdatasync(int descriptor) {
  return hook_sync(descriptor, RAS_NEXT(fdatasync));
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return hook_open(path, flags, mode);
}

int rename(const char* from, const char* to) noexcept {
  return hook_name_change({from, to}, [&] { return RAS_NEXT(rename)(from, to); });
}

int mkdir(const char* path, mode_t mode) noexcept {
  return hook_name_change({path}, [&] { return RAS_NEXT(mkdir)(path, mode); });
}

int unlink(const char* path) noexcept {
  return hook_name_change({path}, [&] { return RAS_NEXT(unlink)(path); });
}

int remove(const char* path) noexcept {
  return hook_name_change({path}, [&] { return RAS_NEXT(remove)(path); });
}

// SQLite calls these names.
static_assert(sizeof(off_t) == sizeof(off64_t));
[[gnu::alias("open")]] int open64(const char*, int, ...);
[[gnu::alias("pwrite")]] ssize_t pwrite64(int, const void*, size_t, off64_t);
[[gnu::alias("ftruncate")]] int ftruncate64(int, off64_t) noexcept;

}  // extern "C"

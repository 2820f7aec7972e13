#include "sim/shim/undo_log.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <vector>

#include "base/file_descriptor.hpp"
#include "sim/shim/partial_write.hpp"

// The log directory holds content-INODE for each file with unsynced writes, and names-INODE/ for
// each directory with unsynced names. In the latter, +NAME is a hard link to the file that the
// name had at the last sync, and -NAME says that it had none.

namespace ras::sim {
namespace {

namespace fs = std::filesystem;

/// Followed by byte_count bytes: the previous content at offset.
struct RecordHeader {
  std::uint64_t file_size = 0;
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
};

struct stat get_status(int descriptor) {
  struct stat status {};
  check_system_call(fstat(descriptor, &status), "fstat");
  return status;
}

std::uint64_t get_inode(const fs::path& path) {
  struct stat status {};
  check_system_call(stat(path.c_str(), &status), "stat " + path.string());
  return status.st_ino;
}

std::string read_range(int descriptor, std::uint64_t offset, std::uint64_t size) {
  std::string bytes(size, '\0');
  // Closing a second descriptor releases the process's locks on the file, so one is opened only
  // for a file that is write-only.
  FileDescriptor reader;
  if (size > 0 && (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY) {
    const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
    reader = FileDescriptor(check_system_call(open(path.c_str(), O_RDONLY), "open " + path));
    descriptor = reader.get();
  }
  if (size > 0) {
    check_system_call(pread(descriptor, bytes.data(), size, static_cast<off_t>(offset)), "pread");
  }
  return bytes;
}

/// A kill can cut the last record short. Its write never happened, so it is left out.
std::vector<UndoRecord> read_records(const fs::path& path) {
  std::vector<UndoRecord> records;
  std::ifstream log(path, std::ios::binary);
  for (RecordHeader header; log.read(reinterpret_cast<char*>(&header), sizeof header);) {
    std::string bytes(header.byte_count, '\0');
    if (log.read(bytes.data(), std::ssize(bytes))) {
      records.push_back({header.file_size, header.offset, std::move(bytes)});
    }
  }
  return records;
}

}  // namespace

UndoLog::UndoLog(const fs::path& fault_directory, fs::path data_directory)
    : log_directory_(fault_directory / "undo"), data_directory_(std::move(data_directory)) {}

bool UndoLog::contains(const fs::path& path) const {
  return std::mismatch(data_directory_.begin(), data_directory_.end(), path.begin(), path.end())
             .first == data_directory_.end();
}

fs::path UndoLog::get_content_log_path(std::uint64_t inode) const {
  return log_directory_ / ("content-" + std::to_string(inode));
}

fs::path UndoLog::get_name_log_directory(const fs::path& directory) const {
  return log_directory_ / ("names-" + std::to_string(get_inode(directory)));
}

void UndoLog::record_content(int descriptor, std::uint64_t offset, std::uint64_t size) const {
  const struct stat status = get_status(descriptor);
  const auto file_size = static_cast<std::uint64_t>(status.st_size);
  const RecordHeader header{file_size, offset,
                            std::min(size, file_size - std::min(offset, file_size))};
  const std::string record = std::string(reinterpret_cast<const char*>(&header), sizeof header) +
                             read_range(descriptor, offset, header.byte_count);
  std::ofstream log;
  log.exceptions(std::ios::failbit | std::ios::badbit);
  log.open(get_content_log_path(status.st_ino), std::ios::binary | std::ios::app);
  log << record << std::flush;
}

void UndoLog::record_name(const fs::path& path) const {
  const fs::path directory = get_name_log_directory(path.parent_path());
  const fs::path present = directory / ("+" + path.filename().string());
  const fs::path absent = directory / ("-" + path.filename().string());
  if (fs::is_directory(path) || fs::exists(present) || fs::exists(absent)) {
    return;
  }
  fs::create_directory(directory);
  if (fs::exists(path)) {
    fs::create_hard_link(path, present);
  } else {
    const std::ofstream marker(absent);
  }
}

void UndoLog::commit_content(int descriptor) const {
  fs::remove(get_content_log_path(get_status(descriptor).st_ino));
}

void UndoLog::commit_names(const fs::path& directory) const {
  // The rename makes the commit atomic if the process is killed during it.
  const fs::path committed = log_directory_ / "committed";
  fs::remove_all(committed);
  if (const fs::path names = get_name_log_directory(directory); fs::exists(names)) {
    fs::rename(names, committed);
    fs::remove_all(committed);
  }
}

void UndoLog::restore_names(const fs::path& directory) const {
  std::error_code no_log;
  for (const auto& saved : fs::directory_iterator(get_name_log_directory(directory), no_log)) {
    const std::string name = saved.path().filename();
    fs::remove_all(directory / name.substr(1));
    if (name.front() == '+') {
      fs::create_hard_link(saved, directory / name.substr(1));
    }
  }
}

void UndoLog::restore_content(const fs::path& path, std::optional<std::mt19937_64>& random) const {
  const auto records = read_records(get_content_log_path(get_inode(path)));
  if (records.empty()) {
    return;
  }
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()));
  const std::string latest_content = read_range(file.get(), 0, fs::file_size(path));
  const std::string content = random ? make_partial_content(latest_content, records, *random)
                                     : undo_writes(latest_content, records);
  std::ofstream output;
  output.exceptions(std::ios::failbit | std::ios::badbit);
  output.open(path, std::ios::binary);
  output << content << std::flush;
}

void UndoLog::roll_back(std::optional<std::uint64_t> tear_seed) const {
  std::optional<std::mt19937_64> random(tear_seed);
  std::vector<fs::path> directories = {data_directory_};
  while (!directories.empty() && fs::exists(directories.back())) {
    const fs::path directory = directories.back();
    directories.pop_back();
    if (!random || (*random)() % 2 == 0) {
      restore_names(directory);
    }
    // The order is sorted so that the result depends only on the seed.
    for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(directory), {})) {
      if (fs::is_directory(path)) {
        directories.push_back(path);
      } else if (fs::is_regular_file(path)) {
        restore_content(path, random);
      }
    }
  }
  clear();
}

void UndoLog::clear() const {
  fs::remove_all(log_directory_);
  fs::create_directory(log_directory_);
}

}  // namespace ras::sim

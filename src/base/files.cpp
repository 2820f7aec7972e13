#include "base/files.hpp"

#include <fcntl.h>

#include <cstring>
#include <fstream>
#include <iterator>

#include "base/errors.hpp"

namespace ras {

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw InputError("{}: cannot read: {}", path.string(), std::strerror(errno));
  }
  try {
    // Unlike a stream's operators, the iterators pass on the exception of a failed read.
    return {std::istreambuf_iterator<char>(file), {}};
  } catch (const std::ios::failure& error) {
    throw InputError("{}: cannot read: {}", path.string(), error.code().message());
  }
}

FileDescriptor write_file(const std::string& path, ByteView content, mode_t mode) {
  FileDescriptor file(check_system_call(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode), "open " + path));
  while (!content.empty()) {
    content = content.subspan(
        check_system_call(::write(file.get(), content.data(), content.size()), "write " + path));
  }
  return file;
}

void write_file_durably(const std::filesystem::path& path, ByteView content) {
  const std::string temporary_path = path.string() + ".tmp";
  const FileDescriptor file = write_file(temporary_path, content, 0600);
  check_system_call(::fsync(file.get()), "sync " + temporary_path);
  std::filesystem::rename(temporary_path, path);
  sync_path(std::filesystem::absolute(path).parent_path());
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()));
  check_system_call(::fsync(file.get()), "sync " + path.string());
}

void create_directories_durably(const std::filesystem::path& directory) {
  const std::filesystem::path parent = std::filesystem::absolute(directory).parent_path();
  if (!std::filesystem::exists(parent)) {
    create_directories_durably(parent);
  }
  std::filesystem::create_directory(directory);
  // An earlier process may have created the directory and died before this sync.
  sync_path(parent);
}

}  // namespace ras

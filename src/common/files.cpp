#include "common/files.hpp"

#include <fcntl.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "common/errors.hpp"
#include "common/file_descriptor.hpp"

namespace ras {

std::string read_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file || std::filesystem::is_directory(path)) {
    throw InputError("{}: cannot read: {}", path.string(), std::strerror(file ? EISDIR : errno));
  }
  std::ostringstream content;
  content << file.rdbuf();
  return std::move(content).str();
}

void write_file_durably(const std::filesystem::path& path, ByteView content) {
  const std::string temporary_path = path.string() + ".tmp";
  const FileDescriptor file(check_system_call(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
      "open " + temporary_path));
  while (!content.empty()) {
    content = content.subspan(check_system_call(::write(file.get(), content.data(), content.size()),
                                                "write " + temporary_path));
  }
  check_system_call(::fsync(file.get()), "sync " + temporary_path);
  std::filesystem::rename(temporary_path, path);
  const std::string directory_path = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(check_system_call(
      ::open(directory_path.c_str(), O_RDONLY | O_CLOEXEC), "open " + directory_path));
  check_system_call(::fsync(directory.get()), "sync " + directory_path);
}

}  // namespace ras

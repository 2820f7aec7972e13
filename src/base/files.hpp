#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"

namespace ras {

/// Throws InputError, naming the path, if the file cannot be read.
std::string read_file(const std::filesystem::path& path);

/// Creates or truncates the file, writes content, and returns it open and not synced. Throws
/// std::system_error.
FileDescriptor write_file(const std::string& path, ByteView content, mode_t mode);

/// Replaces the file atomically, and returns once the content and the rename are durable.
/// Throws std::system_error, leaving the previous content in place.
void write_file_durably(const std::filesystem::path& path, ByteView content);

/// Makes a file's content, or a directory's names, durable. Throws std::system_error.
void sync_path(const std::filesystem::path& path);

/// Creates the directory and its missing parents, and returns once they are durable. Throws
/// std::system_error.
void create_directories_durably(const std::filesystem::path& directory);

inline ByteView as_byte_view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace ras

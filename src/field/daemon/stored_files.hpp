#pragma once

#include <filesystem>

#include "field/field_actions.hpp"

namespace ras {

/// Returns the file's content, after making it durable. A file that cannot be read counts as
/// empty: the disk must not stop protection.
Bytes read_stored_file(const std::filesystem::path& data_directory, StoredFile file);

/// Atomic, and durable on return. Throws std::system_error.
void write_stored_file(const std::filesystem::path& data_directory, const FileWrite& write);

}  // namespace ras

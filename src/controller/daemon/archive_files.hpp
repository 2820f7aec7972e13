#pragma once

#include <filesystem>

#include "controller/archive_queue.hpp"

namespace ras {

/// Writes one file for each batch, and returns once all are durable. A batch has the same file name
/// on every controller and in every replay. Throws std::system_error.
void write_archive(const std::filesystem::path& directory, const ArchiveRequest& request);

}  // namespace ras

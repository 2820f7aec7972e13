#pragma once

// Damage that SQLite does not report. The layouts are those of sqlite.org/fileformat2.html.

#include <filesystem>

namespace ras {

/// Whether the header's write version or schema format number is unknown, which makes SQLite
/// refuse every write or every statement.
bool has_invalid_header_version(const std::filesystem::path& database_path);

/// Whether a checksum is wrong in a transaction that another one follows. SQLite takes that for a
/// torn write, and ignores the rest of the log. Damage to the last transaction looks like a torn
/// write in every respect, and gives false.
bool has_damaged_transaction(const std::filesystem::path& write_ahead_log_path);

}  // namespace ras

#include "controller/daemon/archive_files.hpp"

#include <fmt/core.h>

#include "admin/accounts/secrets.hpp"
#include "base/files.hpp"
#include "controller/api/archive_format.hpp"

namespace ras {

void write_archive(const std::filesystem::path& directory, const ArchiveRequest& request) {
  create_directories_durably(directory);
  for (const auto& [index, records] : request.batches) {
    const std::string text = api::format_archive(*records, request.history);
    // A restore from backup reuses log indices, so the name has a digest too.
    write_file_durably(
        directory / fmt::format("{:012}-{:.16}.jsonl", index, compute_mac("archive", text)),
        as_byte_view(text));
  }
}

}  // namespace ras

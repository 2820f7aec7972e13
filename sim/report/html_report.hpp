#pragma once

#include <filesystem>

namespace ras::sim {

/// Writes report.html, which needs no other file, into an audited run directory. Returns its path.
std::filesystem::path write_html_report(const std::filesystem::path& directory);

}  // namespace ras::sim

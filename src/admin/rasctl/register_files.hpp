#pragma once

#include "admin/rasctl/command.hpp"
#include "admin/registers/register.hpp"
#include "grid/import/import_flags.hpp"

namespace ras::rasctl {

void add_encoding_option(CLI::App& command, std::string& encoding);

inline bool is_json_grid(const std::filesystem::path& path) {
  return fold_name(path.extension().string()) == ".json";
}

/// Reads a .json grid file or a case, and prints the notes of the import.
ImportedGrid load_case(const std::filesystem::path& path, const CaseOverrides& overrides,
                       const std::string& csv_encoding, bool omits_contingencies = false);

/// Also names, on standard error, the columns that are not the register's.
CsvTable load_register_file(const Register& kind, const std::string& path,
                            const std::string& encoding);

}  // namespace ras::rasctl

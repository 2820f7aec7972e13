#pragma once

#include "rasctl/command.hpp"
#include "registers/register.hpp"

namespace ras::rasctl {

void add_encoding_option(CLI::App& command, std::string& encoding);

/// Reads a .json grid file or a MATPOWER case, and prints the notes of the import.
GridModel load_case(const std::filesystem::path& path, bool omits_contingencies = false);

/// Also names, on standard error, the columns that are not the register's.
CsvTable load_register_file(const Register& kind, const std::string& path,
                            const std::string& encoding);

}  // namespace ras::rasctl

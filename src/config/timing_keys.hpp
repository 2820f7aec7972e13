#pragma once

// The timing settings as keys of a TOML table: in the inventory, scheme.toml and scenarios.

#include "base/toml_file/toml_file.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// An absent key has its default. Throws InputError for invalid settings, and for a key that is
/// neither a setting nor in other_keys.
timing::Settings parse_timing_keys(const TomlValue& table,
                                   std::vector<std::string_view> other_keys = {});
/// The optional table [timing] of a file.
timing::Settings parse_timing_table(const TomlValue& root);
std::string format_timing_table(const timing::Settings& settings);

}  // namespace ras

#pragma once

#include "base/toml_file/toml_file.hpp"
#include "controller/iec104/link_session.hpp"

namespace ras::iec104 {

/// Reads the optional keys k, w, t1_s, t2_s and t3_s. Throws InputError.
LinkParameters read_link_parameters(const TomlValue& root);

}  // namespace ras::iec104

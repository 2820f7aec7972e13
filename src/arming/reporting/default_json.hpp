#pragma once

#include <nlohmann/json_fwd.hpp>

#include "scheme/table/local_default.hpp"

namespace ras {

/// As docs/reference/local-default.md specifies it.
nlohmann::json convert_default_to_json(const LocalDefault& local_default);

}  // namespace ras

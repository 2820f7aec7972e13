#pragma once

#include <fmt/core.h>

#include <cstdio>

#include "base/time_units.hpp"

namespace ras::sim {

/// Prints a line of progress at once. A closed standard output does not end the run.
template <typename... Arguments>
void print_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::puts(fmt::format(format, std::forward<Arguments>(arguments)...).c_str());
  std::fflush(stdout);
}

}  // namespace ras::sim

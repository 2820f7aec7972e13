#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

namespace ras {

/// A file, argument or request that the user must correct. The message names the file, line or
/// field. Programs exit with status 2.
class InputError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit InputError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace ras

/// Aborts with a formatted message if an invariant is broken, in release builds too.
#define RAS_CHECK(condition, ...)                                                            \
  do {                                                                                       \
    if (!(condition)) {                                                                      \
      fmt::print(stderr, "{}:{}: invariant {} broken: {}\n", __FILE__, __LINE__, #condition, \
                 fmt::format(__VA_ARGS__));                                                  \
      std::abort();                                                                          \
    }                                                                                        \
  } while (false)

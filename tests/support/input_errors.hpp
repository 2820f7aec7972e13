#pragma once

#include <gmock/gmock.h>

#include "base/errors.hpp"

namespace ras {

/// Matches a function that throws InputError with this text in its message.
inline auto throws_input_error(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

}  // namespace ras

#pragma once

#include <stdexcept>
#include <string>

namespace ras::rasctl {

enum class ExitStatus : std::uint8_t {
  success,
  /// The request was refused in the present state, or a check found a fault.
  failure,
  invalid_input,
  /// No controller gave an answer, or a write may have taken effect in whole or in part.
  unavailable,
  unauthorized,
};

/// Ends the program with a message and an exit status.
class CommandError : public std::runtime_error {
 public:
  CommandError(ExitStatus status, const std::string& message)
      : std::runtime_error(message), status_(status) {}

  ExitStatus get_status() const { return status_; }

 private:
  ExitStatus status_;
};

}  // namespace ras::rasctl

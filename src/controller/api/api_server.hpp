#pragma once

#include "config/controller_config.hpp"
#include "controller/commands/operator_service.hpp"

namespace ras {

/// Serves the operator API and the console on threads of its own, from construction to
/// destruction. The service must outlive it.
class ApiServer {
 public:
  static constexpr int max_stream_count = 128;

  /// Throws InputError for an invalid users file or certificate, and std::system_error if the
  /// endpoint cannot be bound.
  ApiServer(const ApiConfig& config, OperatorService& service);
  ~ApiServer();

 private:
  class Dispatcher;
  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace ras

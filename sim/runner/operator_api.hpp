#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "admin/client/api_client.hpp"

namespace ras::sim {

/// Sends an operator's requests to whichever controller answers. Any thread may call it.
class OperatorApi {
 public:
  explicit OperatorApi(std::vector<ApiClientOptions> controllers)
      : controllers_(std::move(controllers)) {}

  const std::vector<ApiClientOptions>& get_controllers() const { return controllers_; }
  /// The controllers that are worth asking, in order of preference.
  void set_candidates(std::vector<std::uint32_t> candidates);

  /// Tries each candidate once. Returns the first success or else the last response, and nullopt
  /// if there was none.
  std::optional<ApiResponse> send_request(const std::string& method, const std::string& path,
                                          const std::string& body = {}) const;
  /// The body of a successful GET.
  std::optional<std::string> fetch_body(const std::string& path) const;

 private:
  const std::vector<ApiClientOptions> controllers_;
  mutable std::mutex mutex_;
  std::vector<std::uint32_t> candidates_;
};

}  // namespace ras::sim

#include "sim/runner/operator_api.hpp"

namespace ras::sim {
namespace {

constexpr int conflict_status = 409;

}  // namespace

void OperatorApi::set_candidates(std::vector<std::uint32_t> candidates) {
  const std::lock_guard lock(mutex_);
  candidates_ = std::move(candidates);
}

std::optional<ApiResponse> OperatorApi::send_request(const std::string& method,
                                                     const std::string& path,
                                                     const std::string& body) const {
  std::unique_lock lock(mutex_);
  const std::vector<std::uint32_t> candidates = candidates_;
  lock.unlock();

  std::optional<ApiResponse> response;
  for (const std::uint32_t controller : candidates) {
    try {
      response = ApiClient(controllers_[controller]).send_request(method, path, body);
    } catch (const ApiConnectionError&) {
      continue;
    }
    // A refusal comes from the leader, whichever controller is asked.
    if (response->is_success() || response->status == conflict_status) {
      break;
    }
  }
  return response;
}

std::optional<std::string> OperatorApi::fetch_body(const std::string& path) const {
  auto response = send_request("GET", path);
  return response && response->is_success() ? std::optional(std::move(response->body))
                                            : std::nullopt;
}

}  // namespace ras::sim

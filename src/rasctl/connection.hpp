#pragma once

#include <optional>
#include <vector>

#include "api_client/api_client.hpp"
#include "grid/grid_model.hpp"
#include "rasctl/exit_status.hpp"

namespace ras::rasctl {

using Json = nlohmann::json;

/// The global options. The others override the profile.
struct GlobalOptions {
  std::string profile;
  std::vector<std::string> urls;
  std::string ca_file;
  std::string token_file;
  /// Index into the URLs: use this controller only.
  std::optional<std::size_t> controller;
  bool is_json = false;
};

/// Sends each request to the first controller that can answer it. Paths omit "/api/v1". Every
/// function throws CommandError unless the response is a success.
class Connection {
 public:
  explicit Connection(const GlobalOptions& options);

  std::string fetch_text(const std::string& path);
  Json fetch_json(const std::string& path) { return Json::parse(fetch_text(path)); }
  /// The status of a controller that has caught up, if there is one.
  Json fetch_status();
  /// Returns nullopt for a resource that does not exist.
  std::optional<Json> find_json(const std::string& path);
  /// Follows the pages of a list until it has count items. path has no limit or cursor.
  Json fetch_items(const std::string& path, std::size_t count);
  /// Every attempt has the same idempotency key, so a failover cannot repeat the command.
  Json send_json(const std::string& method, const std::string& path, const Json& body);

  /// Fetched once.
  const GridModel& get_grid();
  std::vector<ApiClient>& get_clients() { return clients_; }

  [[noreturn]] static void throw_response_error(const ApiResponse& response);

 private:
  ApiResponse send_with_failover(const std::string& method, const std::string& path,
                                 const std::string& body);

  std::vector<ApiClient> clients_;
  std::size_t preferred_client_ = 0;
  std::optional<GridModel> grid_;
};

}  // namespace ras::rasctl

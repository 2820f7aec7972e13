#pragma once

#include <optional>
#include <vector>

#include "admin/client/api_client.hpp"
#include "admin/rasctl/exit_status.hpp"
#include "grid/grid_model.hpp"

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

/// Sends each request to the first controller that can answer it, and accepts a stale answer only
/// if no controller has a current one. Paths omit "/api/v1". Every function throws CommandError
/// unless the response is a success.
class Connection {
 public:
  explicit Connection(const GlobalOptions& options);

  std::string fetch_text(const std::string& path);
  Json fetch_json(const std::string& path) { return Json::parse(fetch_text(path)); }
  /// One for each URL; null for a controller that does not answer.
  std::vector<Json> fetch_from_every_controller(const std::string& path);
  /// Returns nullopt for a resource that does not exist.
  std::optional<Json> find_json(const std::string& path);
  /// Follows the pages of a list until it has count items. path has no limit or cursor.
  Json fetch_items(const std::string& path, std::size_t count);
  /// Every attempt has the same idempotency key, so a failover cannot repeat the command.
  Json send_json(const std::string& method, const std::string& path, const Json& body);

  /// For a command that acts on what it reads: without a quorum, a read fails.
  void require_current_reads() { allows_stale_ = is_stale_ = false; }
  std::size_t get_committed_count() const { return committed_count_; }

  /// Fetched once.
  const GridModel& get_grid();
  std::vector<ApiClient>& get_clients() { return clients_; }
  /// The client of a controller that answers, and has a quorum if any has.
  ApiClient& choose_client();
  /// Makes the next request start at the next controller.
  void skip_client() { preferred_client_ = (preferred_client_ + 1) % clients_.size(); }

  [[noreturn]] static void throw_response_error(const ApiResponse& response);

 private:
  ApiResponse send_with_failover(const std::string& method, const std::string& path,
                                 const std::string& body);
  /// Without a quorum it reads stale data and prints a warning, unless the output is for a program.
  ApiResponse send_read(const std::string& path);

  bool allows_stale_;
  bool is_stale_ = false;
  bool has_warned_ = false;
  std::size_t committed_count_ = 0;
  std::vector<ApiClient> clients_;
  std::size_t preferred_client_ = 0;
  std::optional<GridModel> grid_;
};

}  // namespace ras::rasctl

#pragma once

// Authentication of API requests.
//
// A session cookie is "USER:EXPIRY:NONCE:MAC". Its MAC covers the user's password hash, under a
// key that all controllers share. So a session survives the loss of a controller, and a new
// password ends it everywhere. A browser sends the cookie to one host name only, so the console
// carries its session to another with a ticket: "USER:EXPIRY:NONCE:TICKET_EXPIRY:MAC".

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "admin/accounts/users_file.hpp"
#include "base/log.hpp"
#include "base/realtime_sync.hpp"
#include "base/time.hpp"
#include "controller/state/account_list.hpp"

namespace ras::api {

struct Credentials {
  std::string bearer_token;
  std::string session_cookie;
};

struct Principal {
  std::string user;
  UserRole role = UserRole::viewer;
  /// What a write must present with the session cookie. Empty for a bearer token.
  std::string csrf_token;
  /// For EndedSessions. Empty for a bearer token.
  std::string session_id;
  Credential credential;
};

/// Thread-safe. Each function throws HttpError when it refuses.
class AccessControl {
 public:
  /// A client address may fail this many logins within login_window.
  static constexpr std::uint32_t max_login_failure_count = 10;
  /// Logins that wait for a password check must not occupy every connection.
  static constexpr std::uint32_t max_waiting_login_count = 128;

  /// Throws InputError if the file is invalid.
  explicit AccessControl(std::filesystem::path users_path);

  Principal authenticate(const Credentials& credentials, TimePoint now);
  /// Returns a session cookie.
  std::string log_in(const std::string& user, const std::string& password,
                     const std::string& client_address, TimePoint now);
  /// session_cookie must have been authenticated.
  std::string issue_ticket(const std::string& session_cookie, TimePoint now);
  /// Returns the cookie that the ticket was issued for.
  std::string redeem_ticket(const std::string& ticket, TimePoint now);
  /// Revokes an authenticated session on this controller.
  void log_out(const std::string& session_cookie, TimePoint now);

 private:
  struct LoginFailures {
    std::uint32_t count = 0;
    TimePoint expires_at{};
  };

  /// Parses the file if its content has changed. An invalid one leaves the previous users.
  std::shared_ptr<const UsersFile> get_users();
  Principal authenticate_session(const UsersFile& users, const std::string& cookie, TimePoint now);

  const std::filesystem::path users_path_;
  /// Real-time stream threads take it too.
  InheritingMutex mutex_;
  /// The content that users_ was parsed from; absent if that is not known.
  std::optional<std::string> users_text_;
  std::string logged_error_;
  std::shared_ptr<const UsersFile> users_;
  /// Both maps grow by at most one entry for each password check, and entries expire.
  std::map<std::string, TimePoint> revoked_sessions_;
  /// Held during a password check, which bounds their CPU and memory use.
  std::mutex login_mutex_;
  std::atomic<std::uint32_t> waiting_login_count_ = 0;
  std::map<std::string, LoginFailures> login_failures_;
  Log log_{"api", STDERR_FILENO};
};

}  // namespace ras::api

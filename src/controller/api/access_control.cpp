#include "controller/api/access_control.hpp"

#include "admin/accounts/secrets.hpp"
#include "base/files.hpp"
#include "controller/api/api_parameters.hpp"
#include "controller/api/request.hpp"

namespace ras::api {
namespace {

/// claims is "USER:EXPIRY:NONCE".
std::string make_cookie(const UsersFile& users, const User& user, const std::string& claims) {
  return claims + ":" +
         compute_mac(users.session_key, fmt::format("session {} {}", claims, user.password_hash));
}

Credential make_credential(const UsersFile& users, const User& user) {
  return {users.revision, compute_credential_digest(user), static_cast<std::uint8_t>(user.role),
          compute_file_id(users)};
}

std::string remove_last_field(const std::string& text) {
  return text.substr(0, text.rfind(':'));
}

std::string make_ticket(const UsersFile& users, const std::string& cookie,
                        const std::string& expiry) {
  return fmt::format("{}:{}:{}", remove_last_field(cookie), expiry,
                     compute_mac(users.session_key, fmt::format("ticket {} {}", expiry, cookie)));
}

}  // namespace

AccessControl::AccessControl(std::filesystem::path users_path)
    : users_path_(std::move(users_path)),
      users_(std::make_shared<UsersFile>(load_users_file(users_path_))) {}

std::shared_ptr<const UsersFile> AccessControl::get_users() {
  const std::scoped_lock lock(mutex_);
  try {
    if (const std::string text = read_file(users_path_); text != users_text_) {
      users_ = std::make_shared<UsersFile>(load_users_file(users_path_));
      users_text_.reset();
      // The file may have been replaced between the reads.
      if (read_file(users_path_) == text) {
        users_text_ = text;
      }
    }
    logged_error_.clear();
  } catch (const std::runtime_error& error) {
    if (std::exchange(logged_error_, error.what()) != error.what()) {
      log_.write("users_not_loaded", {{"error", logged_error_}});
    }
  }
  return users_;
}

Principal AccessControl::authenticate(const Credentials& credentials, TimePoint now) {
  const auto users = get_users();
  if (!credentials.bearer_token.empty()) {
    const std::string token_hash = hash_token(credentials.bearer_token);
    for (const User& user : users->users) {
      if (equals_in_constant_time(user.token_hash, token_hash)) {
        return {user.name, user.role, {}, {}, make_credential(*users, user)};
      }
    }
    throw HttpError(http_status::unauthorized, "the bearer token is not valid");
  }
  if (credentials.session_cookie.empty()) {
    throw HttpError(http_status::unauthorized, "a bearer token or a session is required");
  }
  return authenticate_session(*users, credentials.session_cookie, now);
}

Principal AccessControl::authenticate_session(const UsersFile& users, const std::string& cookie,
                                              TimePoint now) {
  const User* const user = users.find_user(cookie.substr(0, cookie.find(':')));
  const std::string claims = remove_last_field(cookie);
  if (user == nullptr || !equals_in_constant_time(cookie, make_cookie(users, *user, claims))) {
    throw HttpError(http_status::unauthorized, "the session is not valid");
  }
  const TimePoint expires_at(Duration(std::stoll(claims.substr(user->name.size() + 1))));
  const std::scoped_lock lock(mutex_);
  if (now >= expires_at || revoked_sessions_.contains(cookie)) {
    throw HttpError(http_status::unauthorized, "the session has ended");
  }
  return {user->name, user->role, compute_mac(users.session_key, "csrf " + claims),
          fmt::format("{:020}{}", expires_at.time_since_epoch().count(),
                      claims.substr(claims.rfind(':'))),
          make_credential(users, *user)};
}

std::string AccessControl::log_in(const std::string& user, const std::string& password,
                                  const std::string& client_address, TimePoint now) {
  if (++waiting_login_count_ > max_waiting_login_count) {
    --waiting_login_count_;
    throw HttpError(http_status::too_many_requests, "{} logins are waiting, which is the limit",
                    max_waiting_login_count);
  }
  const std::scoped_lock lock(login_mutex_);
  --waiting_login_count_;
  const auto users = get_users();
  std::erase_if(login_failures_, [&](const auto& entry) { return entry.second.expires_at <= now; });
  LoginFailures& failures =
      login_failures_
          .try_emplace(client_address, LoginFailures{0, now + ApiParameters::login_window})
          .first->second;
  if (failures.count >= max_login_failure_count) {
    throw HttpError(http_status::too_many_requests, "too many failed logins; retry in {} s",
                    (failures.expires_at - now) / 1s + 1);
  }
  const User* const account = users->find_user(user);
  if (account == nullptr) {
    // Takes as long as a check, so that the response time does not reveal which names exist.
    hash_password(password);
  }
  if (account == nullptr || !verify_password(account->password_hash, password)) {
    ++failures.count;
    throw HttpError(http_status::unauthorized, "the user name or the password is wrong");
  }
  return make_cookie(
      *users, *account,
      fmt::format("{}:{}:{}", user, (now + ApiParameters::session_life).time_since_epoch().count(),
                  generate_secret(16)));
}

std::string AccessControl::issue_ticket(const std::string& session_cookie, TimePoint now) {
  return make_ticket(*get_users(), session_cookie,
                     std::to_string((now + ApiParameters::ticket_life).time_since_epoch().count()));
}

std::string AccessControl::redeem_ticket(const std::string& ticket, TimePoint now) {
  const auto users = get_users();
  const std::string content = remove_last_field(ticket);
  const std::string expiry = content.substr(content.rfind(':') + 1);
  if (const User* const user = users->find_user(ticket.substr(0, ticket.find(':')))) {
    std::string cookie = make_cookie(*users, *user, remove_last_field(content));
    if (equals_in_constant_time(ticket, make_ticket(*users, cookie, expiry)) &&
        now < TimePoint(Duration(std::stoll(expiry)))) {
      return cookie;
    }
  }
  throw HttpError(http_status::unauthorized, "the failover ticket is not valid, or has expired");
}

void AccessControl::log_out(const std::string& session_cookie, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(revoked_sessions_, [&](const auto& entry) { return entry.second <= now; });
  revoked_sessions_.emplace(session_cookie, now + ApiParameters::session_life);
}

}  // namespace ras::api

#include "controller/api/api_server.hpp"

#include <fmt/format.h>

#include "admin/accounts/secrets.hpp"
#include "base/scheduling.hpp"
#include "controller/api/api_parameters.hpp"
#include "controller/api/event_stream.hpp"
#include "controller/api/http_request.hpp"
#include "controller/api/read_consistency.hpp"
#include "controller/api/static_content.hpp"

namespace ras {

using namespace api;

class ApiServer::Dispatcher {
 public:
  Dispatcher(const ApiConfig& config, OperatorService& service)
      : first_context_{service, service.get_view()->history->models.front(), config.endpoints},
        access_(config.users_path),
        server_(config, make_security_headers(config.endpoints),
                make_handler(&Dispatcher::check_large_request),
                make_handler(&Dispatcher::handle_request)) {}

 private:
  /// For any body but a grid model.
  static constexpr std::size_t max_command_size = 1 << 20;
  static constexpr int max_waiting_read_count = 32;

  /// Whether the read tells an operator that a command is needed, or is part of giving one.
  static bool is_essential_read(const Route& route) {
    return route.path == "/status" || route.path == "/alarms" || route.path == "/grid" ||
           route.path == "/relief-proposal" || route.path.starts_with("/commands/");
  }

  void admit_read(const Route& route, httplib::Response& response) {
    if (is_essential_read(route)) {
      read_quota_.acquire_core();
    } else if (!read_quota_.try_acquire_core(ApiParameters::max_read_wait,
                                             max_waiting_read_count)) {
      response.set_header("Retry-After", "1");
      throw HttpError(http_status::unavailable,
                      "over {} reads are waiting; retry later, or use another controller",
                      max_waiting_read_count);
    }
  }

  /// Turns the method's exceptions into error responses.
  httplib::Server::Handler make_handler(void (Dispatcher::*method)(const httplib::Request&,
                                                                   httplib::Response&)) {
    return [this, method](const httplib::Request& http, httplib::Response& response) {
      try {
        (this->*method)(http, response);
      } catch (const HttpError& error) {
        set_error(response, error.get_status(), error.what());
      } catch (const InputError& error) {
        set_error(response, http_status::bad_request, error.what());
      } catch (const std::exception& error) {
        set_error(response, http_status::internal_error, error.what());
      }
      if (response.status == http_status::unauthorized) {
        response.set_header("WWW-Authenticate", "Bearer");
      }
    };
  }

  Principal authenticate(const Credentials& credentials) {
    const auto view = first_context_.service.get_view();
    return apply_revocations(access_.authenticate(credentials, view->status.time), *view);
  }

  static Principal apply_revocations(Principal principal, const ControllerView& view) {
    if (view.history->ended_sessions->contains(principal.session_id, principal.user)) {
      throw HttpError(http_status::unauthorized, "the session has ended");
    }
    const auto role = view.accounts->find_role(principal.credential);
    if (!role) {
      throw HttpError(http_status::unauthorized, "a newer users.toml has revoked the credential");
    }
    if (!view.status.has_account_lease && principal.user != recovery_user_name) {
      throw HttpError(http_status::unavailable,
                      "controller {} has not heard a majority for {} s, and may have missed a "
                      "revocation; use another controller, or the user {}",
                      view.status.controller, account_lease_life / 1s, recovery_user_name);
    }
    principal.role = static_cast<UserRole>(*role);
    return principal;
  }

  void check_large_request(const httplib::Request& http, httplib::Response& /*response*/) {
    if (http.path.ends_with("/session")) {
      throw HttpError(http_status::content_too_large, "the body of a login exceeds {} bytes",
                      HttpsServer::max_unchecked_body_size);
    }
    const Principal principal = authenticate(get_credentials(http));
    const bool may_send_model = principal.role >= UserRole::operator_role &&
                                http.path.starts_with(std::string(api_prefix) + "/model");
    if (!may_send_model &&
        http.get_header_value<std::uint64_t>("Content-Length") > max_command_size) {
      throw HttpError(http_status::content_too_large, "the request body exceeds {} bytes",
                      max_command_size);
    }
  }

  void handle_request(const httplib::Request& http, httplib::Response& response) {
    if (const auto file = find_static_file(http.path); file && is_read(http)) {
      read_quota_.acquire_core();
      set_reply(response, *file);
    } else if (!http.path.starts_with(api_prefix)) {
      throw HttpError(http_status::not_found, "{} does not exist", http.path);
    } else {
      dispatch_api_request(http, http.path.substr(api_prefix.size()), response);
    }
  }

  void dispatch_api_request(const httplib::Request& http, const std::string& path,
                            httplib::Response& response) {
    if (path == "/session" && http.method == "POST") {
      return set_reply(response, log_in(http));
    }
    const Credentials credentials = get_credentials(http);
    const Principal principal = authenticate(credentials);
    if (!is_read(http) && !principal.csrf_token.empty() &&
        !equals_in_constant_time(principal.csrf_token, http.get_header_value("X-CSRF-Token"))) {
      throw HttpError(http_status::forbidden, "X-CSRF-Token must be the session's csrf_token");
    }
    if (path == "/session" && is_read(http)) {
      set_reply(response, convert_session(credentials));
    } else if (path == "/session" && http.method == "DELETE") {
      set_reply(response, log_out(principal, credentials));
    } else if (path == "/stream" && is_read(http)) {
      start_stream(http, credentials, response);
    } else {
      call_route(http, path, principal, response);
    }
  }

  void call_route(const httplib::Request& http, const std::string& path, const Principal& principal,
                  httplib::Response& response) {
    const RouteMatch match = match_route(is_read(http) ? "GET" : http.method, path);
    if (principal.role < match.route.role) {
      throw HttpError(http_status::forbidden, "this needs the role {}, but {} has the role {}",
                      to_string(match.route.role), principal.user, to_string(principal.role));
    }
    if (!is_read(http)) {
      // A grid model can take seconds to parse, which no manual shed or read must wait for.
      (match.route.path.starts_with("/model") ? model_quota_ : command_quota_).acquire_core();
    }
    Json body = get_body(http);
    std::vector<std::string_view> query_names = match.route.query_names;
    query_names.emplace_back(allow_stale_parameter);
    Request request{principal.user, match.parameter, get_query(http, query_names), std::move(body),
                    http.get_header_value("Idempotency-Key")};
    request.view = read_view(first_context_, match.route, request.query);
    request.session_id = principal.session_id;
    request.credential = apply_revocations(principal, *request.view).credential;
    request.credential.role = static_cast<std::uint8_t>(match.route.role);
    // Before the handler runs, because its 404 is stale too.
    if (is_read(http) && !request.view->status.is_current()) {
      response.set_header(stale_header, "true");
    }
    if (is_read(http)) {
      admit_read(match.route, response);
    }
    set_reply(response,
              match.route.handle(*get_context(request.view->history->models.back()), request));
  }

  std::shared_ptr<Context> get_context(const ModelPointer& model) {
    const std::scoped_lock lock(context_mutex_);
    if (!context_ || context_->model != model) {
      context_ = std::make_shared<Context>(first_context_.service, model, first_context_.endpoints);
    }
    return context_;
  }

  Json convert_session(const Credentials& credentials) {
    const Principal principal = authenticate(credentials);
    return {
        {"user", principal.user},
        {"role", to_string(principal.role)},
        {"csrf_token", principal.csrf_token},
        {"failover_ticket", principal.csrf_token.empty()
                                ? ""
                                : access_.issue_ticket(credentials.session_cookie, get_time())}};
  }

  std::string open_session(const httplib::Request& http) {
    const Request request{.body = get_body(http)};
    request.check_members({"user", "password", "failover_ticket"});
    if (request.has_member("failover_ticket")) {
      return access_.redeem_ticket(request.get_text_member("failover_ticket"), get_time());
    }
    // Password checks run one at a time.
    const BlockingSection blocking;
    return access_.log_in(request.get_text_member("user"), request.get_text_member("password"),
                          http.remote_addr, get_time());
  }

  Reply log_in(const httplib::Request& http) {
    const std::string cookie = open_session(http);
    Reply reply(convert_session({{}, cookie}));
    reply.headers["Set-Cookie"] = format_session_cookie(cookie, ApiParameters::session_life);
    return reply;
  }

  Reply log_out(const Principal& principal, const Credentials& credentials) {
    Reply reply(Json::object());
    if (!principal.session_id.empty()) {
      access_.log_out(credentials.session_cookie, get_time());
      const BlockingSection blocking;
      const CommandResult result = first_context_.service.execute_request(
          {principal.session_id, {principal.user}, EndSession{principal.session_id}});
      if (result.status != CommandStatus::committed) {
        reply.status = http_status::accepted;
      }
    }
    reply.headers["Set-Cookie"] = format_session_cookie("", 0s);
    return reply;
  }

  void start_stream(const httplib::Request& http, const Credentials& credentials,
                    httplib::Response& response) {
    // The query parameter is for a new EventSource, which cannot set the header.
    auto query = get_query(http, {"last_event_id"});
    const auto stream = std::make_shared<EventStream>(
        first_context_, http.has_header("Last-Event-ID") ? http.get_header_value("Last-Event-ID")
                                                         : query["last_event_id"]);
    if (++stream_count_ > max_stream_count) {
      --stream_count_;
      throw HttpError(http_status::unavailable, "{} streams are open, which is the limit",
                      max_stream_count);
    }
    const auto send_events = [this, stream, credentials](std::size_t offset,
                                                         httplib::DataSink& sink) {
      if (offset == 0) {
        CpuQuota::release_core();
        request_realtime_priority(report_stream_priority);
      }
      try {
        const std::string text = stream->read_text(ApiParameters::stream_poll_period);
        if (!text.empty() && !sink.write(text.data(), text.size())) {
          return false;
        }
        // Ends the stream of a user who is removed or logs out.
        authenticate(credentials);
        return true;
      } catch (const std::exception&) {
        return false;
      }
    };
    response.set_chunked_content_provider("text/event-stream", send_events,
                                          [this](bool) { --stream_count_; });
  }

  TimePoint get_time() const { return first_context_.service.get_view()->status.time; }

  /// For what does not depend on the model.
  Context first_context_;
  std::mutex context_mutex_;
  std::shared_ptr<Context> context_;
  AccessControl access_;
  std::atomic<int> stream_count_ = 0;
  CpuQuota read_quota_{std::max<unsigned>(1, count_usable_cores() / 4)};
  CpuQuota command_quota_{1};
  CpuQuota model_quota_{1};
  /// Last, so that its threads end before the other members do.
  HttpsServer server_;
};

ApiServer::ApiServer(const ApiConfig& config, OperatorService& service)
    : dispatcher_(std::make_unique<Dispatcher>(config, service)) {}

ApiServer::~ApiServer() = default;

}  // namespace ras

#include "api/api_server.hpp"

#include <fmt/format.h>

#include "accounts/secrets.hpp"
#include "api/event_stream.hpp"
#include "api/http_request.hpp"
#include "api/static_content.hpp"
#include "transport/scheduling.hpp"

namespace ras {

using namespace api;

class ApiServer::Dispatcher {
 public:
  Dispatcher(const ApiConfig& config, OperatorService& service)
      : context_{service, service.get_grid_model(), config.endpoints},
        access_(config.users_path),
        server_(config, make_security_headers(config.endpoints),
                std::bind_front(&Dispatcher::handle_request, this)) {}

 private:
  /// How often a stream's thread checks whether the server is stopping.
  static constexpr Duration stream_poll_period = 200ms;

  void handle_request(const httplib::Request& http, httplib::Response& response) {
    try {
      if (const auto file = find_static_file(http.path); file && is_read(http)) {
        set_reply(response, *file);
      } else if (!http.path.starts_with(api_prefix)) {
        throw HttpError(http_status::not_found, "{} does not exist", http.path);
      } else {
        dispatch_api_request(http, http.path.substr(api_prefix.size()), response);
      }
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
  }

  void dispatch_api_request(const httplib::Request& http, const std::string& path,
                            httplib::Response& response) {
    if (path == "/session" && http.method == "POST") {
      return set_reply(response, log_in(http));
    }
    const Credentials credentials = get_credentials(http);
    const Principal principal = access_.authenticate(credentials, get_time());
    if (!is_read(http) && !principal.csrf_token.empty() &&
        !equals_in_constant_time(principal.csrf_token, http.get_header_value("X-CSRF-Token"))) {
      throw HttpError(http_status::forbidden, "X-CSRF-Token must be the session's csrf_token");
    }
    if (path == "/session" && is_read(http)) {
      set_reply(response, convert_principal(principal));
    } else if (path == "/session" && http.method == "DELETE") {
      set_reply(response, log_out(principal, credentials));
    } else if (path == "/stream" && is_read(http)) {
      start_stream(http, credentials, response);
    } else {
      set_reply(response, call_route(http, path, principal));
    }
  }

  Reply call_route(const httplib::Request& http, const std::string& path,
                   const Principal& principal) {
    const RouteMatch match = match_route(is_read(http) ? "GET" : http.method, path);
    if (principal.role < match.route.role) {
      throw HttpError(http_status::forbidden, "this needs the role {}, but {} has the role {}",
                      to_string(match.route.role), principal.user, to_string(principal.role));
    }
    Json body = get_body(http);
    const Request request{principal.user,
                          match.parameter,
                          get_query(http, match.route.query_names),
                          std::move(body),
                          http.get_header_value("Idempotency-Key"),
                          context_.service.get_view()};
    return match.route.handle(context_, request);
  }

  static Json convert_principal(const Principal& principal) {
    return {{"user", principal.user},
            {"role", to_string(principal.role)},
            {"csrf_token", principal.csrf_token}};
  }

  Reply log_in(const httplib::Request& http) {
    const Request request{.body = get_body(http)};
    request.check_members({"user", "password"});
    const std::string user = request.get_text_member("user");
    const std::string cookie =
        access_.log_in(user, request.get_text_member("password"), http.remote_addr, get_time());
    Reply reply(convert_principal(access_.authenticate({{}, cookie}, get_time())));
    reply.headers["Set-Cookie"] = format_session_cookie(cookie, AccessControl::session_life);
    return reply;
  }

  Reply log_out(const Principal& principal, const Credentials& credentials) {
    if (!principal.csrf_token.empty()) {
      access_.log_out(credentials.session_cookie, get_time());
    }
    Reply reply(Json::object());
    reply.headers["Set-Cookie"] = format_session_cookie("", 0s);
    return reply;
  }

  void start_stream(const httplib::Request& http, const Credentials& credentials,
                    httplib::Response& response) {
    // The query parameter is for a new EventSource, which cannot set the header.
    auto query = get_query(http, {"last_event_id"});
    const auto stream = std::make_shared<EventStream>(
        context_, http.has_header("Last-Event-ID") ? http.get_header_value("Last-Event-ID")
                                                   : query["last_event_id"]);
    if (++stream_count_ > max_stream_count) {
      --stream_count_;
      throw HttpError(http_status::unavailable, "{} streams are open, which is the limit",
                      max_stream_count);
    }
    const auto send_events = [this, stream, credentials](std::size_t offset,
                                                         httplib::DataSink& sink) {
      // The thread serves nothing after its stream.
      if (offset == 0) {
        request_realtime_priority(report_stream_priority);
      }
      try {
        const std::string text = stream->read_text(stream_poll_period);
        if (!text.empty() && !sink.write(text.data(), text.size())) {
          return false;
        }
        // Ends the stream of a user who is removed or logs out.
        access_.authenticate(credentials, get_time());
        return true;
      } catch (const std::exception&) {
        return false;
      }
    };
    response.set_chunked_content_provider("text/event-stream", send_events,
                                          [this](bool) { --stream_count_; });
  }

  TimePoint get_time() const { return context_.service.get_view()->status.time; }

  Context context_;
  AccessControl access_;
  std::atomic<int> stream_count_ = 0;
  /// Last, so that its threads end before the other members do.
  HttpsServer server_;
};

ApiServer::ApiServer(const ApiConfig& config, OperatorService& service)
    : dispatcher_(std::make_unique<Dispatcher>(config, service)) {}

ApiServer::~ApiServer() = default;

}  // namespace ras

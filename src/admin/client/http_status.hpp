#pragma once

namespace ras::http_status {
inline constexpr int ok = 200;
inline constexpr int accepted = 202;
inline constexpr int bad_request = 400;
inline constexpr int unauthorized = 401;
inline constexpr int forbidden = 403;
inline constexpr int not_found = 404;
inline constexpr int method_not_allowed = 405;
inline constexpr int conflict = 409;
inline constexpr int content_too_large = 413;
inline constexpr int unsupported_media_type = 415;
inline constexpr int too_many_requests = 429;
inline constexpr int internal_error = 500;
inline constexpr int bad_gateway = 502;
inline constexpr int unavailable = 503;
}  // namespace ras::http_status

#include "controller/api/pagination.hpp"

namespace ras::api {
namespace {

constexpr std::uint64_t default_limit = 50;
constexpr std::uint64_t max_limit = 1000;

}  // namespace

PageRequest::PageRequest(const Request& request)
    : limit(request.find_query_integer("limit", 1, max_limit).value_or(default_limit)) {
  const auto parameter = request.query.find("cursor");
  if (parameter == request.query.end()) {
    return;
  }
  const std::string& text = parameter->second;
  const auto separator = text.find('-');
  if (separator == std::string::npos) {
    throw InputError("cursor must be the next_cursor of the previous page");
  }
  cursor = {parse_integer(text.substr(0, separator), "cursor", 0, UINT64_MAX),
            parse_integer(text.substr(separator + 1), "cursor", 0, UINT64_MAX)};
}

std::string format_cursor(const SortKey& key) {
  return fmt::format("{}-{}", key.order, key.identity);
}

}  // namespace ras::api

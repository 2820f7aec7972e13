#include "controller/api/static_content.hpp"

#include "controller/api/embedded_files.hpp"

namespace ras::api {

std::optional<Reply> find_static_file(std::string_view path) {
  static const std::map<std::string_view, std::string> content_types = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".md", "text/plain; charset=utf-8"},
      {".svg", "image/svg+xml"},
      {".png", "image/png"},
      {".yaml", "application/yaml"}};
  const auto files = get_embedded_files();
  const auto file =
      std::ranges::find(files, path == "/" ? "/index.html" : path, &EmbeddedFile::path);
  if (file == files.end()) {
    return std::nullopt;
  }
  return Reply(content_types.at(file->path.substr(file->path.rfind('.'))),
               std::string(file->content));
}

httplib::Headers make_security_headers(const std::vector<ApiEndpoint>& endpoints) {
  std::string policy =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; "
      "form-action 'none'; frame-ancestors 'none'; connect-src 'self'";
  for (const ApiEndpoint& endpoint : endpoints) {
    policy.append(" ").append(endpoint.get_url());
  }
  return {{"Content-Security-Policy", policy},
          {"X-Content-Type-Options", "nosniff"},
          {"Referrer-Policy", "no-referrer"},
          {"Cache-Control", "no-store"}};
}

}  // namespace ras::api

#pragma once

#include <span>
#include <string_view>

namespace ras::api {

struct EmbeddedFile {
  /// The URL path.
  std::string_view path;
  std::string_view content;
};

/// The console and the OpenAPI document; cmake/embed_files.cmake generates the definition.
std::span<const EmbeddedFile> get_embedded_files();

}  // namespace ras::api

#pragma once

// The Unix datagram socket in the output directory through which `ras-sim step` reaches
// `ras-sim up`. Only the user who owns it can send to it.

#include <filesystem>
#include <functional>

#include "base/file_descriptor.hpp"

namespace ras::sim {

class ControlSocket {
 public:
  explicit ControlSocket(const std::filesystem::path& directory);

  int get_descriptor() const { return socket_.get(); }
  /// Answers one request, if there is one.
  void serve_request(const std::function<std::string(const std::string&)>& handle_request) const;

 private:
  FileDescriptor socket_;
};

/// Returns the response. Throws InputError if no cluster is up in the directory.
std::string send_control_request(const std::filesystem::path& directory,
                                 const std::string& request);

}  // namespace ras::sim

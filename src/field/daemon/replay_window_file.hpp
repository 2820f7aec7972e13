#pragma once

#include "config/node_config.hpp"
#include "net/goose/station_lan.hpp"

namespace ras {

/// Keeps a station LAN's replay windows across a restart. A link without a key has no file: whoever
/// could replay a message there could also make one up.
class ReplayWindowFile {
 public:
  /// Restores the windows. A file that is missing or damaged gives empty ones.
  ReplayWindowFile(const NodeConfig& config, StationLan& station_lan, Duration monotonic);

  /// The content to write, once a minute and at the stop. Call handle_write_end after each write.
  std::optional<Bytes> take_due_content(Duration monotonic, bool is_stopping);
  /// Any thread may call it. Throws std::system_error.
  void write_content(ByteView content) const;
  void handle_write_end() { is_writing_ = false; }

 private:
  const std::filesystem::path path_;
  const StationLan& station_lan_;
  bool has_key_ = false;
  bool is_writing_ = false;
  Duration due_at_;
};

}  // namespace ras

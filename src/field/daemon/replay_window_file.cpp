#include "field/daemon/replay_window_file.hpp"

#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "field/daemon/field_daemon_parameters.hpp"
#include "scheme/protocol/digest.hpp"

namespace ras {
namespace {

constexpr std::uint8_t replay_window_format = 1;

}  // namespace

ReplayWindowFile::ReplayWindowFile(const NodeConfig& config, StationLan& station_lan,
                                   Duration monotonic)
    : path_(config.data_directory / file_names::replay_windows),
      station_lan_(station_lan),
      // Nodes that start together and share a disk do not write together.
      due_at_(monotonic + FieldDaemonParameters::replay_window_interval -
              1s * (config.node.index % 60)) {
  const auto* const link = std::get_if<UdpLink>(&config.station_lan.link);
  has_key_ = link != nullptr && !link->key.empty();
  try {
    const std::string file = has_key_ ? read_file(path_) : "";
    if (const auto content = remove_checksum(replay_window_format, as_byte_view(file))) {
      station_lan.restore_replay_windows(*content);
    }
  } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): protection needs no such file.
  }
}

std::optional<Bytes> ReplayWindowFile::take_due_content(Duration monotonic, bool is_stopping) {
  if (!has_key_ || (!is_stopping && (is_writing_ || monotonic < due_at_))) {
    return std::nullopt;
  }
  is_writing_ = true;
  due_at_ = monotonic + FieldDaemonParameters::replay_window_interval;
  return add_checksum(replay_window_format, station_lan_.encode_replay_windows());
}

void ReplayWindowFile::write_content(ByteView content) const {
  write_file_durably(path_, content);
}

}  // namespace ras

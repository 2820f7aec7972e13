#include "sim/emulator/emulator.hpp"

#include <csignal>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "sim/emulator/emulator_server.hpp"

namespace ras::sim {
namespace {

constexpr std::uint32_t config_format_version = 1;
using ConfigFile = std::pair<std::uint32_t, EmulatorConfig>;

}  // namespace

void write_emulator_config(const std::filesystem::path& config_file, const EmulatorConfig& config) {
  write_file_durably(config_file, encode(ConfigFile(config_format_version, config)));
}

int run_emulator(const std::filesystem::path& config_file) {
  const auto content = decode<ConfigFile>(as_byte_view(read_file(config_file)));
  if (!content || content->first != config_format_version) {
    throw InputError("{}: not an emulator configuration of format version {}", config_file.string(),
                     config_format_version);
  }
  EventLoop loop;
  loop.watch_signals({SIGTERM, SIGINT}, [&](int) { loop.stop(); });
  EmulatorServer server(content->second, loop);
  while (!loop.is_stopped()) {
    loop.run_once();
  }
  return 0;
}

}  // namespace ras::sim

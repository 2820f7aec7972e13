#include "field/daemon/daemon_program.hpp"

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "field/daemon/field_daemon_parameters.hpp"
#include "net/transport/event_loop.hpp"

namespace ras {

ClockReading read_clocks() {
  constexpr int max_attempt_count = 8;
  ClockReading clocks;
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    clocks = {read_monotonic_clock(), read_wall_clock()};
    if (read_monotonic_clock() - clocks.monotonic <= FieldDaemonParameters::max_read_time) {
      break;
    }
  }
  return clocks;
}

TableImage load_table_image(const std::filesystem::path& path) {
  auto image = decode_table_image(as_byte_view(read_file(path)));
  if (!image) {
    throw InputError("{}: not a table of a known format version, or its checksum is wrong",
                     path.string());
  }
  return std::move(*image);
}

int run_daemon_program(int argument_count, char** arguments, const std::string& description,
                       const std::function<void(const std::filesystem::path&)>& run_node) {
  block_signals({SIGTERM, SIGINT, SIGHUP, SIGPIPE});
  CLI::App app(description);
  std::string config_path;
  app.add_option("--config", config_path, "The node's node.toml, as written by rasctl init")
      ->required();
  app.set_version_flag("--version", RAS_VERSION);
  try {
    app.parse(argument_count, arguments);
    run_node(config_path);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", app.get_name(), error.what());
    return dynamic_cast<const InputError*>(&error) != nullptr ? 2 : 1;
  }
}

}  // namespace ras

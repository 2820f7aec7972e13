#include "daemon/field_program.hpp"

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "common/errors.hpp"
#include "common/files.hpp"

namespace ras {
namespace {

std::unique_ptr<FieldNode> load_node(const NodeConfig& config,
                                     const FieldNodeFactory& create_node) {
  const auto image = decode_table_image(as_byte_view(read_file(config.default_table_path)));
  if (!image) {
    throw InputError("{}: not a table of a known format version, or its checksum is wrong",
                     config.default_table_path.string());
  }
  return create_node(config, *image);
}

}  // namespace

int run_field_program(int argument_count, char** arguments, Role role,
                      const std::string& description, const FieldNodeFactory& create_node) {
  block_signals({SIGTERM, SIGINT, SIGHUP, SIGPIPE});
  CLI::App app(description);
  std::string config_path;
  app.add_option("--config", config_path, "The node's node.toml, as written by rasctl init")
      ->required();
  app.set_version_flag("--version", RAS_VERSION);
  try {
    app.parse(argument_count, arguments);
    NodeConfig config = load_node_config(config_path);
    if (config.node.role != role) {
      throw InputError("{}: node is {}, which this program cannot run", config_path,
                       to_string(config.node));
    }
    const auto node = load_node(config, create_node);
    FieldDaemon daemon(config_path, std::move(config), *node);
    malloc_trim(0);
    daemon.run();
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", app.get_name(), error.what());
    return dynamic_cast<const InputError*>(&error) != nullptr ? 2 : 1;
  }
}

}  // namespace ras

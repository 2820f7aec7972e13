#include "field/daemon/field_program.hpp"

#include <malloc.h>

#include "base/errors.hpp"
#include "config/data_directory.hpp"

namespace ras {

int run_field_program(int argument_count, char** arguments, Role role,
                      const std::string& description, const FieldNodeFactory& create_node) {
  return run_daemon_program(
      argument_count, arguments, description, [&](const std::filesystem::path& config_path) {
        NodeConfig config = load_node_config(config_path);
        if (config.node.role != role) {
          throw InputError("{}: node is {}, which this program cannot run", config_path.string(),
                           to_string(config.node));
        }
        timing::configure(config.layout.timing);
        const bool is_restart = claim_data_directory(config);
        const auto node = create_node(config, load_table_image(config.default_table_path));
        FieldDaemon daemon(config_path, std::move(config), *node, is_restart);
        malloc_trim(0);
        // Each table needs the memory that an older one frees. Returned to the kernel meanwhile,
        // every page of it would fault and be cleared again.
        constexpr int max_kept_bytes = 32 << 20;
        mallopt(M_MMAP_THRESHOLD, max_kept_bytes);
        mallopt(M_TRIM_THRESHOLD, max_kept_bytes);
        daemon.run();
      });
}

}  // namespace ras

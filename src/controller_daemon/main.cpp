#include <malloc.h>

#include "api/api_server.hpp"
#include "controller_daemon/controller_daemon.hpp"
#include "daemon/daemon_program.hpp"
#include "iec104/server.hpp"

int main(int argument_count, char** arguments) {
  using namespace ras;
  // An allocator lock does not inherit priority, so no other thread may share the main thread's
  // arena. glibc shares arenas from eight threads for each core on; the API has up to 512.
  mallopt(M_ARENA_MAX, 1024);  // NOLINT(concurrency-mt-unsafe): no thread has been started.
  return run_daemon_program(
      argument_count, arguments, "Computes and commits arming tables, and follows every trip.",
      [](const std::filesystem::path& config_path) {
        const ControllerConfig config = load_controller_config(config_path);
        ControllerDaemon daemon(config_path, config);
        const ApiServer api_server(config.api, daemon.get_operator_service());
        const auto iec104_server = iec104::start_configured_server(
            config_path.parent_path(), daemon.get_operator_service(), daemon.get_log());
        daemon.run();
      });
}

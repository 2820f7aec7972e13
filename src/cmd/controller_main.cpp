#include <malloc.h>

#include <nlohmann/json.hpp>

#include "config/data_directory.hpp"
#include "controller/api/api_server.hpp"
#include "controller/daemon/controller_daemon.hpp"
#include "controller/daemon/first_model.hpp"
#include "controller/iec104/server.hpp"
#include "field/daemon/daemon_program.hpp"

namespace ras {
namespace {

std::optional<StoreFault> run_controller(const std::filesystem::path& config_path,
                                         const ControllerConfig& config) {
  ControllerDaemon daemon(config_path, config);
  const ApiServer api_server(config.api, daemon.get_operator_service());
  const auto iec104_server = iec104::start_configured_server(
      config_path.parent_path(), daemon.get_operator_service(), daemon.get_log());
  daemon.run();
  return daemon.find_store_fault();
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  using namespace ras;
  // An allocator lock does not inherit priority, so no other thread may share the main thread's
  // arena. glibc shares arenas from eight threads for each core on; the API has up to 2,048.
  mallopt(M_ARENA_MAX, 4096);  // NOLINT(concurrency-mt-unsafe): no thread has been started.
  return run_daemon_program(
      argument_count, arguments, "Computes and commits arming tables, and follows every trip.",
      [](const std::filesystem::path& config_path) {
        ControllerConfig config = load_controller_config(config_path);
        timing::configure(config.node.layout.timing);
        check_first_model_is_known(config);
        claim_data_directory(config.node);
        while (const auto fault = run_controller(config_path, config)) {
          const std::string path =
              RaftStore(config.node.data_directory, config.node.layout.deployment_id)
                  .set_log_aside(fault->suffix);
          Log(to_string(config.node.node))
              .write("store_discarded",
                     {{"error", fmt::format("{}; moved to {}", fault->description, path)}});
          reload_keys_and_routes(config_path, config.node);
        }
      });
}

#include "api/api_server.hpp"
#include "controller_daemon/controller_daemon.hpp"
#include "daemon/daemon_program.hpp"

int main(int argument_count, char** arguments) {
  using namespace ras;
  return run_daemon_program(argument_count, arguments,
                            "Computes and commits arming tables, and follows every trip.",
                            [](const std::filesystem::path& config_path) {
                              const ControllerConfig config = load_controller_config(config_path);
                              ControllerDaemon daemon(config_path, config);
                              const ApiServer api_server(config.api, daemon.get_operator_service());
                              daemon.run();
                            });
}

#include "daemon/field_program.hpp"
#include "detector/detector.hpp"

int main(int argument_count, char** arguments) {
  using namespace ras;
  return run_field_program(argument_count, arguments, Role::detector,
                           "Qualifies relay signals and multicasts contingency events.",
                           [](const NodeConfig& config, const TableImage& provisioned_default) {
                             return std::make_unique<Detector>(
                                 config.node, config.layout, provisioned_default.id, read_clocks());
                           });
}

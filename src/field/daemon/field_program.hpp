#pragma once

#include <functional>

#include "field/daemon/field_daemon.hpp"

namespace ras {

using FieldNodeFactory = std::function<std::unique_ptr<FieldNode>(
    const NodeConfig& config, const TableImage& provisioned_default)>;

/// The main function of ras-detector and ras-substation. Returns the exit status.
int run_field_program(int argument_count, char** arguments, Role role,
                      const std::string& description, const FieldNodeFactory& create_node);

}  // namespace ras

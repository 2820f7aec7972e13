#pragma once

#include <cstdint>

#include "base/file_descriptor.hpp"

namespace ras {

/// A non-blocking NETLINK_ROUTE socket that receives the RTMGRP_* notifications in group_mask.
/// Throws std::system_error.
FileDescriptor open_route_socket(std::uint32_t group_mask);

}  // namespace ras

#include "sim/deterministic/trace.hpp"

namespace ras::sim::deterministic {

NodeIndex NodeNumbering::get_index(NodeId node) const {
  return node.index + (node.role != Role::controller ? controller_count : 0) +
         (node.role == Role::substation ? detector_count : 0);
}

NodeId NodeNumbering::get_id(NodeIndex index) const {
  if (index < controller_count) {
    return {Role::controller, index};
  }
  return index < controller_count + detector_count
             ? NodeId{Role::detector, index - controller_count}
             : NodeId{Role::substation, index - controller_count - detector_count};
}

}  // namespace ras::sim::deterministic

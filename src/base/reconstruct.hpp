#pragma once

#include <memory>

namespace ras {

/// Assigns to an object that has reference members. References to the object stay valid.
template <typename T>
void reconstruct_object(T& object, T replacement) {
  std::destroy_at(&object);
  std::construct_at(&object, std::move(replacement));
}

}  // namespace ras

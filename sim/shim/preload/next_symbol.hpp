#pragma once

#include <dlfcn.h>

#include <atomic>

namespace ras::sim {

/// Threads that race here store the same value. A guarded static would do, but ThreadSanitizer
/// reports it as a race when a hook runs inside one of its interceptors.
inline void* find_next_symbol(const char* name, std::atomic<void*>& cache) {
  void* symbol = cache.load(std::memory_order_relaxed);
  if (symbol == nullptr) {
    symbol = dlsym(RTLD_NEXT, name);
    cache.store(symbol, std::memory_order_relaxed);
  }
  return symbol;
}

}  // namespace ras::sim

/// The definition of a libc function that the shim's own definition hides.
#define RAS_NEXT(name)                                                                    \
  ([] {                                                                                   \
    static constinit std::atomic<void*> cache;                                            \
    return reinterpret_cast<decltype(&::name)>(ras::sim::find_next_symbol(#name, cache)); \
  }())

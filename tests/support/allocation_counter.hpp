#pragma once

// Counts calls of operator new without replacing it, which the sanitizers need to do. Link the test
// program with -Wl,--wrap=_Znwm.

#include <cstddef>

inline thread_local std::size_t allocation_count = 0;

extern "C" void* allocate_unwrapped(std::size_t size) asm("__real__Znwm");
extern "C" void* allocate_and_count(std::size_t size) asm("__wrap__Znwm");
// NOLINTNEXTLINE(misc-definitions-in-headers): the linker needs a definition that is not inline.
extern "C" [[gnu::weak]] void* allocate_and_count(std::size_t size) {
  ++allocation_count;
  return allocate_unwrapped(size);
}

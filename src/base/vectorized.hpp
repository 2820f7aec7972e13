#pragma once

namespace ras {

#ifdef __x86_64__
template <typename Kernel>
// NOLINTNEXTLINE(performance-unnecessary-value-param): stores cannot alias the captures of a copy.
[[gnu::target("avx2"), gnu::flatten]] auto run_with_avx2(Kernel kernel) {
  return kernel();
}
#endif

/// Calls a lambda of plain loops, compiled for AVX2 if the processor has it. Packages are built for
/// the baseline instruction set, and so is Eigen. Without fused multiply-add, both variants round
/// alike. The lambda should capture by value, or its stores could alias its captures.
template <typename Kernel>
auto run_vectorized(const Kernel& kernel) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return run_with_avx2(kernel);
  }
#endif
  return kernel();
}

}  // namespace ras

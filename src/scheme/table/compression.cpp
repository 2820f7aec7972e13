#include "scheme/table/compression.hpp"

#include <zstd.h>

#include <memory>

#include "base/errors.hpp"

namespace ras {

Bytes compress_bytes(ByteView content) {
  constexpr int compression_level = 6;
  Bytes frame(ZSTD_compressBound(content.size()));
  // Creating a context executes CPUID, which a hypervisor traps.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::size_t size = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(),
                                             content.data(), content.size(), compression_level);
  RAS_CHECK(ZSTD_isError(size) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

std::optional<Bytes> decompress_bytes(ByteView frame, std::size_t max_size) {
  // The values for an unknown size and for an error both exceed any max_size.
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_size) {
    return std::nullopt;
  }
  Bytes content(size);
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (ZSTD_decompressDCtx(context.get(), content.data(), content.size(), frame.data(),
                          frame.size()) != size) {
    return std::nullopt;
  }
  return content;
}

}  // namespace ras

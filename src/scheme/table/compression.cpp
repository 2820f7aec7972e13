#include "scheme/table/compression.hpp"

#include <zstd.h>

#include <memory>

#include "base/errors.hpp"

namespace ras {
namespace {

constexpr int compression_level = 6;

ZSTD_CCtx* get_compression_context() {
  // Creating a context executes CPUID, which a hypervisor traps.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  return context.get();
}

std::size_t check_result(std::size_t result) {
  RAS_CHECK(ZSTD_isError(result) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

Bytes compress_bytes(ByteView content) {
  Bytes frame(ZSTD_compressBound(content.size()));
  frame.resize(check_result(ZSTD_compressCCtx(get_compression_context(), frame.data(), frame.size(),
                                              content.data(), content.size(), compression_level)));
  return frame;
}

Bytes compress_parts(std::span<const Bytes> parts) {
  // A smaller part does not repay the entropy tables of a block.
  constexpr std::size_t min_block_size = 200;
  std::size_t content_size = 0;
  std::size_t max_frame_size = 0;
  for (const Bytes& part : parts) {
    content_size += part.size();
    max_frame_size += ZSTD_compressBound(part.size());
  }
  ZSTD_CCtx* const context = get_compression_context();
  check_result(ZSTD_CCtx_reset(context, ZSTD_reset_session_only));
  check_result(ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, compression_level));
  check_result(ZSTD_CCtx_setPledgedSrcSize(context, content_size));
  Bytes frame(max_frame_size);
  ZSTD_outBuffer output{frame.data(), frame.size(), 0};
  for (const Bytes& part : parts) {
    ZSTD_inBuffer input{part.data(), part.size(), 0};
    const ZSTD_EndDirective directive = &part == &parts.back()          ? ZSTD_e_end
                                        : part.size() >= min_block_size ? ZSTD_e_flush
                                                                        : ZSTD_e_continue;
    check_result(ZSTD_compressStream2(context, &output, &input, directive));
    RAS_CHECK(input.pos == input.size, "max_frame_size {} is too small", max_frame_size);
  }
  frame.resize(output.pos);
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

SectionContent decompress_section(ByteView frame) {
  return std::make_shared<const Bytes>(decompress_bytes(frame, max_section_size).value_or(Bytes{}));
}

}  // namespace ras

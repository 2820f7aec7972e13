#include "table/compression.hpp"

#include <zstd.h>

#include "common/errors.hpp"

namespace ras {

Bytes compress_bytes(ByteView content) {
  constexpr int compression_level = 6;
  Bytes frame(ZSTD_compressBound(content.size()));
  const std::size_t size =
      ZSTD_compress(frame.data(), frame.size(), content.data(), content.size(), compression_level);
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
  if (ZSTD_decompress(content.data(), content.size(), frame.data(), frame.size()) != size) {
    return std::nullopt;
  }
  return content;
}

}  // namespace ras

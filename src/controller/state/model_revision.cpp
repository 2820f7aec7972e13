#include "controller/state/model_revision.hpp"

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "grid/ac_data.hpp"
#include "grid/grid_file.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

constexpr std::uint8_t model_format_version = 1;
/// Leaves room for the settings in one message between controllers.
constexpr std::size_t max_content_size = std::size_t{3} << 20;
constexpr std::size_t max_decompressed_size = std::size_t{64} << 20;

/// The codec has no null pointer.
struct StoredModel {
  GridModel model;
  std::optional<AcData> ac;

  RAS_FIELDS(model, ac)
};

}  // namespace

Bytes encode_model(const GridModel& model) {
  const Bytes encoded =
      encode(StoredModel{model, model.ac ? std::optional(*model.ac) : std::nullopt});
  Bytes content = compress_bytes(encoded);
  if (content.size() > max_content_size || encoded.size() > max_decompressed_size) {
    throw InputError("the model has {} bytes, and {} when compressed; the limits are {} and {}",
                     encoded.size(), content.size(), max_decompressed_size, max_content_size);
  }
  content.insert(content.begin(), model_format_version);
  return content;
}

std::shared_ptr<const GridModel> decode_model(ByteView content) {
  const auto encoded = !content.empty() && content.front() == model_format_version
                           ? decompress_bytes(content.subspan(1), max_decompressed_size)
                           : std::nullopt;
  auto stored = encoded ? decode<StoredModel>(*encoded) : std::nullopt;
  if (!stored) {
    return nullptr;
  }
  if (stored->ac) {
    stored->model.ac = std::make_shared<const AcData>(std::move(*stored->ac));
  }
  try {
    validate_grid(stored->model);
  } catch (const InputError&) {
    return nullptr;
  }
  return std::make_shared<const GridModel>(std::move(stored->model));
}

}  // namespace ras

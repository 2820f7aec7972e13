#pragma once

// MessagePack encoding of every wire and stored structure. A struct with RAS_FIELDS is an array,
// a variant is [index, value], an enum is its integer, and a time is a count of microseconds.
// This header is slow to compile: include it in .cpp files only.

#include <algorithm>
#include <array>
#include <msgpack.hpp>
#include <variant>

#include "base/bytes.hpp"
#include "base/fields.hpp"
#include "base/time.hpp"

namespace ras::codec {

inline constexpr std::size_t max_depth = 16;

template <typename T>
concept HasFields = requires(T value) {
  value.tie_fields();
};

inline const msgpack::object_array& get_array(const msgpack::object& object) {
  if (object.type != msgpack::type::ARRAY) {
    throw msgpack::type_error();
  }
  return object.via.array;
}

/// The length of value's array: see RAS_FIELDS for min_field_count.
template <HasFields T, std::size_t Count = std::tuple_size_v<decltype(T{}.tie_fields())>>
std::size_t count_encoded_fields(const T& value) {
  if constexpr (Count > T::min_field_count) {
    const T defaults{};
    if (std::get<Count - 1>(value.tie_fields()) == std::get<Count - 1>(defaults.tie_fields())) {
      return count_encoded_fields<T, Count - 1>(value);
    }
  }
  return Count;
}

struct ByteWriter {
  Bytes& bytes;
  /// Most writes are of one byte. A range of char would be converted byte by byte, not copied.
  void write(const char* data, std::size_t size) {
    const auto* const first = reinterpret_cast<const std::uint8_t*>(data);
    if (size == 1) {
      bytes.push_back(*first);
    } else {
      bytes.insert(bytes.end(), first, first + size);
    }
  }
};

}  // namespace ras::codec

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <typename T>
  struct pack<T, std::enable_if_t<ras::codec::HasFields<T>>> {
    auto& operator()(auto& packer, const T& value) const {
      const auto fields = value.tie_fields();
      std::size_t count = std::tuple_size_v<decltype(fields)>;
      if constexpr (requires { T::min_field_count; }) {
        count = ras::codec::count_encoded_fields(value);
      }
      packer.pack_array(count);
      std::size_t index = 0;
      std::apply(
          [&](const auto&... field) {
            ((index++ < count ? void(packer.pack(field)) : void()), ...);
          },
          fields);
      return packer;
    }
  };

  template <typename T>
  struct convert<T, std::enable_if_t<ras::codec::HasFields<T>>> {
    const auto& operator()(const msgpack::object& object, T& value) const {
      const auto& array = ras::codec::get_array(object);
      std::size_t index = 0;
      const auto convert_field = [&](auto& field) {
        if (index < array.size) {
          array.ptr[index++].convert(field);
        }
      };
      std::apply([&](auto&... field) { (convert_field(field), ...); }, value.tie_fields());
      return object;
    }
  };

  template <typename T>
  struct pack<T, std::enable_if_t<std::is_enum_v<T>>> {
    auto& operator()(auto& packer, T value) const {
      return packer.pack(static_cast<std::underlying_type_t<T>>(value));
    }
  };

  /// Accepts any value of the underlying type: the caller checks the range before indexing.
  template <typename T>
  struct convert<T, std::enable_if_t<std::is_enum_v<T>>> {
    const auto& operator()(const msgpack::object& object, T& value) const {
      value = static_cast<T>(object.as<std::underlying_type_t<T>>());
      return object;
    }
  };

  /// Replaces msgpack-cxx's adaptor, which reads Size bytes from a shorter string.
  template <std::size_t Size>
  struct convert<std::array<std::uint8_t, Size>> {
    const auto& operator()(const msgpack::object& object,
                           std::array<std::uint8_t, Size>& value) const {
      if (object.type != msgpack::type::BIN || object.via.bin.size != Size) {
        throw msgpack::type_error();
      }
      std::copy_n(object.via.bin.ptr, Size, value.begin());
      return object;
    }
  };

  template <>
  struct pack<ras::RemovedField> {
    auto& operator()(auto& packer, ras::RemovedField /*value*/) const { return packer.pack_nil(); }
  };

  template <>
  struct convert<ras::RemovedField> {
    const auto& operator()(const msgpack::object& object, ras::RemovedField& /*value*/) const {
      return object;
    }
  };

  template <>
  struct pack<ras::Duration> {
    auto& operator()(auto& packer, ras::Duration value) const { return packer.pack(value.count()); }
  };

  template <>
  struct convert<ras::Duration> {
    /// Larger magnitudes are refused, so that sums of a few decoded times cannot overflow.
    static constexpr std::int64_t max_count = std::int64_t{1} << 60;

    const auto& operator()(const msgpack::object& object, ras::Duration& value) const {
      value = ras::Duration(object.as<std::int64_t>());
      if (value.count() > max_count || value.count() < -max_count) {
        throw msgpack::type_error();
      }
      return object;
    }
  };

  template <>
  struct pack<ras::TimePoint> {
    auto& operator()(auto& packer, ras::TimePoint value) const {
      return packer.pack(value.time_since_epoch());
    }
  };

  template <>
  struct convert<ras::TimePoint> {
    const auto& operator()(const msgpack::object& object, ras::TimePoint& value) const {
      ras::Duration since_epoch;
      object.convert(since_epoch);
      value = ras::TimePoint(since_epoch);
      return object;
    }
  };

  template <typename... Alternatives>
  struct pack<std::variant<Alternatives...>> {
    auto& operator()(auto& packer, const std::variant<Alternatives...>& value) const {
      packer.pack_array(2).pack(value.index());
      std::visit([&](const auto& alternative) { packer.pack(alternative); }, value);
      return packer;
    }
  };

  template <typename... Alternatives>
  struct convert<std::variant<Alternatives...>> {
    const auto& operator()(const msgpack::object& object,
                           std::variant<Alternatives...>& value) const {
      const auto& array = ras::codec::get_array(object);
      if (array.size != 2 || array.ptr[0].as<std::size_t>() >= sizeof...(Alternatives)) {
        throw msgpack::type_error();
      }
      const auto selected = array.ptr[0].as<std::size_t>();
      std::size_t index = 0;
      ((index++ == selected ? void(array.ptr[1].convert(value.template emplace<Alternatives>()))
                            : void()),
       ...);
      return object;
    }
  };

  /// The library's adaptor cannot fill a pointer to const.
  template <typename T>
  struct convert<std::shared_ptr<const T>> {
    const auto& operator()(const msgpack::object& object, std::shared_ptr<const T>& value) const {
      auto converted = std::make_shared<T>();
      object.convert(*converted);
      value = std::move(converted);
      return object;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack

namespace ras {

template <typename T>
void append_encoded(Bytes& bytes, const T& value) {
  codec::ByteWriter writer{bytes};
  msgpack::pack(writer, value);
}

template <typename T>
Bytes encode(const T& value) {
  Bytes bytes;
  append_encoded(bytes, value);
  return bytes;
}

/// Returns nullopt unless bytes is exactly one encoded T.
template <typename T>
std::optional<T> decode(ByteView bytes) {
  const std::size_t size = bytes.size();
  thread_local msgpack::zone zone;
  zone.clear();
  try {
    std::size_t offset = 0;
    const auto reference_input = [](msgpack::type::object_type, std::size_t, void*) {
      return true;
    };
    const msgpack::object object = msgpack::unpack(
        zone, reinterpret_cast<const char*>(bytes.data()), size, offset, reference_input, nullptr,
        msgpack::unpack_limit(size, size, size, size, size, codec::max_depth));
    std::optional<T> value(std::in_place);
    object.convert(*value);
    return offset == size ? std::move(value) : std::nullopt;
  } catch (const msgpack::unpack_error&) {
    return std::nullopt;
  } catch (const msgpack::type_error&) {
    return std::nullopt;
  }
}

}  // namespace ras

#include "scheme/protocol/frame.hpp"

#include "base/codec.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

using Scheme = AuthenticationScheme;

constexpr std::uint8_t wire_version = 3;
constexpr std::size_t header_size = 6;
/// One byte of the header has the sender's role, and above these bits Frame::group_tag_count.
constexpr unsigned role_bit_count = 4;
constexpr std::uint8_t loss_history_type = 13;
static_assert(std::is_same_v<std::variant_alternative_t<loss_history_type, Message>, LossHistory>);
constexpr std::uint8_t heartbeat_type = 6;
static_assert(std::is_same_v<std::variant_alternative_t<heartbeat_type, Message>, Heartbeat>);

/// Indexed like Message. A stolen substation key yields only that substation's own data.
constexpr std::array<TypePolicy, std::variant_size_v<Message>> policies = {{
    {Scheme::signature, {true, true, false}},   // EventNotice
    {Scheme::mac, {false, true, true}},         // Telemetry
    {Scheme::mac, {false, true, true}},         // Confirmation
    {Scheme::mac, {true, false, false}},        // Acknowledgement
    {Scheme::signature, {true, false, false}},  // BreakerOrder
    {Scheme::signature, {true, false, false}},  // TestOrder
    {Scheme::mac, {true, true, true}},          // Heartbeat
    {Scheme::mac, {true, true, true}},          // TimeReply
    {Scheme::signature, {true, false, false}},  // Lease
    {Scheme::embedded, {true, false, false}},   // TableFragment
    // When a push is late, every substation asks at once, and signatures would saturate a
    // controller.
    {Scheme::signature, {true, true, true}, Scheme::mac},  // TableRequest
    {Scheme::mac, {true, false, false}},                   // PeerPacket
    {Scheme::signature, {false, true, true}},              // DetectorTimeReply
    {Scheme::signature, {true, true, false}},              // LossHistory
    {Scheme::signature, {true, true, false}},              // PowerReadings
    {Scheme::mac, {true, false, false}},                   // Endorsement
    {Scheme::signature, {true, false, false}},             // ManualShedNotice
    {Scheme::mac, {true, false, false}},                   // FragmentRelay
    {Scheme::signature, {false, true, false}},             // RosterPoll
    {Scheme::signature, {false, true, true}},              // RosterReply
}};

// A notice's times and table IDs travel as differences, which MessagePack stores in fewer bytes:
// each byte delays the event on two access links. sign is -1 to encode and 1 to decode. A record
// without a table has nothing in common with the others, and keeps its table ID.

void shift_episode_records(EventNotice& notice, int sign) {
  const EventRecord& base = notice.event;
  for (EventRecord& record : notice.episode) {
    record.detected_at += sign * base.detected_at.time_since_epoch();
    if (record.table.version != default_version) {
      record.table.snapshot_time += sign * base.table.snapshot_time.time_since_epoch();
      record.table.digest_prefix ^= base.table.digest_prefix;
    }
  }
}

void shift_own_record(EventRecord& event, int sign) {
  if (event.table.version != default_version) {
    event.table.snapshot_time += sign * event.detected_at.time_since_epoch();
  }
}

using Packer = msgpack::packer<codec::ByteWriter>;

/// Packs a struct without its trailing fields that have their default value, which a decoder
/// restores. That is a third of an episode record.
template <typename T>
void pack_trimmed(Packer& packer, const T& value) {
  if constexpr (codec::HasFields<T>) {
    const T defaults{};
    const auto pack_fields = [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      const auto fields = value.tie_fields();
      const std::size_t count = std::max(
          {(std::get<Index>(fields) == std::get<Index>(defaults.tie_fields()) ? 0 : Index + 1)...});
      packer.pack_array(count);
      ((Index < count ? pack_trimmed(packer, std::get<Index>(fields)) : void()), ...);
    };
    pack_fields(std::make_index_sequence<std::tuple_size_v<decltype(value.tie_fields())>>());
  } else if constexpr (std::is_same_v<T, std::vector<EventRecord>>) {
    packer.pack_array(value.size());
    for (const EventRecord& record : value) {
      pack_trimmed(packer, record);
    }
  } else {
    packer.pack(value);
  }
}

/// Gives message the default notice, with the storage of the notice that it holds.
EventNotice& reset_notice(Message& message) {
  auto* const notice = std::get_if<EventNotice>(&message);
  if (notice == nullptr) {
    return message.emplace<EventNotice>();
  }
  notice->episode.clear();
  notice->targets.bits.clear();
  notice->episode_digests.clear();
  return *notice = {.episode = std::move(notice->episode),
                    .targets = {.bits = std::move(notice->targets.bits)},
                    .episode_digests = std::move(notice->episode_digests)};
}

bool decode_origins(const msgpack::object_array& origins, Message& message) {
  std::size_t index = 0;
  for_each_report(message, [&](EventRecord& record) {
    if (index < origins.size) {
      origins.ptr[index++].convert(record.origin);
    }
  });
  return index == origins.size;
}

/// Keeps its memory between datagrams, whereas msgpack::unpack allocates its stacks in each call.
// NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDelete): it counts zone::operator delete twice.
class BodyParser {
 public:
  /// The result is valid until the next call. Throws msgpack::unpack_error.
  msgpack::object parse_body(ByteView body) {
    unpacker_.remove_nonparsed_buffer();
    unpacker_.reset();
    unpacker_.reset_zone();
    unpacker_.reserve_buffer(max_datagram_size);
    std::ranges::copy(body, unpacker_.buffer());
    unpacker_.buffer_consumed(body.size());
    if (!unpacker_.parser::next() || unpacker_.nonparsed_size() > 0) {
      throw msgpack::unpack_error("the body is not exactly one object");
    }
    return unpacker_.data();
  }

 private:
  static constexpr std::size_t limit = max_datagram_size;

  msgpack::unpacker unpacker_{
      [](msgpack::type::object_type, std::size_t, void*) { return false; }, nullptr,
      2 * max_datagram_size,
      msgpack::unpack_limit(limit, limit, limit, limit, limit, codec::max_depth)};
};

}  // namespace

ByteView Frame::get_body() const {
  return content.subspan(header_size);
}

bool is_table_fragment(ByteView datagram) {
  constexpr std::uint8_t type = 9;
  static_assert(std::is_same_v<std::variant_alternative_t<type, Message>, TableFragment>);
  return datagram.size() >= header_size && datagram[1] == type;
}

const TypePolicy& get_type_policy(std::size_t type) {
  return policies.at(type);
}

void encode_frame_content(const Message& message, std::uint8_t epoch, NodeId sender,
                          Bytes& datagram, std::uint8_t group_tag_count) {
  datagram = {wire_version,
              static_cast<std::uint8_t>(message.index()),
              epoch,
              static_cast<std::uint8_t>(static_cast<unsigned>(sender.role) |
                                        unsigned{group_tag_count} << role_bit_count),
              static_cast<std::uint8_t>(sender.index >> 8),
              static_cast<std::uint8_t>(sender.index)};
  if (!std::holds_alternative<EventNotice>(message)) {
    append_encoded(datagram, message);
    return;
  }
  EventNotice notice = std::get<EventNotice>(message);
  if (needs_balance_notice(notice.event) ||
      std::ranges::any_of(notice.episode, needs_balance_notice)) {
    datagram[1] = balance_notice_type;
  }
  shift_episode_records(notice, -1);
  shift_own_record(notice.event, -1);
  codec::ByteWriter writer{datagram};
  Packer packer(writer);
  pack_trimmed(packer.pack_array(2).pack(event_notice_type), notice);
}

void append_origins(std::span<const std::optional<ReportOrigin>> origins, Bytes& datagram) {
  // The body's array, whose length is in its first byte, gets a third element.
  ++datagram.at(header_size);
  append_encoded(datagram, std::vector(origins.begin(), origins.end()));
}

std::size_t measure_notice_size(const EventNotice& notice) {
  const Message message = notice;
  Bytes datagram;
  encode_frame_content(message, 0, {}, datagram);
  std::size_t origin_count = 0;
  std::size_t record_count = 0;
  for_each_report(message, [&](const EventRecord& record) {
    origin_count += record.origin ? 1 : 0;
    ++record_count;
  });
  // A record without an origin has a nil in a list that has others.
  const std::size_t list_size = origin_count * max_origin_size + record_count - origin_count;
  return datagram.size() + sizeof(Signature) + (origin_count > 0 ? list_size : 0);
}

std::vector<EventRecord> trim_notice(EventNotice& notice) {
  std::vector<EventRecord> removed;
  // One earlier event fits beside the largest bitmap.
  while (notice.episode.size() > 1 && measure_notice_size(notice) > max_datagram_size) {
    if (removed.empty()) {
      removed.push_back(notice.episode.front());
    }
    removed.push_back(notice.episode[1]);
    notice.episode.erase(notice.episode.begin() + 1);
  }
  return removed;
}

std::optional<Frame> split_frame(ByteView datagram, Role recipient) {
  constexpr std::array<std::size_t, 3> tag_sizes = {sizeof(Signature), sizeof(Digest), 0};
  if (datagram.size() < header_size || datagram.size() > max_datagram_size ||
      datagram[0] != wire_version) {
    return std::nullopt;
  }
  const bool is_report_notice = datagram[1] == report_notice_type;
  const bool is_path_notice = datagram[1] == path_notice_type;
  const std::uint8_t type = is_report_notice || is_path_notice || datagram[1] == balance_notice_type
                                ? event_notice_type
                                : datagram[1];
  if (type >= policies.size()) {
    return std::nullopt;
  }
  const NodeId sender{static_cast<Role>(datagram[3] % (1U << role_bit_count)),
                      static_cast<std::uint32_t>(datagram[4] << 8 | datagram[5])};
  const auto group_tag_count = static_cast<std::uint8_t>(datagram[3] >> role_bit_count);
  const Scheme scheme = is_path_notice ? Scheme::mac : policies[type].get_scheme(recipient);
  const std::size_t tag_size = group_tag_count > 0 ? group_tag_count * group_tag_size
                                                   : tag_sizes[static_cast<std::size_t>(scheme)];
  if (sender.role > Role::substation || datagram.size() < header_size + tag_size ||
      (group_tag_count > 0 &&
       (scheme != Scheme::mac || is_path_notice || recipient != Role::controller))) {
    return std::nullopt;
  }
  return Frame{type,
               datagram[2],
               sender,
               datagram.first(datagram.size() - tag_size),
               datagram.last(tag_size),
               group_tag_count,
               is_report_notice,
               is_path_notice};
}

bool decode_body(const Frame& frame, Message& message) {
  thread_local BodyParser parser;
  try {
    const msgpack::object object = parser.parse_body(frame.get_body());
    const auto& body = codec::get_array(object);
    if (body.size < 2 || body.size > 3 || body.ptr[0].as<std::size_t>() != frame.type) {
      return false;
    }
    const bool has_origins = body.size == 3;
    if (has_origins && frame.type != event_notice_type && frame.type != loss_history_type) {
      return false;
    }
    if (frame.type == heartbeat_type) {
      body.ptr[1].convert(
          message.emplace<Heartbeat>(Heartbeat{.supported_format_level = FormatLevel::level_0}));
      return true;
    }
    if (frame.type == event_notice_type) {
      EventNotice& notice = reset_notice(message);
      body.ptr[1].convert(notice);
      shift_own_record(notice.event, 1);
      shift_episode_records(notice, 1);
    } else if (frame.type == loss_history_type) {
      body.ptr[1].convert(message.emplace<LossHistory>());
    } else {
      object.convert(message);
    }
    return !has_origins || decode_origins(codec::get_array(body.ptr[2]), message);
  } catch (const msgpack::unpack_error&) {
    return false;
  } catch (const msgpack::type_error&) {
    return false;
  }
}

}  // namespace ras

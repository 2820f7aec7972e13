#include "net/goose/pdu.hpp"

#include <limits>

#include "base/files.hpp"
#include "net/goose/data_set.hpp"

namespace ras::goose {
namespace {

enum PduTag : std::uint8_t {
  pdu_tag = 0x61,
  reference_tag = 0x80,
  time_to_live_tag = 0x81,
  data_set_tag = 0x82,
  identifier_tag = 0x83,
  time_tag = 0x84,
  state_number_tag = 0x85,
  sequence_number_tag = 0x86,
  simulation_tag = 0x87,
  revision_tag = 0x88,
  needs_commissioning_tag = 0x89,
  entry_count_tag = 0x8A,
  data_tag = 0xAB,
};

/// Reads the fields of a SEQUENCE in order. A missing or invalid field sets a flag.
class FieldReader {
 public:
  explicit FieldReader(ByteView content) : reader_(content) {}

  std::optional<ByteView> read_optional(PduTag tag) {
    if (reader_.get_remaining().empty() || reader_.get_remaining().front() != tag) {
      return std::nullopt;
    }
    return require(read_ber_element(reader_)).content;
  }
  ByteView read_content(PduTag tag) { return require(read_optional(tag)); }
  std::string_view read_text(PduTag tag) {
    const ByteView content = read_content(tag);
    return {reinterpret_cast<const char*>(content.data()), content.size()};
  }
  std::uint32_t read_number(PduTag tag) {
    const std::uint64_t value = require(decode_ber_unsigned(read_content(tag)));
    has_failed_ |= value > std::numeric_limits<std::uint32_t>::max();
    return static_cast<std::uint32_t>(value);
  }
  /// A BOOLEAN DEFAULT FALSE.
  bool read_flag(PduTag tag) {
    const auto content = read_optional(tag);
    return content && require(decode_ber_unsigned(*content)) != 0;
  }
  TimePoint read_time(PduTag tag) { return require(decode_utc_time(read_content(tag))); }

  bool has_failed() const { return has_failed_; }

 private:
  template <typename T>
  T require(const std::optional<T>& value) {
    has_failed_ |= !value;
    return value.value_or(T{});
  }

  ByteReader reader_;
  bool has_failed_ = false;
};

}  // namespace

std::size_t get_max_encoded_size(const Pdu& pdu) {
  // The tags and lengths, five numbers, two flags and the time.
  constexpr std::size_t max_overhead = 17 + 5 * 7 + 2 * 3 + 10;
  return max_overhead + 2 * pdu.reference.size() + pdu.data_set.size() + pdu.data.size();
}

void append_pdu(Bytes& bytes, const Pdu& pdu) {
  const std::size_t content_offset = begin_ber_element(bytes, pdu_tag);
  append_ber_element(bytes, reference_tag, as_byte_view(pdu.reference));
  append_ber_integer(bytes, time_to_live_tag, pdu.time_to_live.count());
  append_ber_element(bytes, data_set_tag, as_byte_view(pdu.data_set));
  // The default goID is the control block's reference.
  append_ber_element(bytes, identifier_tag, as_byte_view(pdu.reference));
  append_utc_time(bytes, time_tag, pdu.changed_at);
  append_ber_integer(bytes, state_number_tag, pdu.state_number);
  append_ber_integer(bytes, sequence_number_tag, pdu.sequence_number);
  append_ber_integer(bytes, simulation_tag, pdu.is_simulated ? -1 : 0);
  append_ber_integer(bytes, revision_tag, pdu.revision);
  append_ber_integer(bytes, needs_commissioning_tag, pdu.needs_commissioning ? -1 : 0);
  append_ber_integer(bytes, entry_count_tag, pdu.entry_count);
  append_ber_element(bytes, data_tag, pdu.data);
  end_ber_element(bytes, content_offset);
}

std::optional<Pdu> read_pdu(ByteReader& reader) {
  const auto element = read_ber_element(reader);
  if (!element || element->tag != pdu_tag) {
    return std::nullopt;
  }
  FieldReader fields(element->content);
  Pdu pdu;
  pdu.reference = fields.read_text(reference_tag);
  pdu.time_to_live = std::chrono::milliseconds(fields.read_number(time_to_live_tag));
  pdu.data_set = fields.read_text(data_set_tag);
  fields.read_optional(identifier_tag);
  pdu.changed_at = fields.read_time(time_tag);
  pdu.state_number = fields.read_number(state_number_tag);
  pdu.sequence_number = fields.read_number(sequence_number_tag);
  pdu.is_simulated = fields.read_flag(simulation_tag);
  pdu.revision = fields.read_number(revision_tag);
  pdu.needs_commissioning = fields.read_flag(needs_commissioning_tag);
  pdu.entry_count = fields.read_number(entry_count_tag);
  pdu.data = fields.read_content(data_tag);
  return fields.has_failed() ? std::nullopt : std::optional(pdu);
}

}  // namespace ras::goose

#include "substation/journal.hpp"

#include "common/codec.hpp"
#include "protocol/digest.hpp"

namespace ras {
namespace {

constexpr std::uint8_t journal_format_version = 1;

}  // namespace

Bytes encode_journal(const SubstationJournal& journal) {
  return add_checksum(journal_format_version, encode(journal));
}

std::optional<SubstationJournal> decode_journal(ByteView bytes) {
  const auto content = remove_checksum(journal_format_version, bytes);
  return content ? decode<SubstationJournal>(*content) : std::nullopt;
}

}  // namespace ras

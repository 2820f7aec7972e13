#pragma once

#include <string_view>

#include "base/time.hpp"
#include "net/goose/ber.hpp"

namespace ras::goose {

/// One GOOSE message: the goosePdu of IEC 61850-8-1, and the APPID of its frame. It refers to
/// storage that it does not own.
struct Pdu {
  std::uint16_t app_id = 0;
  /// gocbRef.
  std::string_view reference;
  std::chrono::milliseconds time_to_live{};
  std::string_view data_set;
  /// t: when state_number last changed.
  TimePoint changed_at{};
  /// stNum.
  std::uint32_t state_number = 0;
  /// sqNum.
  std::uint32_t sequence_number = 0;
  /// Named "test" in edition 1.
  bool is_simulated = false;
  /// confRev.
  std::uint32_t revision = 0;
  /// ndsCom.
  bool needs_commissioning = false;
  /// numDatSetEntries.
  std::uint32_t entry_count = 0;
  /// The content of allData.
  ByteView data;
};

/// An upper bound on what append_pdu appends.
std::size_t get_max_encoded_size(const Pdu& pdu);
void append_pdu(Bytes& bytes, const Pdu& pdu);
/// Reads a goosePdu, leaving app_id 0 and data unchecked.
std::optional<Pdu> read_pdu(ByteReader& reader);

}  // namespace ras::goose

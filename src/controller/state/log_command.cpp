#include "controller/state/log_command.hpp"

#include "base/codec.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

constexpr std::uint8_t log_format_version = 1;

}  // namespace

Bytes encode_log_command(const LogCommand& command) {
  Bytes payload{log_format_version};
  append_encoded(payload, command);
  return payload;
}

LogCommand decode_log_command(ByteView payload) {
  auto command = !payload.empty() && payload.front() == log_format_version
                     ? decode<LogCommand>(payload.subspan(1))
                     : std::nullopt;
  if (!command) {
    throw InputError("a log entry of {} bytes is not a command of format version {}",
                     payload.size(), log_format_version);
  }
  return std::move(*command);
}

}  // namespace ras

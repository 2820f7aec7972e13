#include "controller/state/log_command.hpp"

#include "base/codec.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

constexpr std::uint8_t log_format_version = 1;

/// Carries a command that an earlier build cannot decode. Such a build reads it as the removal of
/// an acknowledgement that does not exist, and so keeps running during a rolling upgrade.
struct OptionalCommand {
  struct Content {
    std::string alarm_key;
    TimePoint acknowledged_at{};
    Bytes command;

    RAS_FIELDS(alarm_key, acknowledged_at, command)
  };

  std::size_t index = LogCommand(RemoveAcknowledgement{}).index();
  Content content;

  RAS_FIELDS(index, content)
};

/// The effect of no other command may depend on whether such a command has been applied.
bool is_optional(const LogCommand& command) {
  const auto* const commit = std::get_if<CommitOperatorRequest>(&command);
  return std::holds_alternative<RefuseOperatorRequest>(command) ||
         (commit != nullptr && std::holds_alternative<EndSession>(commit->request.command));
}

std::optional<LogCommand> decode_command(ByteView bytes) {
  auto command = decode<LogCommand>(bytes);
  if (command && std::holds_alternative<RemoveAcknowledgement>(*command)) {
    const auto optional = decode<OptionalCommand>(bytes);
    if (optional && !optional->content.command.empty()) {
      // One of a later build is ignored too.
      return decode<LogCommand>(optional->content.command).value_or(*command);
    }
  }
  return command;
}

}  // namespace

Bytes encode_log_command(const LogCommand& command) {
  Bytes payload{log_format_version};
  if (is_optional(command)) {
    append_encoded(payload, OptionalCommand{.content = {.command = encode(command)}});
  } else {
    append_encoded(payload, command);
  }
  return payload;
}

LogCommand decode_log_command(ByteView payload) {
  auto command = !payload.empty() && payload.front() == log_format_version
                     ? decode_command(payload.subspan(1))
                     : std::nullopt;
  if (!command) {
    throw InputError("a log entry of {} bytes is not a command of format version {}",
                     payload.size(), log_format_version);
  }
  return std::move(*command);
}

}  // namespace ras

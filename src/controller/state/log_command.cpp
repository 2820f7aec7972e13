#include "controller/state/log_command.hpp"

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

/// Set in the first byte if the rest is compressed, from level 2. Thousands of substations can
/// state the same report, and their entries would otherwise delay the next table.
constexpr std::uint8_t compression_flag = 0x80;
constexpr std::size_t min_compressed_content_size = 4 << 10;
constexpr std::size_t max_compressed_content_size = 16 << 20;

constexpr std::uint8_t get_log_format_version(FormatLevel level) {
  return 1 + to_number(level);
}

/// The level that the command commits; level_0 if it commits none.
FormatLevel get_raised_level(const LogCommand& command) {
  if (const auto* const raise = std::get_if<RaiseFormatLevel>(&command)) {
    return raise->level;
  }
  const auto* const commit = std::get_if<CommitOperatorRequest>(&command);
  const auto* const finish =
      commit != nullptr ? std::get_if<FinishUpgrade>(&commit->request.command) : nullptr;
  return finish != nullptr ? finish->level : FormatLevel::level_0;
}

/// How many members of Settings a replica of each level keeps.
constexpr std::size_t level_0_settings_member_count = 15;
constexpr std::size_t level_1_settings_member_count = 19;

bool has_member_set_from(const Settings& settings, std::size_t first_index) {
  const Settings defaults;
  const auto members = settings.tie_fields();
  const auto is_any_set = [&]<std::size_t... Index>(std::index_sequence<Index...>) {
    return ((Index >= first_index &&
             std::get<Index>(members) != std::get<Index>(defaults.tie_fields())) ||
            ...);
  };
  return is_any_set(std::make_index_sequence<std::tuple_size_v<decltype(members)>>());
}

template <typename... Alternatives, typename Variant>
bool holds_any_of(const Variant& variant) {
  return (std::holds_alternative<Alternatives>(variant) || ...);
}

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
         (commit != nullptr && holds_any_of<EndSession, HoldUpgrade>(commit->request.command));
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

std::optional<LogCommand> decode_payload(ByteView payload) {
  const int format_version = payload.empty() ? 0 : payload.front() & ~compression_flag;
  if (format_version < get_log_format_version(FormatLevel::level_0) ||
      format_version > get_log_format_version(newest_format_level)) {
    return std::nullopt;
  }
  Bytes decompressed;
  ByteView content = payload.subspan(1);
  if ((payload.front() & compression_flag) != 0) {
    // No command is empty.
    content = decompressed =
        decompress_bytes(content, max_compressed_content_size).value_or(Bytes{});
  }
  auto command = decode_command(content);
  if (command && get_raised_level(*command) > newest_format_level) {
    command.reset();
  }
  return command;
}

}  // namespace

TripOrder make_manual_shed_order(const CommitOperatorRequest& command) {
  constexpr Duration manual_shed_life = 3s;
  return {.cause = TripCause::manual,
          .feeders = command.result.feeders,
          .issued_at = command.decided_at,
          .expires_at = command.decided_at + manual_shed_life,
          .request_id = command.request.request_id};
}

std::optional<TripOrder> find_trip_order(const LogCommand& command) {
  if (const auto* const makeup = std::get_if<CommitMakeup>(&command)) {
    return makeup->order;
  }
  if (const auto* const loop = std::get_if<CommitLoopAction>(&command)) {
    return loop->action.order;
  }
  const auto* const accepted = std::get_if<CommitOperatorRequest>(&command);
  return accepted != nullptr && std::holds_alternative<ShedManually>(accepted->request.command)
             ? std::optional(make_manual_shed_order(*accepted))
             : std::nullopt;
}

FormatLevel get_required_format_level(const OperatorCommand& command) {
  const auto* const model_change = std::get_if<ChangeModel>(&command);
  const auto* const change =
      model_change != nullptr ? &model_change->settings : std::get_if<ChangeSettings>(&command);
  const auto* const shed = std::get_if<ShedManually>(&command);
  const auto* const restoration = std::get_if<RestoreFeeders>(&command);
  // Each level has appended its alternatives to those of the previous one.
  if (command.index() > OperatorCommand(ClearBreakerFailures{}).index() ||
      (change != nullptr && has_member_set_from(change->settings, level_1_settings_member_count)) ||
      (restoration != nullptr && !restoration->selected_feeders.empty())) {
    return FormatLevel::level_2;
  }
  if (command.index() > OperatorCommand(FinishUpgrade{}).index() ||
      (change != nullptr && has_member_set_from(change->settings, level_0_settings_member_count)) ||
      (shed != nullptr && shed->is_relief)) {
    return FormatLevel::level_1;
  }
  return FormatLevel::level_0;
}

FormatLevel get_required_format_level(const LogCommand& command) {
  if (const auto* const commit = std::get_if<CommitOperatorRequest>(&command)) {
    return get_required_format_level(commit->request.command);
  }
  if (const auto* const commit = std::get_if<CommitTable>(&command)) {
    return commit->table.image.header.format_level;
  }
  if (const auto* const records = std::get_if<RecordTrips>(&command)) {
    const bool has_unit_opening =
        std::ranges::any_of(records->statements, [](const NodeStatement& stated) {
          const auto* const opening = std::get_if<UncommandedOpening>(&stated.statement);
          return opening != nullptr && opening->actuator.is_unit();
        });
    if (has_unit_opening) {
      return FormatLevel::level_2;
    }
    return records->statements.empty() ? FormatLevel::level_0 : FormatLevel::level_1;
  }
  if (command.index() > LogCommand(CommitLoopAction{}).index()) {
    return FormatLevel::level_2;
  }
  return command.index() <= LogCommand(RaiseFormatLevel{}).index() ? FormatLevel::level_0
                                                                   : FormatLevel::level_1;
}

Bytes encode_log_command(const LogCommand& command, FormatLevel level) {
  level = std::max(level, get_raised_level(command));
  Bytes payload{get_log_format_version(level)};
  if (level == FormatLevel::level_0 && is_optional(command)) {
    append_encoded(payload, OptionalCommand{.content = {.command = encode(command)}});
  } else {
    append_encoded(payload, command);
  }
  if (level >= FormatLevel::level_2 && std::holds_alternative<RecordTrips>(command) &&
      payload.size() >= min_compressed_content_size &&
      payload.size() <= max_compressed_content_size) {
    const Bytes frame = compress_bytes(ByteView(payload).subspan(1));
    payload.resize(1);
    payload.front() |= compression_flag;
    payload.insert(payload.end(), frame.begin(), frame.end());
  }
  return payload;
}

bool is_log_command(ByteView payload) {
  return decode_payload(payload).has_value();
}

LogCommand decode_log_command(ByteView payload) {
  auto command = decode_payload(payload);
  if (!command) {
    throw InputError("a log entry of {} bytes is not a command of format level {} or below",
                     payload.size(), to_number(newest_format_level));
  }
  return std::move(*command);
}

}  // namespace ras

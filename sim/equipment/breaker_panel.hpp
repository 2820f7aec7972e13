#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/message_order.hpp"
#include "net/goose/port.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/equipment/shared_grid.hpp"

namespace ras::sim {

/// The breakers of one substation. A breaker obeys the level of its trip and close inputs and
/// remembers no event, so it hides no repeated or late command.
class BreakerPanel {
 public:
  BreakerPanel(std::span<const Publication> publications, const SharedGrid& shared,
               SubstationId substation, const std::filesystem::path& record_directory);

  /// Operates the breakers, and appends the feeders whose breaker moved.
  void handle_message(const goose::ReceivedPdu& message, std::vector<FeederId>& moved_feeders);
  /// Appends the commands handled so far to breakers.jsonl.
  void write_records();

 private:
  struct Input {
    Publication publication;
    goose::MessageOrder order;
  };
  struct HandledCommand {
    BreakerCommand command;
    TimePoint received_at;
    float load_mw = 0;
    bool is_test = false;
    bool is_expired = false;
    bool has_operated = false;
  };

  HandledCommand apply_command(const BreakerCommand& command, bool is_test, TimePoint received_at);

  const SharedGrid& shared_;
  SubstationId substation_;
  std::vector<Input> inputs_;
  std::vector<goose::Member> members_;
  std::vector<HandledCommand> handled_;
  RecordFile records_;
};

}  // namespace ras::sim

#pragma once

#include "field/field_node.hpp"
#include "field/substation/breaker_bank.hpp"
#include "field/substation/journal.hpp"
#include "field/substation/selection_log.hpp"
#include "field/substation/unit_bank.hpp"

namespace ras {

/// What the parts of a SubstationNode share.
struct SubstationContext {
  const NodeClock& clock;
  const TableStore& tables;
  const EventLog& events;
  TableReceiver& table_receiver;
  ConfirmationQueue& confirmations;
  BreakerBank& breakers;
  Journal& journal;
  OutputGate& outputs;
  SelectionLog& selections;
  UnitBank& units;
  std::vector<TripWait>& waits;
};

}  // namespace ras

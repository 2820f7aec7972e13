/*
 * The amount that a storm sheds as it moves from table to table, and across a restoration.
 *
 * Every loss needs one feeder. A table lists the feeders that its snapshot has closed, and its entry
 * for n open losses is the first n of them, or one more if it has withdrawn the headroom. Snapshots
 * fall anywhere between the losses, and telemetry shows a shed at any later time. A detector that a
 * partition has cut off names any table that is still in use. The operator may reverse the order of
 * the feeders, and may restore them.
 *
 * The model has one zone. Each zone of the product applies this rule to its own feeders.
 *
 * Properties: no loss uses a table that has a restored loss open. The open feeders are as many as the
 * losses, plus at most the withdrawn headroom. That holds across a change of the order, and
 * missed or expired tables. The exception is a loss that has used a table from before a reclose.
 *
 * Each of these macros removes one mechanism, and must break a property:
 *   NO_APPLIED_LOSSES  a snapshot has only the sheds that telemetry shows
 *   NO_CARRIED_LOSSES  a new table starts with no open loss
 *   NO_TOP_UP          a loss opens only what it adds to the entry
 *   NO_TOP_UP_LIMIT    a loss opens the whole entry, whatever the earlier ones have opened
 *   NO_RECLOSE_WAIT    feeders reclose while a table from before the last loss is in use
 */

#define LOSS_COUNT 5
#define TABLE_COUNT 4
#define FEEDER_COUNT 7
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Table {
  /* It covers the losses below this index. */
  byte covered_count;
  byte restored_count;
  short open_feeders;
  bool is_reversed;
  bool has_no_headroom
}

Table tables[TABLE_COUNT];
byte named_table[LOSS_COUNT];
short targets[LOSS_COUNT];
byte oldest_table;
byte newest_table;
byte loss_count;
byte restored_count;
short open_feeders;
short measured_feeders;
bool is_reversed;
bool has_snapshot;
bool has_withdrawn_headroom;
bool has_missed_reclose;

hidden byte position, feeder, remaining, version, entry_size;
hidden short entry, earlier_entry, carried_feeders;

inline compute_entry(result, open_count) {
  result = 0;
  remaining = (open_count > 0 -> open_count + tables[version].has_no_headroom : 0);
  for (position : 0 .. FEEDER_COUNT - 1) {
    feeder = (tables[version].is_reversed -> FEEDER_COUNT - 1 - position : position);
    if
    :: remaining > 0 && !(tables[version].open_feeders >> feeder & 1) ->
       result = result | 1 << feeder;
       remaining--
    :: else
    fi
  }
}

inline choose_version() {
  version = 0;
  for (position : 0 .. loss_count) {
    version = MAX(version, named_table[position])
  }
  for (position : tables[version].covered_count .. loss_count) {
    if
    :: named_table[position] >= oldest_table &&
       tables[named_table[position]].covered_count == tables[version].covered_count ->
       version = named_table[position];
       break
    :: else
    fi
  }
}

inline count_feeders(result, feeders) {
  result = 0;
  for (position : 0 .. FEEDER_COUNT - 1) {
    result = result + ((feeders) >> position & 1)
  }
}

#ifdef NO_TOP_UP_LIMIT
#define IS_SHORT true
#else
#define IS_SHORT (remaining < entry_size)
#endif

inline shed_for_loss() {
  choose_version();
#ifdef NO_CARRIED_LOSSES
  if
  :: loss_count > 0 && named_table[loss_count - 1] < version -> tables[version].covered_count = loss_count
  :: else
  fi;
#endif
  compute_entry(entry, loss_count + 1 - tables[version].covered_count);
  compute_entry(earlier_entry, loss_count - tables[version].covered_count);
  carried_feeders = 0;
  for (position : tables[version].covered_count .. loss_count) {
    carried_feeders = carried_feeders | targets[position]
  }
  targets[loss_count] = entry & ~earlier_entry & ~carried_feeders;
#ifndef NO_TOP_UP
  count_feeders(entry_size, entry);
  count_feeders(remaining, carried_feeders | targets[loss_count]);
  for (feeder : 0 .. FEEDER_COUNT - 1) {
    if
    :: ((earlier_entry & ~carried_feeders) >> feeder & 1) && IS_SHORT ->
       targets[loss_count] = targets[loss_count] | 1 << feeder;
       remaining++
    :: else
    fi
  }
#endif
  has_missed_reclose = has_missed_reclose || tables[version].restored_count < restored_count;
  assert(tables[version].covered_count >= restored_count);
  open_feeders = open_feeders | targets[loss_count];
  loss_count++;
  count_feeders(remaining, open_feeders);
  assert(has_missed_reclose || (remaining >= loss_count - restored_count &&
                                remaining <= loss_count - restored_count + has_withdrawn_headroom))
}

init {
end:
  do
  :: atomic {
       loss_count < LOSS_COUNT;
       named_table[loss_count] = oldest_table;
       do
       :: named_table[loss_count] < newest_table -> named_table[loss_count]++
       :: break
       od;
       shed_for_loss()
     }
  :: measured_feeders = open_feeders
  :: d_step {
       /* The snapshot. The table is used only from its activation, below. */
       newest_table + 1 < TABLE_COUNT;
       tables[newest_table + 1].covered_count = loss_count;
       tables[newest_table + 1].restored_count = restored_count;
       tables[newest_table + 1].is_reversed = is_reversed;
#ifdef NO_APPLIED_LOSSES
       tables[newest_table + 1].open_feeders = measured_feeders;
#else
       tables[newest_table + 1].open_feeders = open_feeders;
#endif
       has_snapshot = true
     }
  :: d_step { has_snapshot; has_snapshot = false; newest_table++ }
  :: d_step { oldest_table < newest_table; oldest_table++ }
  :: is_reversed = true
  :: d_step {
       has_snapshot && !has_withdrawn_headroom;
       has_withdrawn_headroom = true;
       tables[newest_table + 1].has_no_headroom = true
     }
  :: d_step {
#ifndef NO_RECLOSE_WAIT
       tables[oldest_table].covered_count == loss_count;
#endif
       restored_count = loss_count;
       open_feeders = 0;
       measured_feeders = 0
     }
  od
}

/*
 * The choice of an event's version (src/scheme/protocol/episode.hpp), across one table switch.
 *
 * Two losses occur at any times. The first has a second detector, which reports at once, a tick later or
 * never. Each detector gets the new table at any time or never, and so with its settlement. The first
 * loss's detectors may restart and lose it. The new table may cover more than the old one, and the
 * substation may lack it. Each report arrives within MAX_DELAY in any order, or a partition drops it.
 *
 * Properties: the substation acts within MAX_DELAY of the latest report that it waits for, never on
 * the default. It acts on the version that all the reports give, so all substations agree, unless a
 * report was dropped, or it lacks the new table and a detector names none. Clocks are exact.
 *
 * Each of these macros removes one mechanism, and must break the agreement:
 *   NO_NAMED_TABLE     the substation uses the version that is active when it acts
 *   NO_EARLIEST_TABLE  each event uses the table that it names
 *   NO_RELEASE_ORDER   of the reports of a loss, the one with the newer table wins
 *   NO_GUARD           a settled table is not held just after its activation
 *   NO_HOLD            a table that is not settled is not held
 *   NO_RESTART_RULE    a restarted detector names the older table
 */

#define MAX_DELAY 2
#define ACTIVATION_TIME 1
#define LAST_DETECTION_TIME 4
#define LOSS_COUNT 2
/* Detectors 2n and 2n + 1 report loss n. */
#define DETECTOR_COUNT 3
#define NO_REPORT 0
#define NO_TABLE 1
#define OLD_TABLE 2
#define NEW_TABLE 3
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Report {
  byte table;
  byte detected_at;
  byte release_at
}

byte now;
byte table_holders;
byte acknowledgers;
byte restarted;
byte reporters;
byte settled_at;
byte lost_at[LOSS_COUNT];
bool covers_more;
byte substitute_table;
bool may_disagree;
Report in_flight[DETECTOR_COUNT];
/* The preferred report of each loss: among those that have arrived, and among all. */
Report known[LOSS_COUNT];
Report final[LOSS_COUNT];
byte used_table[LOSS_COUNT];

#define IS_SETTLED (acknowledgers == (1 << DETECTOR_COUNT) - 1)
#ifdef NO_RELEASE_ORDER
#define GET_RANK(report) (64 * (NEW_TABLE - report.table) + report.release_at)
#else
#define GET_RANK(report) (64 * report.release_at + 8 * report.detected_at + NEW_TABLE - report.table)
#endif

inline keep_preferred(kept, report) {
  if
  :: kept.table == NO_REPORT || GET_RANK(report) < GET_RANK(kept) ->
     kept.table = report.table;
     kept.detected_at = report.detected_at;
     kept.release_at = report.release_at
  :: else
  fi
}

inline stamp(report, detector) {
  report.detected_at = now;
  if
  :: now >= ACTIVATION_TIME && HAS_BIT(table_holders, detector) -> report.table = NEW_TABLE
#ifndef NO_RESTART_RULE
  :: now >= ACTIVATION_TIME && HAS_BIT(restarted & ~table_holders, detector) ->
     report.table = NO_TABLE;
     may_disagree = may_disagree || substitute_table == OLD_TABLE
#endif
  :: else -> report.table = OLD_TABLE
  fi;
  if
  :: now < ACTIVATION_TIME ->
     /* The old table was settled long ago, and its successor is not due. */
     report.release_at = now
  :: now >= ACTIVATION_TIME && IS_SETTLED && report.table == NEW_TABLE ->
#ifdef NO_GUARD
     report.release_at = now
#else
     report.release_at = MAX(now, MAX(ACTIVATION_TIME, settled_at) + MAX_DELAY)
#endif
  :: now >= ACTIVATION_TIME ->
     /* The table is not settled, its settlement was lost, or its successor is due. */
#ifdef NO_HOLD
     report.release_at = MAX(now, ACTIVATION_TIME + MAX_DELAY)
#else
     report.release_at = now + MAX_DELAY
#endif
  fi
}

proctype detector(byte self) {
  byte loss = self / 2;
end:
  do
  :: d_step {
       !HAS_BIT(table_holders, self) && now <= LAST_DETECTION_TIME;
       table_holders = table_holders | (1 << self);
       settled_at = (HAS_BIT(acknowledgers, self) -> settled_at : now);
       acknowledgers = acknowledgers | (1 << self)
     }
  :: d_step {
       loss == 0 && !HAS_BIT(restarted | reporters, self) && now <= LAST_DETECTION_TIME;
       restarted = restarted | (1 << self);
       table_holders = table_holders & ~(1 << self)
     }
  :: atomic {
       !HAS_BIT(reporters, self) && now <= LAST_DETECTION_TIME &&
       (self % 2 == 0 -> loss == 0 || HAS_BIT(reporters, 0)
                       : HAS_BIT(reporters, self - 1) && now <= lost_at[loss] + 1);
       reporters = reporters | (1 << self);
       lost_at[loss] = now;
       stamp(in_flight[self], self);
       keep_preferred(final[loss], in_flight[self])
     }
  :: atomic {
       in_flight[self].table != NO_REPORT;
       if
       :: keep_preferred(known[loss], in_flight[self])
       :: may_disagree = true
       fi;
       in_flight[self].table = NO_REPORT;
       in_flight[self].detected_at = 0;
       in_flight[self].release_at = 0
     }
  od
}

#define GET_NAMED(report) (report.table == NO_TABLE -> substitute_table : report.table)
#define FOLLOWS_OTHER(log, loss) \
  (log[1 - loss].table != NO_REPORT && log[1 - loss].detected_at < log[loss].detected_at + loss)
#define CHOOSE_TABLE(log, loss)                                                     \
  (!FOLLOWS_OTHER(log, loss) -> GET_NAMED(log[loss])                                \
   : (covers_more -> MAX(GET_NAMED(log[loss]), GET_NAMED(log[1 - loss])) : GET_NAMED(log[1 - loss])))

/* MAX_DELAY includes a margin, so a report that is due arrives before a hold ends. */
#define IS_DUE(index) (in_flight[index].table != NO_REPORT && now >= in_flight[index].detected_at + MAX_DELAY)
#define HAS_DUE_REPORT (IS_DUE(0) || IS_DUE(1) || IS_DUE(2))
#define CAN_ACT(loss)                                                               \
  (known[loss].table != NO_REPORT && used_table[loss] == 0 && !HAS_DUE_REPORT &&    \
   now >= known[loss].release_at && (!FOLLOWS_OTHER(known, loss) || now >= known[1 - loss].release_at))

proctype substation(byte loss) {
end:
  d_step {
    CAN_ACT(loss);
#if defined(NO_NAMED_TABLE)
    used_table[loss] = (now >= ACTIVATION_TIME -> NEW_TABLE : OLD_TABLE);
#elif defined(NO_EARLIEST_TABLE)
    used_table[loss] = GET_NAMED(known[loss]);
#else
    used_table[loss] = CHOOSE_TABLE(known, loss);
#endif
    assert(used_table[loss] >= OLD_TABLE && now <= known[loss].detected_at + MAX_DELAY)
  }
}

#define AGREES(loss) (final[loss].table == NO_REPORT || used_table[loss] == CHOOSE_TABLE(final, loss))

init {
  atomic {
    select(covers_more : 0 .. 1);
    select(substitute_table : OLD_TABLE .. NEW_TABLE);
    run detector(0); run detector(1); run detector(2);
    run substation(0); run substation(1)
  }
  do
  :: d_step {
       now <= LAST_DETECTION_TIME + MAX_DELAY && !HAS_DUE_REPORT && !CAN_ACT(0) && !CAN_ACT(1);
       now++
     }
  :: now > LAST_DETECTION_TIME + MAX_DELAY -> break
  od;
  assert(may_disagree || (AGREES(0) && AGREES(1)))
}

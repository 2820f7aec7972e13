/*
 * The exclusion of an absent controller (src/raft/consensus.hpp), for five nodes.
 *
 * Leaders move node 4 through the phases of an exclusion, one log entry for each. Any node may
 * restart, on its own disk or on an older one. A recovery whose best log says ESTABLISHED does not
 * hear node 4. An election and a recovery are single steps here; recovery.pml justifies that.
 *
 * Property: no majority of recovered nodes can elect a node that lacks a committed entry.
 * Assumption: at most two nodes restart. Each macro below weakens the rule, and must break the
 * property:
 *   OMIT_ALWAYS      a recovery leaves out a node that is down, with no exclusion
 *   OMIT_PENDING     a recovery leaves it out in the phase PENDING too
 *   COUNT_EXCLUDED   a majority may count the excluded node
 *   DIRECT_RETURN    ESTABLISHED is followed by NONE
 */

#define NODE_COUNT 5
#define MAJORITY 3
#define ABSENT 4
/* Nodes 1 to 3 are interchangeable, and node 0 is the first leader. */
#define CANDIDATES (BIT(1) | BIT(ABSENT))
#define MAX_RESTARTS 2
#ifndef MAX_ENTRY
#define MAX_ENTRY 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 1
#endif

#define NONE 0
#define PENDING 1
#define ESTABLISHED 2

/* Sets of nodes and of entries are bit masks. */
#define ALL_NODES 31
#define BIT(element) (1 << (element))
#define CONTAINS(set, element) (((set) >> (element)) & 1)
#define COUNT(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))

/* Entries are numbered in order of creation. Entry 0 is in every log. */
byte newest_entry;
byte entry_term[MAX_ENTRY + 1];
byte entry_phase[MAX_ENTRY + 1];
byte entry_log[MAX_ENTRY + 1]; /* the entries after entry 0 in the log that ends here */
byte committed;
byte first_pending; /* the PENDING entries that follow NONE */

byte last[NODE_COUNT];
byte term[NODE_COUNT];
byte leaders = BIT(0);
byte recovering;
byte restart_count;

hidden byte other;
hidden byte members;
hidden byte best;
hidden byte candidate;

#define PHASE(node) entry_phase[last[node]]
#define RANK(entry) (8 * entry_term[entry] + (entry))
#ifdef COUNT_EXCLUDED
#define IS_MAJORITY(node, set) (COUNT(set) >= MAJORITY)
#else
#define IS_MAJORITY(node, set) \
  (COUNT(set) - (PHASE(node) != NONE && CONTAINS(set, ABSENT)) >= MAJORITY)
#endif
#if defined(OMIT_ALWAYS)
#define MIN_OMITTED_PHASE NONE
#elif defined(OMIT_PENDING)
#define MIN_OMITTED_PHASE PENDING
#else
#define MIN_OMITTED_PHASE ESTABLISHED
#endif
#ifdef DIRECT_RETURN
#define RETURN_PHASE(node) NONE
#else
#define RETURN_PHASE(node) (PHASE(node) - 1)
#endif
#define CAN_APPEND(node) \
  (CONTAINS(leaders, node) && newest_entry < MAX_ENTRY && (entry_log[last[node]] & ~committed) == 0)

inline append_entry(node, phase) {
  newest_entry++;
  entry_term[newest_entry] = term[node];
  entry_phase[newest_entry] = phase;
  first_pending = first_pending | (PHASE(node) == NONE && phase == PENDING -> BIT(newest_entry) : 0);
  entry_log[newest_entry] = entry_log[last[node]] | BIT(newest_entry);
  last[node] = newest_entry
}

/* Sets members to the recovered nodes whose logs are not better than the node's. */
inline find_voters(node) {
  members = 0;
  for (other : 0 .. NODE_COUNT - 1) {
    members = members | (RANK(last[other]) <= RANK(last[node]) -> BIT(other) : 0)
  }
  members = (CONTAINS(recovering, node) -> 0 : members & ~recovering)
}

inline check_property() {
  for (candidate : 0 .. NODE_COUNT - 1) {
    find_voters(candidate);
    assert(!IS_MAJORITY(candidate, members) || (committed & ~entry_log[last[candidate]]) == 0)
  }
  skip
}

inline restart(node) {
  recovering = recovering | BIT(node);
  leaders = leaders & ~BIT(node);
  restart_count++
}

/* The steps that a node takes with the set of nodes that it hears, itself included. */
proctype quorum(byte node; byte set) {
end:
  do
  :: d_step {
       CONTAINS(CANDIDATES, node) && term[node] < MAX_TERM &&
           newest_entry < MAX_ENTRY && IS_MAJORITY(node, set);
       find_voters(node);
       for (other : 0 .. NODE_COUNT - 1) {
         members = members & ~(term[other] > term[node] -> BIT(other) : 0)
       }
       if
       :: (set & ~members) == 0 ->
          best = term[node] + 1;
          for (other : 0 .. NODE_COUNT - 1) {
            term[other] = (CONTAINS(set, other) -> best : term[other])
          }
          leaders = (leaders & ~set) | BIT(node);
          append_entry(node, PHASE(node))
       :: else
       fi
     }
  :: d_step {
       CONTAINS(recovering, node);
       best = last[node];
       for (other : 0 .. NODE_COUNT - 1) {
         best = (CONTAINS(set, other) && RANK(last[other]) > RANK(best) -> last[other] : best)
       }
       members = ALL_NODES & ~(entry_phase[best] >= MIN_OMITTED_PHASE -> BIT(ABSENT) & ~set : 0);
       if
       :: (members & ~set) == 0 || COUNT(members & (~set | recovering)) < MAJORITY ->
          for (other : 0 .. NODE_COUNT - 1) {
            term[node] =
                (CONTAINS(set, other) && term[other] > term[node] -> term[other] : term[node])
          }
          last[node] = best;
          recovering = recovering & ~BIT(node);
          check_property()
       :: else
       fi
     }
  od
}

/* The steps that a node takes with one peer, or with one entry of its log. */
proctype pair(byte node; byte element) {
end:
  do
  :: d_step {
       element < NODE_COUNT && CONTAINS(leaders, node) && element != node &&
           !CONTAINS(recovering, element) && term[element] <= term[node];
       term[element] = term[node];
       last[element] = last[node];
       leaders = leaders & ~BIT(element);
       members = 0;
       for (other : 0 .. NODE_COUNT - 1) {
         members =
             members | (last[other] == last[node] && term[other] == term[node] -> BIT(other) : 0)
       }
       committed =
           committed | (IS_MAJORITY(node, members & ~recovering) -> entry_log[last[node]] : 0);
       check_property()
     }
  :: d_step {
       restart_count < MAX_RESTARTS && (element == 0 || CONTAINS(entry_log[last[node]], element));
       last[node] = element;
       term[node] = entry_term[element];
       restart(node)
     }
  od
}

proctype leader(byte node) {
end:
  do
  :: d_step { CAN_APPEND(node) && PHASE(node) != ESTABLISHED; append_entry(node, PHASE(node) + 1) }
  :: d_step { CAN_APPEND(node) && PHASE(node) != NONE; append_entry(node, RETURN_PHASE(node)) }
  :: d_step {
       /* Withdraws an uncommitted PENDING that follows NONE in the leader's own term. */
       CONTAINS(leaders, node) && newest_entry < MAX_ENTRY && PHASE(node) == PENDING &&
           CONTAINS(first_pending, last[node]);
       append_entry(node, NONE)
     }
  :: d_step { CAN_APPEND(node); append_entry(node, PHASE(node)) }
  od
}

init {
  byte node;
  byte element;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      run leader(node);
      for (element : 0 .. ALL_NODES) {
        if
        :: CONTAINS(element, node) && COUNT(element) >= MAJORITY -> run quorum(node, element)
        :: else
        fi;
        if
        :: element < NODE_COUNT || element <= MAX_ENTRY -> run pair(node, element)
        :: else
        fi
      }
    }
  }
}

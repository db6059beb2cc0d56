/* Sets of up to five nodes as bit masks, for the models of the job records. */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif

#define MAJORITY (REPLICA_COUNT / 2 + 1)
#define HALF ((REPLICA_COUNT + 1) / 2) /* The fewest nodes that intersect every majority. */
#define MAX_FAULTY_COUNT (REPLICA_COUNT - MAJORITY)
#define ALL_NODES ((1 << REPLICA_COUNT) - 1)
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) >> (node)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ADD(set, nodes) set = set | (nodes)
#define REMOVE(set, nodes) set = set & ~(nodes)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define MIN(first, second) ((first) < (second) -> (first) : (second))
#define WHEN(condition, statements) if :: condition -> statements :: else fi

/* Applies `statement` to one node that satisfies `condition`. */
#define FOR_ANY_NODE(condition, statement)                         \
  if                                                               \
  :: d_step { condition(0) -> statement(0) }                       \
  :: d_step { condition(1) -> statement(1) }                       \
  :: d_step { condition(2) -> statement(2) }                       \
  :: d_step { REPLICA_COUNT > 3 && condition(3) -> statement(3) }  \
  :: d_step { REPLICA_COUNT > 4 && condition(4) -> statement(4) }  \
  fi

/*
 * Seeds: snapshots without candidates (src/engine/log/seed_snapshot.h, docs/recovery.md).
 *
 * Four positions lie in two bands, and are connected in any way. A set of positions is a bit mask.
 * A step completes a band from the inner moves of its previous depth and from its candidates, and
 * sends the crossing moves of the result. It omits one whose target has an inner neighbor that the
 * same kind of move reaches from a parent. It also omits the exclusive move of an arrival, a
 * candidate that such a move has reached (MatrixPlan::exclusive_moves). Seeds are no arrivals.
 * Before any step, any bands replace their input with their seed of the next step, while the others
 * keep theirs. That is also the cut of a running step (src/engine/round/step_cut.h), whose runs can
 * still hold candidates of its finished bands.
 *
 * Property: every step leaves exactly the two depths of a breadth-first search.
 */

#define POSITION_COUNT 4
#define BAND(index) (3 << 2 * (index))
#define HAS(mask, position) (((mask) >> (position)) & 1)
#define DEPTH(depth) depths[(depth) + 2]

byte neighbors[POSITION_COUNT];
byte depths[POSITION_COUNT + 3]; /* Ghost. */

/* The input of a step, by role. */
byte older, previous, candidates, arrivals, passed_on;

inline connect(first, second) {
  if
  :: neighbors[first] = neighbors[first] | 1 << second;
     neighbors[second] = neighbors[second] | 1 << first
  :: skip
  fi
}

inline search_breadth_first() {
  DEPTH(0) = 1;
  for (depth : 1 .. POSITION_COUNT) {
    for (position : 0 .. POSITION_COUNT - 1) {
      DEPTH(depth) = DEPTH(depth) | (HAS(DEPTH(depth - 1), position) -> neighbors[position] : 0)
    }
    DEPTH(depth) = DEPTH(depth) & ~(DEPTH(depth - 1) | DEPTH(depth - 2))
  }
  skip
}

inline load_seeds(bands) {
  older = older & ~bands;
  previous = previous & ~bands;
#ifndef OMIT_FILTER_OF_PARTIAL_RUNS
  candidates = candidates & ~bands;
#endif
  arrivals = arrivals & candidates;
  candidates = candidates | DEPTH(depth) & bands;
#if defined(OMIT_SEPARATE_ROLE)
  previous = previous | DEPTH(depth - 1) & bands
#elif !defined(OMIT_OLDER_DEPTH)
  passed_on = DEPTH(depth - 1) & bands
#endif
}

/* The only inner neighbor of a position is position ^ 1. Its exclusive move is to position ^ 2. */
inline run_step() {
  completed = candidates;
  for (position : 0 .. POSITION_COUNT - 1) {
    completed = completed | (HAS(previous, position) -> neighbors[position] & BAND(position / 2) : 0)
  }
  completed = completed & ~(older | previous);
  candidates = 0;
  next_arrivals = 0;
  for (position : 0 .. POSITION_COUNT - 1) {
    for (target : 0 .. POSITION_COUNT - 1) {
      if
      :: HAS(completed, position) && position / 2 != target / 2 && HAS(neighbors[position], target) &&
         !(HAS(arrivals, position) && target == (position ^ 2)) &&
         !(HAS(previous, position ^ 1) && HAS(neighbors[position ^ 1], target ^ 1) &&
           HAS(neighbors[target], target ^ 1)) ->
         candidates = candidates | 1 << target;
         next_arrivals = next_arrivals | (target == (position ^ 2)) << target
      :: else
      fi
    }
  }
  arrivals = next_arrivals;
  older = previous | passed_on;
  previous = completed;
  passed_on = 0
}

active proctype Search() {
  byte depth, position, target, completed, next_arrivals, seeded;

  connect(0, 1); connect(0, 2); connect(0, 3); connect(1, 2); connect(1, 3); connect(2, 3);
  d_step { search_breadth_first() }
  candidates = 1;
  for (depth : 0 .. POSITION_COUNT) {
    if
    :: seeded = 0
    :: seeded = BAND(0)
    :: seeded = BAND(1)
    :: seeded = BAND(0) | BAND(1)
    fi;
    d_step { load_seeds(seeded); run_step() }
    assert(previous == DEPTH(depth) && older == DEPTH(depth - 1))
  }
}

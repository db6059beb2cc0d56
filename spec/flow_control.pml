/*
 * Credit in one round on a grid of 2 x 2 (RoundExchange::grant_credits).
 *
 * A member has one peer per stage, and may have one frame without credit on each link. A frame that
 * arrives in stage 0 can need relaying in stage 1. While its queues are full, a member produces
 * nothing, and withholds the credit of the stages before the last one that has queued frames. A
 * frame for a member with smaller tasks can leave in parts, each of which needs credit.
 *
 * Properties: the queues are bounded, and the members never all wait for credit.
 */


#define LINK(member, stage) ((member) * 2 + (stage))
#define PEER_LINK(stage) LINK(_pid ^ (1 << (stage)), stage)
#define IS_FULL (queued_counts[LINK(_pid, 0)] + queued_counts[LINK(_pid, 1)] > 0)

#if defined(OMIT_BACKPRESSURE)
#define MAY_GRANT(stage) true
#elif defined(OMIT_CREDIT_OF_LATER_STAGES)
#define MAY_GRANT(stage) (!IS_FULL)
#else
#define MAY_GRANT(stage) (stage == 1 || queued_counts[LINK(_pid, 1)] == 0)
#endif

mtype = { has_credit, in_transit, uncredited };
mtype link_states[8] = has_credit;
byte queued_counts[8];

inline serve_link(stage) {
  if
  :: queued_counts[LINK(_pid, stage)] > 0 && link_states[LINK(_pid, stage)] == has_credit ->
    if
    :: queued_counts[LINK(_pid, stage)]--
    :: skip /* Only a part leaves. */
    fi;
    link_states[LINK(_pid, stage)] = in_transit
  :: link_states[PEER_LINK(stage)] == in_transit ->
    link_states[PEER_LINK(stage)] = uncredited;
    if
    :: stage == 0 -> queued_counts[LINK(_pid, 1)]++; assert(queued_counts[LINK(_pid, 1)] <= 2)
    :: skip
    fi
  :: link_states[PEER_LINK(stage)] == uncredited && MAY_GRANT(stage) ->
    link_states[PEER_LINK(stage)] = has_credit
  fi
}

active [4] proctype Member() {
end:
  do
  :: atomic {
      !IS_FULL ->
      if
      :: queued_counts[LINK(_pid, 0)]++
      :: queued_counts[LINK(_pid, 1)]++
      fi
    }
  :: atomic { serve_link(0) }
  :: atomic { serve_link(1) }
  od
}

/* The members produce without end, so the model can stop only in a deadlock. */
active proctype DeadlockMonitor() {
  timeout -> assert(false)
}

/* A transfer of two groups: src/protocol/transfer. They have one vote, and either end may drop one of
 * them until the consent. commit.pml has the voter ids and the other roads of the result.
 *
 * Messages are flags, as there. Each carries its sender's drops, so there is a flag for each set of
 * them, and an old message may arrive after a new one.
 *
 * Safety: no group runs twice, is read while it runs, or loses its last copy before it has committed.
 * Progress: once the two ends can talk, each group runs. Without the destination all stay, unless
 * the commit was granted. */

#define ALL 3 /* a set of groups has a bit for each */
#define HAS(flags, set) ((flags) & (1 << (set)))
#define POST(flags, set) flags = flags | (1 << (set))
#define OTHERS(set) (ALL & ~(set))

mtype:source = { stopping, copying, sealed, voting, withdrawing, left, stayed };
mtype:destination = { receiving, ready, requesting, committed, aborted, forgotten };
mtype:vote = { open, commit_granted, abort_granted };

mtype:source s_stage = stopping;
mtype:destination d_stage = receiving;
mtype:vote w_vote = open;
byte s_dropped, d_dropped, sent, rebuilt;
bool s_granted, was_sealed;

byte s_notice, consent, d_notice, d_ready; /* flags for each set of drops */
bool asked_commit, asked_abort, told_commit, told_abort;

/* What an observer knows. */
byte runs_at_source = ALL, runs_at_destination, killed_at_source;

#define IN_DOUBT (s_stage == voting || s_stage == withdrawing)
#define S_MAY_DROP (s_stage == stopping || s_stage == copying || s_stage == sealed)
#define D_MAY_DROP (d_stage == receiving || d_stage == ready)

inline stay() { s_stage = stayed; runs_at_source = ALL }

inline abort() {
  if
  :: S_MAY_DROP -> stay()
  :: s_stage == voting -> s_stage = withdrawing; asked_abort = true
  :: else
  fi
}

inline source_drops(set) {
  s_dropped = s_dropped | set; runs_at_source = runs_at_source | set; POST(s_notice, s_dropped);
  if :: s_dropped == ALL -> stay() :: else fi
}

inline abort_transfer() { d_stage = aborted; told_abort = true }

inline destination_drops(set) {
  d_dropped = d_dropped | set; POST(d_notice, d_dropped);
  if :: d_dropped == ALL -> abort_transfer() :: else fi
}

inline hear_ready(set) {
  source_drops(set);
  if :: s_stage == sealed -> s_stage = voting; POST(consent, s_dropped) :: else fi
}

inline take_consent(set) {
  d_dropped = d_dropped | set;
  if
  :: d_dropped == set -> d_stage = requesting; asked_commit = true
  :: else -> abort_transfer()
  fi
}

inline commit() {
  assert((OTHERS(d_dropped) & ~rebuilt) == 0);
  d_stage = committed; runs_at_destination = OTHERS(d_dropped); told_commit = true
}

#define WITH_DROPS(on, set) \
  on(HAS(s_notice, set) && D_MAY_DROP, destination_drops(set)) \
  on(HAS(d_notice, set) && S_MAY_DROP, source_drops(set)) \
  on(HAS(d_ready, set) && S_MAY_DROP, hear_ready(set)) \
  on(HAS(consent, set) && d_stage == ready, take_consent(set))

#define AT_SOURCE(on) \
  on(asked_abort && w_vote == open, w_vote = abort_granted) \
  on(s_stage == withdrawing && w_vote == abort_granted && !s_granted, stay())

#define WITH_DESTINATION(on) \
  WITH_DROPS(on, 0) WITH_DROPS(on, 1) WITH_DROPS(on, 2) \
  on(asked_commit && s_stage == voting, s_granted = true) \
  on(asked_commit && w_vote == open, w_vote = commit_granted) \
  on(d_stage == requesting && (s_granted || w_vote == commit_granted), commit()) \
  on(asked_abort && (D_MAY_DROP || d_stage == requesting), abort_transfer()) \
  on(told_abort && (S_MAY_DROP || IN_DOUBT), stay()) \
  on(told_commit && IN_DOUBT, s_stage = left; killed_at_source = OTHERS(s_dropped))

#define WORK_ON(on, group) \
  on(s_stage == stopping && !(s_dropped & group), runs_at_source = runs_at_source & ~group) \
  on(s_stage == copying && !(s_dropped & group), assert(!(runs_at_source & group)); sent = sent | group) \
  on(d_stage == receiving && (sent & group), rebuilt = rebuilt | group) \
  on(S_MAY_DROP, source_drops(group)) \
  on(D_MAY_DROP, destination_drops(group))

#define SAFE (!(runs_at_source & runs_at_destination) && !(killed_at_source & ~runs_at_destination))
#define MAY(condition, step) :: d_step { condition -> step; assert(SAFE) }
#define MUST(condition, step) if :: condition -> step :: else fi;

active proctype transfer() {
  bool with_destination, can_take_back;
  byte round;
  do
  WORK_ON(MAY, 1) WORK_ON(MAY, 2)
  MAY(s_stage == stopping && !(runs_at_source & ~s_dropped), s_stage = copying)
  MAY(s_stage == copying && (sent | s_dropped) == ALL, s_stage = sealed; was_sealed = true)
  MAY(d_stage == receiving && was_sealed && (rebuilt | d_dropped) == ALL, d_stage = ready)
  MAY(d_stage == ready, POST(d_ready, d_dropped))
  AT_SOURCE(MAY)
  WITH_DESTINATION(MAY)
  MAY(true, abort())
  MAY(D_MAY_DROP || d_stage == requesting, abort_transfer())
  MAY(true, d_stage = forgotten)
  :: break
  od;

  atomic {
    if :: with_destination = d_stage != forgotten :: skip fi;
    d_step {
      can_take_back = !s_granted && w_vote != commit_granted;
      for (round : 1 .. 3) {
        abort();
        AT_SOURCE(MUST)
        if :: with_destination -> WITH_DESTINATION(MUST) :: else fi
      }
      assert(SAFE);
      assert(!with_destination || (runs_at_source | runs_at_destination) == ALL);
      assert(!can_take_back || runs_at_source == ALL)
    }
  }
}

/* Two companions in the vote: src/protocol/move/group_commit.cpp and drain/move_group.cpp. Each has
 * a vote and a witness of its own. commit.pml has the voter ids and the other roads of the result.
 *
 * Messages are flags, as there. The destination may abort a move until the group commits, and may
 * forget one at any time. A witness that is lost never answers.
 *
 * Safety: no rank runs twice, and never does one run at the destination while the other stays.
 * Progress: once the two ends can talk, both ranks run. Without the destination both stay, if the
 * source can take either of them back. */

mtype:source = { copying, voting, withdrawing, left, stayed };
mtype:destination = { ready, requesting, published, committed, aborted, forgotten };
mtype:vote = { open, commit_granted, abort_granted };

mtype:source s_stage[2] = copying;
mtype:destination d_stage[2] = ready;
mtype:vote w_vote[2] = open;
bool s_granted[2], consented[2], asked_commit[2], asked_abort[2], told_commit[2], told_abort[2];
bool ran[2]; /* at the destination */

#define IN_DOUBT(i) (s_stage[i] == voting || s_stage[i] == withdrawing)
#define UNDECIDED(i) (d_stage[i] == ready || d_stage[i] == requesting || d_stage[i] == published)

inline abort(i) {
  if
  :: s_stage[i] == copying -> s_stage[i] = stayed
  :: s_stage[i] == voting -> s_stage[i] = withdrawing; asked_abort[i] = true
  :: else
  fi
}

inline abort_move(i) { d_stage[i] = aborted; told_abort[i] = true }

inline commit(i) { d_stage[i] = committed; ran[i] = true; told_commit[i] = true }

#define AT_SOURCE(on, i) \
  on(asked_abort[i] && w_vote[i] == open, w_vote[i] = abort_granted) \
  on(s_stage[i] == withdrawing && w_vote[i] == abort_granted && !s_granted[i], s_stage[i] = stayed) \
  on((s_stage[i] == copying || IN_DOUBT(i)) && s_stage[1 - i] == stayed, s_stage[i] = stayed)

#define WITH_DESTINATION(on, i) \
  on(consented[i] && d_stage[i] == ready, d_stage[i] = requesting; asked_commit[i] = true) \
  on(asked_commit[i] && s_stage[i] == voting, s_granted[i] = true) \
  on(asked_commit[i] && w_vote[i] == open, w_vote[i] = commit_granted) \
  on(d_stage[i] == requesting && (s_granted[i] || w_vote[i] == commit_granted), d_stage[i] = published) \
  on(UNDECIDED(i) && (asked_abort[i] || d_stage[1 - i] == aborted), abort_move(i)) \
  on(told_abort[i] && (s_stage[i] == copying || IN_DOUBT(i)), s_stage[i] = stayed) \
  on(told_commit[i] && IN_DOUBT(i), s_stage[i] = left)

#define FAULTS(on, i) \
  on(true, abort(i)) \
  on(UNDECIDED(i), abort_move(i)) \
  on(true, d_stage[i] = forgotten)

#define SAFE (!((ran[0] || ran[1]) && (s_stage[0] == stayed || s_stage[1] == stayed)))
#define MAY(condition, step) :: d_step { condition -> step; assert(SAFE) }
#define MUST(condition, step) if :: condition -> step :: else fi;
#define CAN_TAKE_BACK(i) (!s_granted[i] && w_vote[i] != commit_granted)

active proctype group() {
  bool with_destination, can_take_back;
  byte round;
  do
  MAY(s_stage[0] == copying, s_stage[0] = voting; consented[0] = true)
  MAY(s_stage[1] == copying, s_stage[1] = voting; consented[1] = true)
  MAY(d_stage[0] == published && d_stage[1] == published, commit(0); commit(1))
  AT_SOURCE(MAY, 0) AT_SOURCE(MAY, 1)
  WITH_DESTINATION(MAY, 0) WITH_DESTINATION(MAY, 1)
  FAULTS(MAY, 0) FAULTS(MAY, 1)
  :: break
  od;

  atomic {
    if :: with_destination = d_stage[0] != forgotten && d_stage[1] != forgotten :: skip fi;
    d_step {
      can_take_back = CAN_TAKE_BACK(0) || CAN_TAKE_BACK(1);
      for (round : 1 .. 3) {
        abort(0); abort(1);
        AT_SOURCE(MUST, 0) AT_SOURCE(MUST, 1)
        if :: with_destination -> WITH_DESTINATION(MUST, 0) WITH_DESTINATION(MUST, 1) :: else fi
      }
      assert(SAFE);
      assert(!with_destination || (s_stage[0] == s_stage[1] && !IN_DOUBT(0)));
      assert(!can_take_back || (s_stage[0] == stayed && s_stage[1] == stayed))
    }
  }
}

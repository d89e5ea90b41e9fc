/* The vote that ends a move: src/protocol/move, from the copy onwards. Each inline has the name of
 * the function that it stands for.
 *
 * A message is a flag that stays set once it is sent, and may be received at any time, again and
 * again, or never. That covers loss, repetition, reordering, pauses and every partition. A timer
 * may fire at any time. Any agent may crash or forget the move, and a late Prepare or Invite then
 * gives it a new voter id. The destination's node and the witness's may each have two incarnations
 * at once, an old one that was cut off and its successor, and any message may reach either.
 *
 * Safety: in no state have two copies of the rank run.
 * Progress: in any state the faults may end, with all messages lost and only some of the three able
 * to talk. A few rounds of repetitions must then decide the move, as promised() says. */

#define IDS 2 /* for each of destination and witness; 0 is none */

mtype:source = { booking, copying, voting, withdrawing, confirming, source_done, source_dead };
mtype:destination = { no_id, receiving, ready, requesting, releasing, committed, running, aborted };
mtype:vote = { no_vote, open, commit_granted, abort_granted, saw_commit, saw_abort };

mtype:source s_stage = booking;
byte s_destination, s_witness;
bool s_granted;

mtype:destination d_stage = no_id;
byte d_id, d_witness;

mtype:vote w_vote = no_vote;
byte w_id;

/* The other incarnation of each. It takes steps after it has changed places with the first. */
mtype:destination other_d_stage = no_id;
byte other_d_id, other_d_witness;
mtype:vote other_w_vote = no_vote;
byte other_w_id;
#define NEWEST(one, other) (one > other -> one : other)
#define SWAP(one, other) id = one; one = other; other = id; id = 0

/* Sets of voter ids, a bit for each. Prepare and Invite are always on the way. */
#define BIT(id) (1 << (id))
#define HAS(set, id) ((set) & BIT(id))
typedef Network {
  byte booked, ready_, wants_commit, aborted_, committed_, running_; /* destination to source */
  bool consent, source_grant, abort_destination, close;                 /* source to destination */
  byte ask_commit, report_commit, report_abort;                  /* destination to witness */
  byte witness_grant; bool witness_abort;                            /* witness to destination */
  byte ask_abort; bool witness_close;                                   /* source to witness */
  byte registered, told_abort, told_commit, told_aborted                 /* witness to source */
};
Network net;

/* What an observer knows. */
byte copies_run;
bool source_has_copy = true, ran_at_destination, some_grant;

inline run_rank() {
  copies_run++;
  assert(copies_run == 1)
}

/* ---- Source */

inline ask() {
  if
  :: s_stage == voting -> net.consent = true
  :: s_stage == withdrawing ->
     net.abort_destination = true;
     if :: s_witness -> net.ask_abort = net.ask_abort | BIT(s_witness) :: else fi
  :: else
  fi
}

inline finish() {
  s_stage = source_done; net.close = true; net.witness_close = true
}

inline resume_at_source() {
  if :: s_stage == booking || s_stage == copying || s_stage == voting || s_stage == withdrawing ->
     run_rank(); finish()
  :: else
  fi
}

inline kill_source_copy() {
  if :: s_stage == voting || s_stage == withdrawing -> s_stage = confirming; source_has_copy = false
  :: else
  fi
}

inline confirm() {
  kill_source_copy();
  if :: s_stage == confirming -> finish() :: else fi
}

inline abort() {
  if
  :: s_stage == voting && (s_granted || s_witness) -> s_stage = withdrawing; ask()
  :: s_stage == withdrawing
  :: else -> resume_at_source()
  fi
}

inline consent_if_ready() {
  if :: s_stage == copying -> s_stage = voting; ask() :: else fi
}

inline grant() {
  if :: s_stage == voting -> s_granted = true; some_grant = true; net.source_grant = true :: else fi
}

inline hear_abort_granted() {
  if :: s_stage == withdrawing && !s_granted -> resume_at_source() :: else fi
}

/* ---- Destination */

inline tell_state() {
  if
  :: d_stage == receiving -> net.booked = net.booked | BIT(d_id)
  :: d_stage == ready -> net.ready_ = net.ready_ | BIT(d_id)
  :: d_stage == requesting ->
     net.wants_commit = net.wants_commit | BIT(d_id);
     if :: d_witness -> net.ask_commit = net.ask_commit | BIT(d_witness) :: else fi
  :: d_stage == committed -> net.committed_ = net.committed_ | BIT(d_id)
  :: d_stage == running -> net.running_ = net.running_ | BIT(d_id)
  :: d_stage == aborted -> net.aborted_ = net.aborted_ | BIT(d_id)
  :: else
  fi
}

inline report_outcome() {
  if
  :: d_witness && (d_stage == committed || d_stage == running) ->
     net.report_commit = net.report_commit | BIT(d_witness)
  :: d_witness && d_stage == aborted ->
     net.report_abort = net.report_abort | BIT(d_witness)
  :: else
  fi
}

#define UNDECIDED (d_stage == receiving || d_stage == ready || d_stage == requesting)

inline request_commit() {
  if :: d_stage != no_id && d_id == s_destination ->
     d_witness = s_witness;
     if :: d_stage == ready -> d_stage = requesting; tell_state() :: else fi
  :: else
  fi
}

inline take_grant() {
  if :: d_stage == requesting -> d_stage = releasing :: else fi
}

inline announce_commit() {
  if :: d_stage == releasing -> d_stage = committed; tell_state() :: else fi
}

/* on_release_failed(), if the new process has died before it has run. */
inline concede() { d_stage = aborted; tell_state() }

inline on_running() {
  if :: d_stage == releasing || d_stage == committed ->
     run_rank(); ran_at_destination = true; d_stage = running; tell_state()
  :: else
  fi
}

inline abort_move() {
  announce_commit();
  if :: UNDECIDED -> d_stage = aborted :: else fi;
  tell_state(); report_outcome()
}

inline forget_id() { d_stage = no_id; d_witness = 0 }

/* ---- Witness */

#define FINDS(set) (w_vote != no_vote && HAS(set, w_id))

inline answer_request_commit() {
  if :: w_vote == open -> w_vote = commit_granted :: else fi;
  if
  :: w_vote == commit_granted ->
     some_grant = true; net.witness_grant = net.witness_grant | BIT(w_id)
  :: else -> net.witness_abort = true
  fi
}

inline answer_request_abort() {
  if :: w_vote == open -> w_vote = abort_granted :: else fi;
  if
  :: w_vote == abort_granted -> net.told_abort = net.told_abort | BIT(w_id)
  :: w_vote == saw_commit -> net.told_commit = net.told_commit | BIT(w_id)
  :: w_vote == saw_abort -> net.told_aborted = net.told_aborted | BIT(w_id)
  :: else
  fi
}

/* ---- Delivery. The faults decide which of these happen; afterwards all do, on the links that work. */

#define FROM_DESTINATION(set) (s_destination && HAS(set, s_destination))
#define FROM_WITNESS(set) (s_stage == withdrawing && s_witness && HAS(set, s_witness))

#define SOURCE_AND_DESTINATION(on) \
  on(FROM_DESTINATION(net.ready_), consent_if_ready()) \
  on(net.consent, request_commit()) \
  on(FROM_DESTINATION(net.wants_commit), grant()) \
  on(net.source_grant, take_grant()) \
  on(net.abort_destination, abort_move()) \
  on(FROM_DESTINATION(net.aborted_), resume_at_source()) \
  on(FROM_DESTINATION(net.committed_), kill_source_copy()) \
  on(FROM_DESTINATION(net.running_), confirm()) \
  on(net.close && d_stage != releasing && d_stage != committed, forget_id())

#define DESTINATION_AND_WITNESS(on) \
  on(FINDS(net.ask_commit), answer_request_commit()) \
  on(d_witness && HAS(net.witness_grant, d_witness), take_grant()) \
  on(net.witness_abort, abort_move()) \
  on(FINDS(net.report_commit), w_vote = saw_commit) \
  on(FINDS(net.report_abort), w_vote = saw_abort)

#define SOURCE_AND_WITNESS(on) \
  on(FINDS(net.ask_abort), answer_request_abort()) \
  on(FROM_WITNESS(net.told_abort), hear_abort_granted()) \
  on(FROM_WITNESS(net.told_commit), kill_source_copy()) \
  on(FROM_WITNESS(net.told_aborted), resume_at_source()) \
  on(net.witness_close, w_vote = no_vote)

#define MAY(condition, step) :: d_step { condition -> step }
#define MUST(condition, step) if :: condition -> step :: else fi;

inline lose_all_messages() {
  net.booked = 0; net.ready_ = 0; net.wants_commit = 0;
  net.aborted_ = 0; net.committed_ = 0; net.running_ = 0;
  net.consent = 0; net.source_grant = 0; net.abort_destination = 0; net.close = 0;
  net.ask_commit = 0; net.report_commit = 0; net.report_abort = 0;
  net.witness_grant = 0; net.witness_abort = 0; net.ask_abort = 0; net.witness_close = 0;
  net.registered = 0; net.told_abort = 0; net.told_commit = 0; net.told_aborted = 0
}

bool s_with_d, d_with_w, s_with_w; /* who can talk in the end, and remembers the move */
byte round;

inline promised() {
  /* A source that can reach the destination, if only through the witness, learns the result. */
  if :: s_with_d || (s_with_w && d_with_w) ->
     assert(copies_run == 1 && source_has_copy == !ran_at_destination)
  :: else
  fi;
  /* Without the destination the rank runs on, unless it was granted away. */
  if :: s_with_w -> assert(copies_run == 1 || some_grant) :: else fi;
  /* Without the source, a destination that has its consent runs the rank or gives it up. */
  if :: d_with_w -> assert(d_stage == running || d_stage == aborted || d_stage == no_id)
  :: else
  fi;
  /* A source that never consented needs nobody. */
  assert(s_stage != booking && s_stage != copying)
}

active proctype move() {
  byte id;
  do
  SOURCE_AND_DESTINATION(MAY)
  DESTINATION_AND_WITNESS(MAY)
  SOURCE_AND_WITNESS(MAY)

  /* Taking voter ids. The source may go on without a witness, or change it until it consents. */
  MAY(d_stage == no_id && NEWEST(d_id, other_d_id) < IDS,
      d_id = NEWEST(d_id, other_d_id) + 1; d_stage = receiving; tell_state())
  MAY(w_vote == no_vote && NEWEST(w_id, other_w_id) < IDS,
      w_id = NEWEST(w_id, other_w_id) + 1; w_vote = open; net.registered = net.registered | BIT(w_id))
  :: atomic {
       s_stage == booking || s_stage == copying -> select(id : 1 .. IDS);
       if
       :: s_stage == booking && HAS(net.booked, id) -> s_destination = id; s_stage = copying
       :: HAS(net.registered, id) -> s_witness = id
       :: s_witness = 0
       fi;
       id = 0
     }

  /* Work that finishes, timers, and the root's answer to Locate. */
  MAY(d_stage == receiving, d_stage = ready; tell_state())
  MAY(true, announce_commit())
  MAY(d_stage == releasing, concede())
  MAY(true, on_running())
  MAY(true, abort())
  MAY(UNDECIDED, abort_move())
  MAY(true, tell_state(); report_outcome())
  MAY(s_stage == confirming, finish())
  MAY(ran_at_destination, confirm())

  /* Crashes, restarts and forgetting. */
  MAY(s_stage != source_done, s_stage = source_dead)
  MAY(true, forget_id())
  MAY(true, w_vote = no_vote)
  MAY(true, SWAP(d_stage, other_d_stage); SWAP(d_id, other_d_id); SWAP(d_witness, other_d_witness))
  MAY(true, SWAP(w_vote, other_w_vote); SWAP(w_id, other_w_id))

  :: break
  od;

  atomic {
    if :: s_with_d = true :: skip fi;
    if :: d_with_w = true :: skip fi;
    if :: s_with_w = true :: skip fi;
    d_step {
      s_with_d = s_with_d && s_stage != source_dead && d_stage != no_id && d_id == s_destination;
      d_with_w = d_with_w && w_vote != no_vote && w_id == d_witness;
      s_with_w = s_with_w && s_stage != source_dead && w_vote != no_vote && w_id == s_witness;
      lose_all_messages();
      for (round : 1 .. 4) {
        abort(); ask(); on_running(); tell_state(); report_outcome();
        if :: s_with_d -> SOURCE_AND_DESTINATION(MUST) :: else fi;
        if :: d_with_w -> DESTINATION_AND_WITNESS(MUST) :: else fi;
        if :: s_with_w -> SOURCE_AND_WITNESS(MUST) :: else fi
      }
      promised()
    }
  }
}

/* One channel whose two ranks both send and both move, perhaps at once: src/protocol/channel. Each
 * inline has the name of the function that it stands for. Credits and large messages are left to
 * the simulator.
 *
 * Safety: every frame arrives once and in order, no count is impossible, and a frozen rank has no
 * link. Progress: when nothing more can happen, all has arrived and both ranks run. The deadlines
 * of a flush and of a hold count as faults, so neither is needed to get there without one. */

#define MESSAGES 2        /* from each rank */
#define FAULTS 1          /* resets, peers cut off, lost or repeated calls, idle links closed */
#define GREETING_ROUNDS 4 /* 65,536 in the code */

mtype:state = { closed, dialing, open };
mtype:phase = { running, flushing, flushed };
mtype:kind = { welcome, frame, acknowledgement, marker, end_of_link };

typedef End {
  mtype:state state = closed;
  mtype:phase phase = running;
  byte generation, pushed, acknowledged, written, written_ever, received, announced;
  bool marker_written, marker_read, owes_greeting, holding, has_moved
};
End ends[2];
byte faults;

/* What is on the way to each rank. A link is known by its generation. */
chan wire[2] = [20] of { mtype:kind, byte, byte, byte }; /* kind, link, sequence, received */
chan calls[2] = [4] of { byte, byte };                   /* generation, received */

#define me ends[self]
#define NEEDS_LINK (me.acknowledged < me.pushed || me.owes_greeting)
#define MAY_WRITE (me.state == open && !me.marker_written)

/* What the peer is bound to ignore is left out, to save states. */
#define PEER_HAS_LEFT(link_) \
  (ends[1 - self].generation > link_ || \
   (ends[1 - self].generation == link_ && ends[1 - self].state == closed))

inline put(what, link_, sequence_) {
  assert(nfull(wire[1 - self]));
  if
  :: what != welcome && PEER_HAS_LEFT(link_)
  :: else -> wire[1 - self] ! what, link_, sequence_, me.received
  fi
}

inline write(what) {
  put(what, me.generation, me.written);
  me.announced = me.received
}

inline dial(rounds) {
  me.generation = 2 * (me.generation / 2 + rounds) + 1 - self;
  me.state = dialing;
  assert(nfull(calls[1 - self]));
  calls[1 - self] ! me.generation, me.received
}

inline acknowledge(count_) {
  assert(me.acknowledged <= count_ && count_ <= me.written_ever);
  me.acknowledged = count_
}

inline open_link(count_) {
  acknowledge(count_);
  me.written = count_; me.announced = me.received;
  me.state = open; me.owes_greeting = false; me.holding = false
}

inline close_link() {
  put(end_of_link, me.generation, 0);
  me.holding = me.marker_read && !me.owes_greeting;
  me.marker_written = false; me.marker_read = false; me.state = closed;
  if :: me.phase == flushing -> me.phase = flushed :: else fi
}

inline write_marker() {
  if :: !me.marker_written -> write(marker); me.marker_written = true :: else fi;
  if :: me.marker_read -> close_link() :: else fi
}

inline on_flush() {
  me.has_moved = true;
  if
  :: me.state == open -> me.phase = flushing; me.owes_greeting = true; write_marker()
  :: else -> me.state = closed; me.phase = flushed
  fi
}

inline on_resume() {
  me.phase = running;
  if :: me.owes_greeting -> dial(GREETING_ROUNDS) :: else fi
}

inline on_incoming() {
  if
  :: link > me.generation ->
     if :: me.state == open -> close_link() :: else fi;
     me.generation = link; open_link(count); write(welcome)
  :: else -> put(end_of_link, link, 0)
  fi
}

inline arrived() {
  if
  :: link != me.generation || me.state == closed ->
     /* The rank drops a link that it no longer wants, and its peer sees that. */
     if :: kind == welcome -> put(end_of_link, link, 0) :: else fi
  :: else ->
     if
     :: kind == welcome -> if :: me.state == dialing -> open_link(count) :: else fi
     :: kind == end_of_link -> if :: me.state == open -> close_link() :: else -> me.state = closed fi
     :: kind == frame ->
        assert(me.state == open && !me.marker_read && sequence == me.received);
        acknowledge(count); me.received++
     :: kind == acknowledgement -> acknowledge(count)
     :: kind == marker -> acknowledge(count); me.marker_read = true; write_marker()
     fi
  fi
}

#define STEP(condition, ...) \
  :: d_step { condition -> __VA_ARGS__; kind = 0; link = 0; sequence = 0; count = 0; \
              assert(me.phase != flushed || me.state == closed) }
#define FAULT(condition, ...) STEP(faults < FAULTS && (condition), faults++; __VA_ARGS__)

proctype rank(bit self) {
  mtype:kind kind;
  byte link, sequence, count;
end:
  do
  STEP(me.pushed < MESSAGES && me.phase != flushed, me.pushed++)
  STEP(MAY_WRITE && me.written < me.pushed,
       write(frame); me.written++;
       me.written_ever = (me.written > me.written_ever -> me.written : me.written_ever))
  STEP(MAY_WRITE && me.announced != me.received, write(acknowledgement))
  STEP(len(wire[self]) > 0 && me.phase != flushed,
       wire[self] ? kind, link, sequence, count; arrived())

  /* The agent parks calls during a move. The back-off lets a call in before the rank dials again. */
  STEP(len(calls[self]) > 0 && me.phase == running, calls[self] ? link, count; on_incoming())
  STEP(me.phase == running && me.state == closed && NEEDS_LINK && !me.holding &&
       (me.generation == 0 || len(calls[self]) == 0), dial(1))

  STEP(!me.has_moved, on_flush())
  STEP(me.phase == flushed, on_resume())

  FAULT(me.state == open, close_link())
  FAULT(me.holding, me.holding = false)
  FAULT(len(calls[self]) > 0, calls[self] ? link, count; put(end_of_link, link, 0))
  FAULT(len(calls[self]) > 0,
        calls[self] ? link, count; calls[self] ! link, count; calls[self] ! link, count)
  od
}

#define FINISHED(rank_) \
  (ends[rank_].phase == running && ends[rank_].received == MESSAGES && \
   ends[rank_].acknowledged == MESSAGES)

init {
  atomic { run rank(0); run rank(1) }
  timeout -> assert(FINISHED(0) && FINISHED(1))
}

# The flush

**Problem.** A rank about to be frozen has bytes in sockets and rings, and peers that go on sending.
The earlier prototype had no flush: it dropped its links and resent from a history. That was correct,
but 8 of a small rank's 11 MB were history, a resend waited 4 s for a sender that was computing, and
its stop signal landed inside the transport in 30 to 60% of moves, where it crashed on a ring.

**Choice.** Correctness rests on sequence numbers alone: any link may end at any byte. The flush only
spares the resend and tells peers to wait for a call. So it can have a deadline (100 ms), and
closing an idle link, evicting one at the cap and surviving a reset are all the same code. The flush
ends with no link open, and comes before the freeze, so the transport needs no safe points.

Only reasoned about:

| Option | Why not |
|---|---|
| Wait for every marker, as the classic flush does | One paused peer would block a drain |
| Put the marker behind all queued frames | It would wait for a 2 GB message. It follows the frame that has begun, at most 512 KiB |
| A marker on every open link | After an all-to-all a move would cost messages in proportion to the job. A link unused for 1 s is just closed |
| Peers dial the mover at once, and the agents park the calls | A redirect and a second hello for each channel. Peers hold instead, for up to 60 s |
| Let TCP's window hold senders back | The marker would be stuck behind unread messages. Receivers read everything, and credit holds senders back |

An active channel costs four messages: marker, answer, hello, welcome.

## Generations

Of two links for one channel the higher generation wins. Two things were missing from that rule.

- A peer that was cut off keeps dialing and so counts up, and would turn the mover's greeting away.
  A greeting therefore jumps 65,536 rounds. This was seen while writing it.
- The first version dialed again at once when a call was declined. If two dials cross and the loser
  hears of it before the winner's call arrives, its new dial outranks that call, and the two can
  leapfrog. Real jobs never showed it; a unit test that tried both orders did. The loser now waits 2 ms.

## Evidence

A unit test cuts a link after each of its first 400 bytes, with sequence numbers that start at 0,
just under 2^32 and at 3 x 10^10. `test_channels.py` resets 1,000 links of a running job and checks the
record of every message.

# Waves

## The problem

A drain of a full node lost 0.79 T as root and 1.7 T as an ordinary user, where T is the wire's time for the node's memory. A plain copy cannot lose less than T.
Replay sends every byte from the core of a running rank, and its computed floor is 0.26 T. The goal is 0.20 T.

On the row `full`, 15 ranks together write 17 GB/s, but one writes 1.2 GB/s, and the link carries 3. So a few ranks at a time can be sent while they run.

## The shape of the waves

| Design | Booking for all before the first wave | Sizes from measurements | The rest at once | Verdict |
|---|---|---|---|---|
| An order for each wave, as in the first rough patch | No | Yes | A new transfer | A refusal comes halfway |
| All waves start as transfers, and wait for their turn | Yes | Only by freezing several transfers together | Up to 16 transfers | On paper only: every survey and handshake comes before any core is free |
| One transfer with several votes | Yes | Yes | The last vote | On paper only: it changes the vote and its model |
| **One transfer of all, which releases each wave** | Yes | Yes | That transfer, which is prepared already | Built |

The design that was built changes no message of the vote. It prepares each rank twice, but the second time is on freed cores, beside the wave before.
It also lets the drain choose waves late, when the link has been measured and every rank has been inspected.

The first transfer releases a rank without telling the destination. The wave's Prepare takes the booking over, so nobody else can take the slot in between.
That fails only if the wave needs over 0.5 s to be inspected, and for the last wave, whose release ends the first transfer.

## Wrong guesses

- A refusal of a wave was first passed on as "called off with the others", so that one transfer of all could find the true reason. That also dropped the rule that
  no rank freezes while another may have to stay. The simulator found it in seed 2,433.

# Finding a rank

After a drain most agents still hold the rank's old address, and they must: telling all 2,047 peers
is the broadcast that ferry exists to avoid. That address may redirect, refuse, say nothing, or
belong to someone else. Figures are from the simulator and `tests/system/test_addresses.py`.

## Options

The first three were only reasoned about.

| Option | Why not, or why |
|---|---|
| The old node forwards | A drained node may have no duty |
| Ask the directory before every dial | Every first contact pays a round trip and a TLS connection, though nearly all ranks are where the spec says |
| Dial, and look up after a timeout | A switched-off node is silent, so the timeout is the cost of the usual case, and a short one breaks slow connections |
| Dial, and after 10 ms look up as well | Chosen. A lookup cancels nothing; only a higher epoch does |

The time until a moved rank has heard from all the others, over three runs on a busy machine:

| The old address | Milliseconds |
|---|---|
| Redirects, and hosts another rank | 4 to 15 |
| Two movers, both old nodes switched off | 15 to 20 |
| A stranger hangs up, or talks nonsense | 12 to 45 |
| A stranger takes the call and keeps it waiting | 505 to 522 |

The last is slow on purpose. It looks like a parked call or a busy agent, and quick lookups for those
would have every node of a loaded job connect to every other.

## Holders

A rank's holders are the first three usable nodes in its own hashed order. Consecutive nodes would be
cheaper to compute, but neighbours are drained together and share a rack. Nothing is acknowledged or
copied: a holder that retires tells its publishers, and they publish again from the truth. A holder
that knows nothing newer keeps the question for 5 s, because two ranks that move at once ask for each
other while their `Publish` messages are still on the way. A drain of four ranks costs the directory
12 messages.

Holders alone are not enough. With the question to the root taken out, the simulator finds a hang
(`make plant-bugs`): in a small job all of a rank's holders are soon gone.

## A closed call

A rank declines a call by closing it, and so does a stranger. Declines are common, since neighbours
dial each other at the same moment, so one is only reported and the second in a row starts a lookup.

The first version counted them for each peer. That was wrong: with 17 ranks on a node, several are
declined by the same peer at launch. The run at 16,384 ranks showed it, as 56 directory messages for a
drain instead of 12: the holders were still keeping the needless questions. They are now counted for
each pair.

## The hello

A challenge from the called side would add a round trip and two messages to every greeting, and a
move has four for each channel, two of them markers. So the hello is signed and is made unique
instead: it names the callee's epoch and carries a serial that must rise for each pair of ranks. The
answer is signed over the hello. A recorded hello gets a refusal, and a changed one gets nothing.
The link's frames are neither signed nor encrypted, so this does not stop someone on the path.

## Bounds

An agent has at most 128 calls out and 256 parked. Further dials wait their turn, and one that
cannot connect goes to the back. A call that cannot be parked is told to try again.

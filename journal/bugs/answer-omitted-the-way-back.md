# A drain's answer left ranks on a spare from which they had come back

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** After a failed wave, the last move in the JSON named the spare. The checker of promises had been changed to pass over such moves.

**The cause.** The way back is an order of the destination's, and only its failure was reported to the source.

**The fix.** The answer to a recall carries its moves, and the drain waits up to 2 s for it, with the gates open. The checker again demands every move in an answer, and compares a group's epochs also after a way back.

**The tests** are `audit/answer-omits-the-way-back` and `Parted.ListsTheWayBackWithItsFiguresOrElseWithout`.

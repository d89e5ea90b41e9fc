# A ticket that a moved rank got travelled on, and went home

**Symptom.** A moved rank ran `kinit`, and its first node had no ticket. The next move copied the ticket, and so did the return.

**Cause.** A store's walk left out only those credentials that the first node had.

**Fix.** The store lists every path of a credential in its root, whether or not a file is there. What the ranks make at such a path gets its real name on that node when the store goes, in new directories if need be.

**Cost.** The ranks do not have that ticket after their next move, as with any other. A ticket with a random suffix that no variable named at the launch still travels, if a moved rank has made it.

**Test.** `late/new-ticket-travels`.

**Found by.** An independent tester (a model).

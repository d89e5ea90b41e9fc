# A holder that came back late applied an outdated copy

**Symptom.** With standing agents, a source was cut off as a second move committed. After the job had ended with 0 it came back, removed the job's result on the first node, and restored an old restart file.
Likewise a paused holder that `ferry recover --gone` had given up woke, and rewrote the files of a new job.

**Cause.** At its own end of the job a holder shipped every store, on its own knowledge alone. The first node took a store of any job, also long after it had forgotten what other copies had done.

**Fix.** A first node takes an unasked store only while it still serves the job, and so remembers the other copies. Otherwise the store waits for a command, which brings the record.
The holder removes it at once if the logs that it can read call it obsolete. A store in an agent's hand that the command does not await removes no file that was written since, like one that a search finds.

Two other ways were rejected on paper. For the holder to read the record is not enough: the hosts need not share it, and `--gone` removes it.
Nor can the holder vouch that it has stayed in touch: one that has all ranks misses nobody.

**Cost.** One more field in `Bring` and in `Refused`. If a first node's standing agent has left a detached job, its files come with `ferry attach` or `ferry recover`, as under ssh, and no longer by themselves.

**Test.** `returns/cut-off-source-returns-old-copy`, `returns/given-up-holder-wakes-under-new-job`.

**Found by.** An independent tester (a model).

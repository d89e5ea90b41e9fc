# With no launcher, only the holder put a job on record

**Symptom.** All hosts shared `$FERRY_HOME`, but the spare could not write it, or had come in by `ferry replace` with its own. The detached job was drained there and killed.
`ferry recover` exited 0, and the next job read the old restart file.

**Cause.** The source logged the copy, but commands find jobs by their records and launch notes. A node writes a record only while it holds a store, and all first agents had struck themselves from the note.

**Fix.** After the commit, a source that has the launch's `$FERRY_HOME` looks for the copy in the holder's log. If it is not there, the source puts the holder into the launch note, and makes that anew if need be.
It then logs its receipts as a node with its own `$FERRY_HOME` does.

A record by the source was the other choice. Its log never learns of later moves, so a job that had ended well would have barred the next. A note makes the next launch ask the nodes first.

**Cost.** The source reads one more file after a move, on the log's own thread. An agent that has joined after the launch does not know whose `$FERRY_HOME` it has, and writes no note.

**Test.** `returns/spares-home-fails-in-detached-job` and `returns/replacement-with-own-home-hides-store`. `returns/unrecorded-holder-bars-next-job` guards the job that ends well.

**Found by.** An independent tester (a model).

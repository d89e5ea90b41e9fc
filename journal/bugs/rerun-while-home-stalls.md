# A slow or unreadable record lets a job begin on outdated files

**Symptom.** A killed job is started again while the server of `$FERRY_HOME` stalls for 12 s, or one log of its stores cannot be read. It reads an old restart file, with status 0.

**Cause.** The check gave up after 5 s without a word, and took one unreadable log for no stores at all.

**Fix.** It waits, as the launch must anyway to write the job's contact file. It names what it cannot read, and judges by the other writers' logs.

**Cost.** A launch waits for a `returns` directory that hangs by itself. If no record or no log of a job can be read, the new job starts after that message. `ferry drain --here` still gives up after 5 s.

**Test.** `returns/rerun-while-home-stalls` and `returns/rerun-beside-unreadable-log`.

**Found by.** An independent tester (a model).

**Since then.** A launch is refused if no record or no log of an ended job can be read (`returns/rerun-without-readable-record`). `ferry drain --here` says that the host must stay on after those 5 s (`returns/drain-here-while-home-stalls`).

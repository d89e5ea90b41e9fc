# One lost message ended a job that waited for a reader

**Symptom.** A connection was reset as the source released a rank's lock, and a reader then kept the file for several node timeouts. The job stopped
with 125, and blamed the frozen copy at the source, which was gone.

**Cause.** `Unlocked` was sent once. Without it, the destination takes the end of the source's move for a silent source that still has the lock.

**Fix.** The source repeats it until its move ends.

**Cost.** One message every 2.5 s while the rank waits.

**Test.** `test_the_word_of_the_release_is_lost_and_a_reader_is_waited_for`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.

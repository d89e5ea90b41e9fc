# Rank 0 never got its input from a named pipe

**Symptom.** `ferry run model < fifo` said that the input came from a source that this launcher does not have, and rank 0 waited for ever.
So it did with a directory, and with a file that grew during the launch.

**Cause.** The launcher identified its input twice, for the job's spec and for feeding it, and the two identities differed.

**Fix.** A process identifies its standard input once. A directory counts as empty input.

**Cost.** None.

**Test.** `security/input-from-named-pipe`, and `test_input_that_grows_during_the_launch_or_is_a_directory`.

**Found by.** The reviews of 0432b01.

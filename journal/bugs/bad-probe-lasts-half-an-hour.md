# One bad probe spoilt the forecast of a drain for half an hour

**Symptom.** A node that was starved during its probe of the link forecast hours for a drain of seconds.

**Cause.** Every measurement stood for 30 minutes.

**Fix.** A measurement by which the drain would outlast its notice is repeated after 15 s, and then at intervals that double. The first bad figure is still shown, and can still cause the launcher's warning.

**Cost.** A node that truly is too slow makes seven more probes in its first half hour, each under a second.

**Test.** `test_the_time_of_a_drain_is_measured_again_after_a_bad_moment`.

**Found by.** A developer (a model), on a crowded machine.

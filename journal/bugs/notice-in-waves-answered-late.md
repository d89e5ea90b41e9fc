# A notice during waves got its warning late, or never

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A deadline of 12 s came during a copy of 30 s. The warning and `--late-signal` came after 8 s, or not at all.

**The cause.** Lateness was judged only outside waves, and the waves knew only an assumed rate of the link.

**The fix.** A new or nearer deadline ends the waves, so the ordinary probe and warning follow. It costs the wave that was under way. If the late signal goes out while the group is parted, the ranks that have left come back, since a handler cannot write behind the gate.

**The tests** are `dying/notice-in-waves-is-answered-late`, `FullNode.EndsItsWavesAtANotice` and `Parted.TurnsForwardForANoticeAndBackForTheLateSignal`.

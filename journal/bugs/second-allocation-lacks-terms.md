# A second allocation lacked terms of the first

**Symptom.** After `--mem=0` or `--time=UNLIMITED`, a node came back with the site's default. A replacement was a node that `--exclude` and `--constraint` ruled out.

**Cause.** The terms came from Slurm's variables, and none shows these.

**Fix.** They come from `scontrol show job`. The constraint and the exclusions hold only when Slurm chooses the node: a patched node may have lost a feature, and an operator may name any machine.

**Still open.** Those two are read at the request, so they are lost once the first allocation has ended.

**Cost.** One more query at the launch, and two for a replacement.

**Test.** In `control`: `second-allocation-lacks-whole-memory`, `second-allocation-of-endless-job` and `replacement-on-excluded-node`.

**Found by.** An independent tester (a model).

# A second allocation lacked terms of the first

**Symptom.** After `--mem=0` or `--time=UNLIMITED`, a node came back with the site's default. A replacement was a node that `--exclude` and `--constraint` ruled out.

**Cause.** The terms came from Slurm's variables, and none shows these.

**Fix.** They come from `scontrol show job`. The constraint and the exclusions hold only when Slurm chooses the node: a patched node may have lost a feature, and an operator may name any machine.

Those two were at first read at the request, and so were lost once the first allocation had ended. They are now recorded at the launch, so a later `scontrol update` of them is not followed.

**Cost.** One more query at the launch.

**Test.** In `control`: `second-allocation-lacks-whole-memory`, `second-allocation-of-endless-job`, `replacement-on-excluded-node` and `replacement-after-first-allocation`.

**Found by.** An independent tester (a model).
